package io.stillframe.environment;

import static io.stillframe.runtime.Invariants.check;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.net.Threads;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** On real threads. Nothing that the tasks share is locked, so an overlap or a stale read shows as a wrong count. */
class StrandsTest {
    private static final int STRANDS = 4;
    private static final Tuning HELP_AT_ONCE = workingAloneFor(Duration.ZERO);

    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final Threads threads = new Threads(failures::add);

    @AfterEach
    void stop() {
        threads.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void aBarrierSeesEveryEarlierTaskAndNoLaterOne() {
        Loop loop = newLoop(HELP_AT_ONCE);
        List<Loop> strands = Stream.generate(loop::newStrand).limit(STRANDS).toList();
        int[] given = new int[STRANDS];
        int[] done = new int[STRANDS];
        SplittableRandom random = new SplittableRandom(1);

        for (int i = 0; i < 200_000; i++) {
            int strand = random.nextInt(STRANDS);
            int before = given[strand]++;
            strands.get(strand).execute(() -> check(done[strand]++ == before, "a strand keeps its order"));
            if (random.nextInt(20) == 0) {
                int[] expected = given.clone();
                loop.execute(() -> check(Arrays.equals(done, expected), "a barrier keeps its place"));
            }
        }

        assertThat(ask(loop, done::clone)).isEqualTo(given);
    }

    @Test
    void noTaskIsLostWhenStrandsAndBarriersPassWorkToEachOther() {
        Loop loop = newLoop(HELP_AT_ONCE);
        List<Loop> all = Stream.concat(
                        Stream.of(loop), Stream.generate(loop::newStrand).limit(STRANDS))
                .toList();

        List<CompletableFuture<Void>> relays =
                Stream.generate(CompletableFuture<Void>::new).limit(3).toList();
        relays.forEach(done -> relay(all, 20_000, done));

        relays.forEach(done -> assertThat(done).succeedsWithin(Duration.ofMinutes(1)));
    }

    private static void relay(List<Loop> loops, int hops, CompletableFuture<Void> done) {
        if (hops == 0) {
            done.complete(null);
        } else {
            loops.get(ThreadLocalRandom.current().nextInt(loops.size())).execute(() -> relay(loops, hops - 1, done));
        }
    }

    @Test
    void aLongTaskHoldsUpNoOtherStrand() {
        Loop loop = newLoop(HELP_AT_ONCE);
        CompletableFuture<Void> release = occupy(loop.newStrand());

        assertThat(ask(loop.newStrand(), () -> release.complete(null))).isTrue();
    }

    @Test
    void lightWorkStaysOnOneThreadInTheOrderGiven() {
        Loop loop = newLoop(workingAloneFor(Duration.ofHours(1)));
        List<Loop> strands = Stream.generate(loop::newStrand).limit(STRANDS).toList();
        Set<Thread> used = ConcurrentHashMap.newKeySet();
        Queue<Integer> order = new ConcurrentLinkedQueue<>();

        IntStream.range(0, 1000)
                .forEach(i -> strands.get(i % STRANDS).execute(() -> {
                    used.add(Thread.currentThread());
                    order.add(i);
                }));

        assertThat(ask(loop, () -> List.copyOf(order))).hasSize(1000).isSorted();
        assertThat(used).hasSize(1);
    }

    @Test
    void aBarrierIsInEveryStrandAndAStrandOnlyInItself() {
        Loop loop = newLoop(HELP_AT_ONCE);
        Loop one = loop.newStrand();
        Loop other = loop.newStrand();
        Supplier<List<Boolean>> where = () -> List.of(loop.inLoop(), one.inLoop(), other.inLoop());

        assertThat(ask(loop, where)).containsExactly(true, true, true);
        assertThat(ask(one, where)).containsExactly(false, true, false);
        assertThat(where.get()).containsExactly(false, false, false);
    }

    @Test
    void aTimerThatIsCancelledWhileItsTaskWaitsNeverRunsIt() {
        Loop loop = newLoop(HELP_AT_ONCE);
        Loop strand = loop.newStrand();
        CompletableFuture<Void> release = occupy(strand);
        CompletableFuture<Void> ran = new CompletableFuture<>();
        CompletableFuture<Void> later = new CompletableFuture<>();

        Loop.Timer timer = strand.schedule(Duration.ZERO, () -> ran.complete(null));
        loop.newStrand().schedule(Duration.ofMillis(1), () -> later.complete(null));
        assertThat(later).succeedsWithin(Duration.ofMinutes(1));
        timer.cancel();
        release.complete(null);

        assertThat(ask(strand, ran::isDone)).isFalse();
    }

    /** Returns once the strand has begun a task that lasts until the result is completed. */
    private static CompletableFuture<Void> occupy(Loop strand) {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<Void>().orTimeout(1, TimeUnit.MINUTES);
        strand.execute(() -> {
            begun.complete(null);
            release.join();
        });
        begun.join();
        return release;
    }

    private Loop newLoop(Tuning tuning) {
        List<Executor> workers = Stream.generate(() -> threads.newWorkers("strand", 1))
                .limit(STRANDS)
                .toList();
        return Strands.on(workers, threads.newLoop("timers"), tuning);
    }

    private static <T> T ask(Loop loop, Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, loop)
                .orTimeout(1, TimeUnit.MINUTES)
                .join();
    }

    private static Tuning workingAloneFor(Duration time) {
        return new Tuning() {
            @Override
            public long valueOf(Knob knob) {
                return time.toNanos();
            }
        };
    }
}
