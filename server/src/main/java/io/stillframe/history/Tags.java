package io.stillframe.history;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Puts a branch's tag into timestamps, and tells those of other branches. Each microsecond is cut into 50 slices of 20 ns, and
 * a branch uses only the slice that its tag names. So adding whole microseconds keeps a tag, and so does adding 1 or -1.
 * A whole microsecond has none, and stands for a time from the caller's own clock.
 */
public final class Tags {
    /** Until the upgrade that brings tags is final. It changes no timestamp and refuses none. */
    public static final Tags NONE = new Tags(0, new long[0], 0, 0);

    /** How many odd timestamps a branch has in each microsecond. */
    public static final int ODD_PER_MICRO = 8;

    public static final int COUNT = 50;

    /** Of a tag that no known branch has. */
    static final long UNKNOWN = -1;

    private static final long MICRO = 1000;
    private static final long SLICE = MICRO / COUNT;

    /** The margins of a slice leave room to step to a neighbouring timestamp. */
    private static final long FIRST = 2;

    private static final long LAST_EVEN = FIRST + 2 * (ODD_PER_MICRO - 1);

    private final int own;
    private final long[] ownBefore;
    private final long doubtFrom;
    private final long doubtUntil;

    /**
     * @param ownBefore for each tag, the time from which a timestamp with it is another history's
     * @param doubtFrom from here until {@code doubtUntil}, so is one with an unknown tag
     */
    Tags(int own, long[] ownBefore, long doubtFrom, long doubtUntil) {
        this.own = own;
        this.ownBefore = ownBefore;
        this.doubtFrom = doubtFrom;
        this.doubtUntil = doubtUntil;
    }

    /** One of the free tags, by the name's hash. Slice 0 has the whole microseconds, and is no tag. */
    static int pick(String name, IntPredicate isFree) {
        int[] free = IntStream.range(1, COUNT).filter(isFree).toArray();
        return free[Math.floorMod(name.hashCode(), free.length)];
    }

    public boolean areInUse() {
        return own != 0;
    }

    /** The first timestamp from this one on that the branch may stamp or show. So it may the next, if that one is odd. */
    public long atOrAfter(long least) {
        if (own == 0) {
            return least;
        }
        long slice = least - least % MICRO + own * SLICE;
        return least <= slice + LAST_EVEN ? Math.max(least, slice + FIRST) : slice + MICRO + FIRST;
    }

    /** A timestamp of the branch that is up to two microseconds earlier. */
    public long atOrBefore(long most) {
        return own == 0 ? most : atOrAfter(most - MICRO);
    }

    /** The branch's odd timestamps, numbered in order, are dealt out to lanes in turn. This is a lane's first from {@code least} on. */
    public long oddAtOrAfter(long least, int lane, int lanes) {
        long period = lanes / ODD_PER_MICRO * MICRO;
        long offset = lane / ODD_PER_MICRO * MICRO + own * SLICE + FIRST + 1 + lane % ODD_PER_MICRO * 2L;
        return least + Math.floorMod(offset - least, period);
    }

    /** Whether the timestamp may have been given by another cluster, or by nodes that a repair gave up, and not by this history. */
    public boolean isForeign(long timestamp) {
        long ending = timestamp % MICRO;
        if (own == 0 || ending <= 1 || ending == MICRO - 1) {
            return false;
        }
        long before = ownBefore[(int) (ending / SLICE)];
        return before == UNKNOWN ? doubtFrom <= timestamp && timestamp < doubtUntil : timestamp >= before;
    }

    public void requireOwn(long timestamp) {
        if (isForeign(timestamp)) {
            throw new StillframeException(ErrorCode.TOOOLD, refusalOf(timestamp).message());
        }
    }

    public static Response.Failure refusalOf(long timestamp) {
        return new Response.Failure(
                ErrorCode.TOOOLD,
                Timestamps.format(timestamp)
                        + " may be from another cluster, such as one that this one was restored from, or from nodes that `range repair` gave up."
                        + " Scan the keys again, at a new timestamp. Give a time from your own clock in whole microseconds");
    }
}
