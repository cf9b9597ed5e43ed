package io.stillframe.range.peer;

import io.stillframe.wal.Wal;
import java.util.List;

/**
 * The starts at which this node's disk may have been old, numbered from 1. They are kept for good, since such a disk
 * may have forgotten peers and whole ranges, which can turn up at any later time.
 *
 * <p>They are notes among the log's witnessed positions. Node ids are positive, which leaves the other keys free.
 */
public final class Doubts {
    private static final int COUNT_KEY = 0;
    private static final int KINDS = 4;
    private static final int END_OF_LOG = 0;
    private static final int NEW_RANGE_ID = 1;
    private static final int LAST_ANSWERED = 2;
    private static final int WITNESSED_UNANSWERED = 3;

    private final Wal wal;

    public Doubts(Wal wal) {
        this.wal = wal;
    }

    /** Whether the disk may have held the range before a start in doubt, and have lost all trace of it. */
    public boolean mayHaveForgotten(long rangeId) {
        return needsNewRangeId() || rangeId < wal.witnessed(key(NEW_RANGE_ID, count()));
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

    void add(long endOfLog) {
        int number = count() + 1;
        wal.witness(key(END_OF_LOG, number), endOfLog);
        wal.witness(COUNT_KEY, number);
        peers().forEach(this::noteWitnessed);
    }

    /** Call this whenever the node's position has been witnessed. */
    void noteWitnessed(int node) {
        if (awaitAnswerFrom(node)) {
            wal.witness(key(WITNESSED_UNANSWERED, node), wal.witnessed(node));
        }
    }

    /**
     * After an upgrade was undone, the first release took peers' answers without noting them, and then told those
     * peers its position. It shows in their positions, which only that release would have witnessed with no note here.
     */
    void noteAnswersToFirstRelease() {
        for (int node : peers()) {
            if (wal.witnessed(node) > wal.witnessed(key(WITNESSED_UNANSWERED, node))) {
                noteAnswerFrom(node);
            }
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

    private List<Integer> peers() {
        return wal.witnessedNodes().stream().filter(node -> node > 0).toList();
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
