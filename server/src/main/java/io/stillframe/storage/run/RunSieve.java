package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cached filters of many runs about one key, side by side.
 *
 * <p>The way to a filter is a chain of half a dozen loads, and on a busy machine each waits for main memory. A
 * {@link Lookup} waits for them one after another, run after run. This takes each step for all runs before the next,
 * and first <i>touches</i> what the step will need in a loop so short that the processor has those loads under way together.
 * Java has no other way to prefetch. It only rules runs out, and leaves every doubtful case to the lookup. See
 * journal/asynchronous-reads.md.
 */
final class RunSieve {
    private final List<Run> runs;
    private final boolean[] mayHaveKey;
    private final @Nullable SegmentIndex[] roots;
    private final @Nullable IndexPage[] pages;

    /** The sum of what was touched. The compiler would drop loads whose values went nowhere. */
    private int touched;

    RunSieve(List<Run> runs, boolean[] mayHaveKey) {
        this.runs = runs;
        this.mayHaveKey = mayHaveKey;
        this.roots = new SegmentIndex[runs.size()];
        this.pages = new IndexPage[runs.size()];
    }

    /** Clears the marks of runs that lack the key. */
    void sift(Cursor target, Edges.Sought key, long hash) {
        findRoots(target, key);
        findPages(target);
        askFilters(hash);
    }

    int touched() {
        return touched;
    }

    private void findRoots(Cursor target, Edges.Sought key) {
        for (int run = 0; run < roots.length; run++) {
            touched += mayHaveKey[run] ? runs.get(run).touchEdges() : 0;
        }
        for (int run = 0; run < roots.length; run++) {
            int slice = mayHaveKey[run] ? runs.get(run).lastSliceWith(target, key) : Run.NO_SLICE;
            if (slice == Run.NO_SLICE) {
                mayHaveKey[run] = false;
            } else if (runs.get(run).liesWithin(key, slice)) {
                roots[run] = runs.get(run).rootIfLoaded(slice);
            }
        }
    }

    private void findPages(Cursor target) {
        for (SegmentIndex root : roots) {
            touched += root == null ? 0 : root.touchSeparators();
        }
        for (int run = 0; run < roots.length; run++) {
            SegmentIndex root = roots[run];
            int number = root == null ? -1 : root.pageOf(target);
            if (root != null && number >= 0) {
                pages[run] = root.cached[number];
            }
        }
    }

    private void askFilters(long hash) {
        for (IndexPage page : pages) {
            touched += page == null ? 0 : page.bytes.length;
        }
        for (IndexPage page : pages) {
            touched += page == null ? 0 : page.touchFilter(hash);
        }
        for (int run = 0; run < pages.length; run++) {
            IndexPage page = pages[run];
            if (page != null) {
                page.markUsed();
                mayHaveKey[run] = page.mayHold(hash);
            }
        }
    }
}
