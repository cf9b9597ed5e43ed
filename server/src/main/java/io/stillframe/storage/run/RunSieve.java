package io.stillframe.storage.run;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cached filters of many runs about the keys of many lookups, side by side.
 *
 * <p>The way to a filter is a chain of half a dozen loads, and on a busy machine each waits for main memory. A
 * {@link Lookup} waits for them one after another, run after run. This takes each step for all of them before the next,
 * and first <i>touches</i> what the step will need in a loop so short that the processor has those loads under way together.
 * Java has no other way to prefetch. It only rules runs out, and leaves every doubtful case to the lookup. See
 * journal/asynchronous-reads.md.
 */
public final class RunSieve {
    // Each array has an element for every run that may have a lookup's key.
    private final Lookup[] lookups;
    private final int[] numbers;
    private final Run[] runs;
    private final @Nullable SegmentIndex[] roots;
    private final @Nullable IndexPage[] pages;

    /** The sum of what was touched. The compiler would drop loads whose values went nowhere. */
    private int touched;

    private RunSieve(List<Lookup> all) {
        int count = 0;
        for (Lookup lookup : all) {
            for (boolean may : lookup.mayHaveKey) {
                count += may ? 1 : 0;
            }
        }
        lookups = new Lookup[count];
        numbers = new int[count];
        runs = new Run[count];
        roots = new SegmentIndex[count];
        pages = new IndexPage[count];
        int at = 0;
        for (Lookup lookup : all) {
            for (int run = 0; run < lookup.mayHaveKey.length; run++) {
                if (lookup.mayHaveKey[run]) {
                    lookups[at] = lookup;
                    numbers[at] = run;
                    runs[at++] = lookup.runs.get(run);
                }
            }
        }
    }

    /** Rules out the runs that lack their keys, for lookups that have yet to advance. */
    public static void sift(List<Lookup> lookups) {
        if (!lookups.isEmpty()) {
            RunSieve sieve = new RunSieve(lookups);
            sieve.findRoots();
            sieve.findPages();
            sieve.askFilters();
            sieve.touchLikelyPages();
            lookups.getFirst().touched = sieve.touched;
        }
    }

    private void findRoots() {
        for (Run run : runs) {
            touched += run.touchEdges();
        }
        for (int i = 0; i < runs.length; i++) {
            Lookup lookup = lookups[i];
            int slice = runs[i].lastSliceWith(lookup.target, lookup.key);
            if (slice == Run.NO_SLICE) {
                lookup.mayHaveKey[numbers[i]] = false;
            } else if (runs[i].liesWithin(lookup.key, slice)) {
                roots[i] = runs[i].rootIfLoaded(slice);
            }
        }
    }

    private void findPages() {
        for (SegmentIndex root : roots) {
            touched += root == null ? 0 : root.pages();
        }
        for (SegmentIndex root : roots) {
            touched += root == null ? 0 : root.touchSeparators();
        }
        for (int i = 0; i < roots.length; i++) {
            SegmentIndex root = roots[i];
            int number = root == null ? -1 : root.pageOf(lookups[i].target);
            if (root != null && number >= 0) {
                pages[i] = root.cached[number];
            }
        }
    }

    private void askFilters() {
        for (IndexPage page : pages) {
            touched += page == null ? 0 : page.bytes.length;
        }
        for (int i = 0; i < pages.length; i++) {
            IndexPage page = pages[i];
            touched += page == null ? 0 : page.touchFilter(lookups[i].hash);
        }
        for (int i = 0; i < pages.length; i++) {
            IndexPage page = pages[i];
            if (page != null) {
                page.markUsed();
                if (!page.mayHold(lookups[i].hash)) {
                    lookups[i].mayHaveKey[numbers[i]] = false;
                    pages[i] = null;
                }
            }
        }
    }

    /** Each lookup goes on to search these pages for its block. */
    private void touchLikelyPages() {
        for (IndexPage page : pages) {
            touched += page == null ? 0 : page.touchSeparators();
        }
    }
}
