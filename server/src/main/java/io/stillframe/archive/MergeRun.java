package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Parallel;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process's work on a merge: its share of the slices, side by side, and then the end if no slice is left. */
public final class MergeRun {
    /** Every {@code count}th slice, from this {@code number} on, which counts from 1. */
    public record Part(int number, int count) {
        public static final Part WHOLE = new Part(1, 1);

        boolean has(int slice) {
            return slice % count == number - 1;
        }
    }

    private final MergedFulls merges;
    private final Merge merge;
    private final LongSupplier clock;
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private long renewedAt;

    /** The clock gives the time of day as a timestamp. */
    public MergeRun(MergedFulls merges, Merge merge, LongSupplier clock) {
        this.merges = merges;
        this.merge = merge;
        this.clock = clock;
        renewedAt = clock.getAsLong();
    }

    /**
     * Says how many slices are left for other parts. If none is, the backup is listed.
     *
     * @param readAheadBytes for each slice that the executor runs at once
     * @param onSlice hears how many slices this part has left
     */
    public int run(Part part, Executor executor, long readAheadBytes, RandomGenerator random, IntConsumer onSlice) {
        try {
            return runSlices(part, executor, readAheadBytes, random, onSlice);
        } catch (ArchiveException failed) {
            // The parts share one hold, and the others may still be reading.
            if (!failed.mayPass() && part.equals(Part.WHOLE)) {
                merges.letGo(merge.plan());
            }
            throw failed;
        }
    }

    private int runSlices(
            Part part, Executor executor, long readAheadBytes, RandomGenerator random, IntConsumer onSlice) {
        List<Integer> own = merge.slicesLeft().stream().filter(part::has).toList();
        AtomicInteger ownLeft = new AtomicInteger(own.size());
        Parallel<Boolean> slices = new Parallel<>(executor, merged -> {
            if (merged) {
                onSlice.accept(ownLeft.decrementAndGet());
                attempt(this::renewIfDue);
            }
        });
        for (int slice : own) {
            RandomGenerator names = new SplittableRandom(random.nextLong());
            slices.submit(() ->
                    attempt(() -> merge.slice(slice, readAheadBytes, names).advance(Long.MAX_VALUE)));
        }
        slices.awaitAll();
        RuntimeException failed = failure.get();
        int left = failed == null ? merge.slicesLeft().size() : merge.slices();
        if (left == 0) {
            merge.complete(null, random);
        } else if (merge.isListed()) {
            merges.clearUp(merge.plan());
            return 0;
        } else if (failed != null) {
            throw failed;
        }
        return left;
    }

    /** After a failure nothing more begins, but what runs is waited for, so that it is not lost. */
    private boolean attempt(Runnable work) {
        if (failure.get() != null) {
            return false;
        }
        try {
            work.run();
            return true;
        } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
            return false;
        }
    }

    private void renewIfDue() {
        long now = clock.getAsLong();
        if (now - renewedAt >= MergedFulls.RENEW_EVERY.toNanos()) {
            merges.renew(merge, now);
            renewedAt = now;
        }
    }
}
