package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Waiting behind many others costs no more than waiting behind a few. */
class LongLinesTest extends ModelTestBase {
    private static final int COUNT = 2000;

    private final List<CompletableFuture<?>> writes = new ArrayList<>();

    @Test
    void callersOfRunOnOneKeyTakeTurnsInLittleMemory() {
        Transaction run = ended(KEY);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long beforeBytes = threads.getCurrentThreadAllocatedBytes();
        List<RunLine.Place> line =
                IntStream.range(0, COUNT).mapToObj(_ -> join(run)).toList();

        assertThat((threads.getCurrentThreadAllocatedBytes() - beforeBytes) / COUNT)
                .isLessThan(4096);
        for (int place = 0; place < COUNT - 1; place++) {
            assertThat(line.get(place).turn).isDone();
            assertThat(line.get(place + 1).turn).isNotDone();
            line.get(place).leave();
        }
    }

    @Test
    void aCallerWaitsForAllThatItConflictsWithInWhateverOrderTheyLeave() {
        Key other = Key.of("other");
        RunLine.Place first = join(ended(KEY));
        RunLine.Place second = join(ended(other));
        RunLine.Place impatient = join(ended(KEY, other));
        RunLine.Place last = join(ended(KEY, other));

        assertThat(second.turn).isDone();
        impatient.leave();
        second.leave();
        assertThat(last.turn).isNotDone();
        first.leave();
        assertThat(last.turn).isDone();
    }

    @Test
    void debitsBehindCreditsAreNotWokenByEach() {
        for (int i = 0; i < COUNT; i++) {
            writes.add(client.write(new Write(
                    List.of(),
                    List.of(new Step.Increment(Key.of("payer" + i), -1), new Step.Increment(KEY, 1)),
                    false)));
        }
        for (int i = 0; i < COUNT; i++) {
            writes.add(client.write(new Write(
                    List.of(new Condition.UnchangedSince(KEY, Long.MAX_VALUE / 2)),
                    List.of(new Step.Increment(KEY, -1), new Step.Increment(Key.of("seller" + i), 1)),
                    false)));
        }

        assertFewLooksAt(4 * COUNT);
    }

    @Test
    void aWideWriteBehindItsKeysPutsIsNotExaminedWholeForEach() {
        List<Step> deletes = new ArrayList<>();
        for (int i = 0; i < COUNT; i++) {
            Key key = Key.of("{batch}" + i);
            writes.add(client.put(key, bytes(i)));
            deletes.add(Step.delete(key));
        }
        writes.add(client.write(new Write(List.of(), deletes, false)));

        assertFewLooksAt(2 * COUNT);
        assertThat(text(await(client.get(Key.of("{batch}" + 0))))).isNull();
    }

    private void assertFewLooksAt(int places) {
        writes.forEach(this::await);
        assertThat(client.attachments.current().dispatcher().session.queues.examined / places)
                .isLessThan(20);
    }

    private RunLine.Place join(Transaction run) {
        return client.runLine.join(run, Duration.ofHours(1));
    }

    /** A run that has read and written the keys. */
    private Transaction ended(Key... keys) {
        Transaction.Blocking blocking = new Transaction.Blocking() {
            @Override
            public <T> T await(CompletableFuture<T> future) {
                return LongLinesTest.this.await(future);
            }

            @Override
            public Response.Written write(Write write) {
                return await(client.write(write));
            }
        };
        AsyncClient apart = new AsyncClient(process, process.newLoop("apart"), OPTIONS);
        return Transaction.run(apart, blocking, simulator.random(), transaction -> {
            transaction.multiGet(List.of(keys));
            List.of(keys).forEach(key -> transaction.put(key, bytes(1)));
            return transaction;
        });
    }
}
