package io.stillframe.range.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.raft.Entry;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small entries that touch large values. Every replica applies them, and applies them again after a restart. */
class LargeValuesTest {
    private static final Key KEY = Key.of("key");
    private static final Step PEEK = new Step.Set(KEY, new byte[1], Step.When.IF_ABSENT, null, true);

    private final SimProcess process = new Simulator(1).newMachine("node").start();
    private final Store store = new MemoryDisk().open(process, process.newLoop("timers"));
    private final RangeStore ranges = new RangeStore(store);
    private final RangeState state =
            RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false));

    @BeforeEach
    void found() {
        ranges.found(List.of(state));
    }

    @Test
    void aBatchHoldsOnlySoManyReturnedValuesAndCallsTheRestUnknown() {
        apply(1, 1, Step.put(KEY, new byte[Limits.VALUE_BYTES_MAX]));

        List<Response> outcomes = apply(2, 100, PEEK);

        assertThat(outcomes.subList(0, 8)).allMatch(Response.Written.class::isInstance);
        assertThat(outcomes.subList(16, 99))
                .allMatch(outcome -> outcome instanceof Response.Failure lost && lost.code() == ErrorCode.UNKNOWN);
        assertThat(apply(101, 101, PEEK).getFirst()).isInstanceOf(Response.Written.class);
    }

    @Test
    void oneSessionsReceiptsAlwaysFitInACopyAndStillStopRetries() {
        apply(1, 1, Step.put(KEY, new byte[15 << 10]));
        apply(2, 2_000, PEEK);

        assertThat(state.encode().length).isLessThan(Limits.FRAME_BYTES_MAX / 4);
        assertThat(apply(2, 2, PEEK).getFirst()).isInstanceOf(Response.Written.class);
        assertThat(apply(2_000, 2_000, PEEK).getFirst()).isEqualTo(new Response.Done(2_001, Span.ALL));
    }

    @Test
    void aWriteThatNamesALargeValueAgainAndAgainReadsItOnce() {
        byte[] large = new byte[1 << 20];
        List<Step> steps = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            steps.add(new Step.Set(KEY, new byte[1], Step.When.IF_ABSENT, null, false));
            steps.add(new Step.Set(KEY, new byte[1], Step.When.IF_EQUAL, new byte[1], false));
            steps.add(new Step.Increment(KEY, 1));
        }
        steps.add(new Step.Set(KEY, new byte[1], Step.When.IF_EQUAL, large.clone(), true));
        Write write = new Write(Collections.nCopies(100, new Condition.HasVersion(KEY, 5)), steps, true);
        AtomicInteger reads = new AtomicInteger();
        Function<Key, Version> counting = key -> {
            reads.incrementAndGet();
            return new Version(key, 5, large);
        };

        List<StepResult> results = ((Outcome.Written) WriteEvaluator.apply(write, 6, counting, _ -> {})).results();

        assertThat(results.subList(0, 300)).noneMatch(result -> result.status() == StepResult.Status.DONE);
        assertThat(results.getLast()).isEqualTo(new StepResult(StepResult.Status.DONE, large));
        assertThat(reads.get()).as("to test it, to compare it and to return it").isLessThanOrEqualTo(3);
    }

    /** Applies, in one batch, a write for each sequence number. None is ever settled. */
    private List<Response> apply(long firstSequence, long lastSequence, Step step) {
        Write write = new Write(List.of(), List.of(step), false);
        List<Entry> entries = LongStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(sequence -> {
                    long index = state.applied().index() + 1 + sequence - firstSequence;
                    Request attempt = new Request.Attempt(7, sequence, 1, 1, 0, new long[0], write);
                    return new Entry(
                            index,
                            1,
                            index,
                            Entry.Kind.DATA,
                            LogCommand.of(attempt).encode());
                })
                .toList();
        return ranges.apply(List.of(new ApplyTask(state, entries, null))).getFirst().outcomes().stream()
                .map(WriteOutcome::toResponse)
                .toList();
    }
}
