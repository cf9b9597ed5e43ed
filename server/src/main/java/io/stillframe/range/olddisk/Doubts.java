package io.stillframe.range.olddisk;

import io.stillframe.wal.Wal;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * The starts at which this node's disk may have been old, numbered from 1. They are kept for good, since such a disk
 * may have forgotten peers and whole ranges, which can turn up at any later time.
 *
 * <p>They are notes among the log's witnessed positions. Node ids are positive, which leaves the other keys free.
 */
public final class Doubts {
    private static final int COUNT_KEY = 0;

    /** Earlier releases had a fourth kind, whose keys may still be in the log. */
    private static final int KINDS = 4;

    private static final int END_OF_LOG = 0;
    private static final int NEW_RANGE_ID = 1;
    private static final int LAST_ANSWERED = 2;

    /** The last doubt in which every replica settled. The keys above it list those that have, each as a doubt and a range's id. */
    private static final int ALL_SETTLED_KEY = Integer.MIN_VALUE;

    private static final int LAST_SETTLED_KEY = Integer.MIN_VALUE / 2;
    private static final int RANGE_ID_BITS = 44;

    /** The last doubt that is known not to be about a copy. There is no doubt 0, and 0.7.1 never reads this key. */
    private static final int NO_COPY_KEY = key(END_OF_LOG, 0);

    private final Wal wal;

    /** What this run's list of settled ranges holds. */
    private final Set<Long> listed = new HashSet<>();

    Doubts(Wal wal) {
        this.wal = wal;
    }

    /**
     * What to take the disk for, given what its machine says. If the node claimed it while some replicas were in doubt,
     * the machine's word covers only the others, and that doubt goes on.
     */
    public static DiskAge assumedAge(Wal wal, DiskAge found) {
        Doubts doubts = new Doubts(wal);
        if (found != DiskAge.CURRENT
                || wal.witnessed(ALL_SETTLED_KEY) >= doubts.count()
                || !doubts.isListed(ALL_SETTLED_KEY + 1)) {
            return found;
        }
        return wal.witnessed(NO_COPY_KEY) == doubts.count() ? DiskAge.UNKNOWN : DiskAge.COPIED;
    }

    /** The ranges that the log says have settled since the last start in doubt. */
    Set<Long> settled() {
        Set<Long> ids = new HashSet<>();
        for (int key = ALL_SETTLED_KEY + 1; isListed(key); key++) {
            ids.add(wal.witnessed(key) & ((1L << RANGE_ID_BITS) - 1));
        }
        return ids;
    }

    private boolean isListed(int key) {
        return wal.witnessed(key) >>> RANGE_ID_BITS == count();
    }

    /** Returns whether any of them is new. The doubt must have been added in this run. */
    boolean noteSettled(Collection<Long> rangeIds) {
        int before = listed.size();
        long doubt = (long) count() << RANGE_ID_BITS;
        for (long id : rangeIds) {
            if (id >>> RANGE_ID_BITS == 0 && listed.add(id)) {
                wal.witness(ALL_SETTLED_KEY + listed.size(), doubt | id);
            }
        }
        return listed.size() > before;
    }

    void noteAllSettled() {
        if (!listed.isEmpty()) {
            wal.witness(ALL_SETTLED_KEY, count());
            dropList();
        }
    }

    /** Only once the list counts no more. The log would write it again with every checkpoint. */
    void dropList() {
        listed.clear();
        wal.forgetWitnessed(ALL_SETTLED_KEY + 1, LAST_SETTLED_KEY);
    }

    /** Whether the disk may have held the range before a start in doubt, and have lost all trace of it. */
    public boolean mayHaveForgotten(long rangeId) {
        return rangeId < firstSureRangeId();
    }

    /** No range with this id or a higher one can have been forgotten. */
    long firstSureRangeId() {
        return needsNewRangeId() ? Long.MAX_VALUE : wal.witnessed(key(NEW_RANGE_ID, count()));
    }

    public boolean needsNewRangeId() {
        return count() > 0 && wal.witnessed(key(NEW_RANGE_ID, count())) == 0;
    }

    /** Takes an id that was handed out in this run. Every range with a higher one is younger than the last doubt. */
    public void noteNewRangeId(long rangeId) {
        if (needsNewRangeId()) {
            wal.witness(key(NEW_RANGE_ID, count()), rangeId);
        }
    }

    void add(long endOfLog, DiskAge age) {
        int number = count() + 1;
        wal.witness(key(END_OF_LOG, number), endOfLog);
        wal.witness(COUNT_KEY, number);
        if (age == DiskAge.UNKNOWN) {
            wal.witness(NO_COPY_KEY, number);
        }
    }

    boolean awaitAnswerFrom(int node) {
        return lastAnsweredBy(node) < count();
    }

    /**
     * Where the log ended at the first doubt that the node has not answered. The log's present length would hide that
     * it was old.
     */
    long endOfLogFor(int node) {
        return wal.witnessed(key(END_OF_LOG, lastAnsweredBy(node) + 1));
    }

    void noteAnswerFrom(int node) {
        wal.witness(key(LAST_ANSWERED, node), count());
    }

    private int count() {
        return Math.toIntExact(wal.witnessed(COUNT_KEY));
    }

    private int lastAnsweredBy(int node) {
        return Math.toIntExact(wal.witnessed(key(LAST_ANSWERED, node)));
    }

    private static int key(int kind, int number) {
        return -1 - (KINDS * number + kind);
    }
}
