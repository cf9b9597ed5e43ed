package io.stillframe.archive.format;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands some sections to their reader in stretches, each as much as one request brings. The first is asked for at once,
 * so that the backups of a chain open side by side. If it may fetch early, it keeps as many requests under way as its
 * memory holds, since one at a time would bring only a file for each round trip. See {@code journal/chain-reader.md}.
 *
 * <p>A stretch is first <i>planned</i>, which may read a catalog or an index, and then fetched. One plan is made at a time,
 * and only that task uses {@code sections} and {@code rest}. No task waits for another, so the executor may have any
 * bound. A failure is thrown when its stretch is due.
 */
final class Stretches implements BackupReader.Sections {
    private static final int AHEAD_MAX = 8;

    /** Fetched blocks, which only the reading thread may give to their section's reader. */
    interface Stretch {
        VersionSource open();
    }

    /** A request that has not been made, and how many bytes its stretch will hold. */
    record Fetch(long bytes, Supplier<Stretch> request) {}

    private static final class Slot {
        /** Null after the last stretch. */
        final CompletableFuture<@Nullable Stretch> stretch = new CompletableFuture<>();

        long bytes;
    }

    private final Supplier<@Nullable Iterator<Fetch>> sections;
    private final Executor executor;
    private final ReadAhead share;
    private final SpareBytes spare;
    private final boolean takesSpare;

    private Iterator<Fetch> rest = Collections.emptyIterator();

    // The others are guarded by this.
    private final Deque<Slot> ahead = new ArrayDeque<>();
    private boolean planning;
    /** Of the last slot, while it waits for memory. */
    private @Nullable Fetch planned;

    private boolean ended;
    private boolean awaited = true;
    private long bytesMax;
    private long heldBytes;
    private long bytesInUse;

    /** The supplier opens the sections in order, and gives null from the last on. Early means one stretch ahead. */
    Stretches(Supplier<@Nullable SectionReader> sections, Executor executor, boolean early) {
        this(() -> fetchesOf(sections.get()), executor, new ReadAhead(1, early), new SpareBytes(0), false);
    }

    /** Once it has planned its last stretch, what is left of its share is spare. */
    Stretches(
            Supplier<@Nullable Iterator<Fetch>> sections,
            Executor executor,
            ReadAhead share,
            SpareBytes spare,
            boolean takesSpare) {
        this.sections = sections;
        this.executor = executor;
        this.share = share;
        this.spare = spare;
        this.takesSpare = takesSpare;
        this.bytesMax = share.heldBytes();
        advance();
    }

    private static @Nullable Iterator<Fetch> fetchesOf(@Nullable SectionReader section) {
        return section == null ? null : section.fetches();
    }

    @Override
    public @Nullable VersionSource next() {
        endUse();
        advance();
        Stretch stretch = Parallel.await(due().stretch);
        if (stretch == null) {
            return null;
        }
        beginUse();
        advance();
        return stretch.open();
    }

    private synchronized void endUse() {
        heldBytes -= bytesInUse;
        bytesInUse = 0;
        awaited = true;
    }

    /** The slot that ends the stretches, or has failed, is never removed. */
    private synchronized Slot due() {
        return ahead.getFirst();
    }

    private synchronized void beginUse() {
        bytesInUse = ahead.removeFirst().bytes;
        awaited = false;
    }

    private void advance() {
        for (Runnable task = nextTask(); task != null; task = nextTask()) {
            executor.execute(task);
        }
    }

    private synchronized @Nullable Runnable nextTask() {
        Fetch fetch = planned;
        if (fetch != null) {
            // A share always has room for one stretch.
            long bytes = Math.min(fetch.bytes(), share.fetchBytes());
            if (!tryHold(bytes)) {
                return null;
            }
            planned = null;
            Slot slot = ahead.getLast();
            slot.bytes = bytes;
            return () -> slot.stretch.completeAsync(fetch.request(), Runnable::run);
        }
        boolean wanted = share.early() ? ahead.size() < AHEAD_MAX : awaited && ahead.isEmpty();
        if (planning || ended || !wanted) {
            return null;
        }
        planning = true;
        Slot slot = new Slot();
        ahead.add(slot);
        return () -> CompletableFuture.supplyAsync(this::plan, Runnable::run).whenComplete((next, failure) -> {
            onPlanned(next);
            if (failure != null) {
                slot.stretch.completeExceptionally(failure);
            } else if (next == null) {
                slot.stretch.complete(null);
            }
            advanceOnExecutor();
        });
    }

    /** Runs the last task itself, which saves waking another thread. */
    private void advanceOnExecutor() {
        Runnable task = nextTask();
        while (task != null) {
            Runnable following = nextTask();
            if (following == null) {
                task.run();
            } else {
                executor.execute(task);
            }
            task = following;
        }
    }

    private boolean tryHold(long bytes) {
        long lacking = Math.max(0, heldBytes + bytes - bytesMax);
        if (lacking > 0 && !(takesSpare && spare.tryTake(lacking))) {
            return false;
        }
        bytesMax += lacking;
        heldBytes += bytes;
        return true;
    }

    private synchronized void onPlanned(@Nullable Fetch fetch) {
        planning = false;
        planned = fetch;
        if (fetch == null) {
            ended = true;
            spare.give(bytesMax - heldBytes);
        }
    }

    private @Nullable Fetch plan() {
        while (!rest.hasNext()) {
            rest = Collections.emptyIterator();
            Iterator<Fetch> ofSection = sections.get();
            if (ofSection == null) {
                return null;
            }
            rest = ofSection;
        }
        return rest.next();
    }
}
