package io.stillframe.feed;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;

/** A page that is being filled. Its cursor is always just past its versions, so it can be sent at any moment. */
final class PageDraft {
    static final int REACH_MAX = 1024;

    private static final int VERSIONS_MAX = 10_000;
    private static final int BYTES_PER_VERSION = 1 << 10;
    private static final int BYTES_MIN = 1 << 20;
    private static final int REACH_GROWTH_MAX = 8;

    /** It is cheaper to read a little in vain than to ask twice for most pages. */
    private static final double REACH_MARGIN = 1.25;

    final FeedCursor cursor;

    /** The first version is taken whatever its size. */
    final int bytesMax;

    private final int limit;
    private final List<Version> versions = new ArrayList<>();
    private int bytes;
    private boolean full;
    private boolean urgent;
    private boolean passedClosedKeys;

    PageDraft(FeedCursor cursor, int limit) {
        this.cursor = cursor;
        this.limit = Math.min(limit, VERSIONS_MAX);
        bytesMax = Math.clamp((long) limit * BYTES_PER_VERSION, BYTES_MIN, Limits.VALUE_BYTES_MAX);
    }

    /** One that no rate holds back. */
    static PageDraft urgent(FeedCursor cursor, int limit) {
        PageDraft draft = new PageDraft(cursor, limit);
        draft.urgent = true;
        return draft;
    }

    boolean isUrgent() {
        return urgent;
    }

    boolean hasPassedClosedKeys() {
        return passedClosedKeys;
    }

    List<Version> versions() {
        return versions;
    }

    boolean isEmpty() {
        return versions.isEmpty();
    }

    private boolean isFull() {
        return full || versionsLeft() == 0 || bytesLeft() <= 0;
    }

    /** Whether asking the nodes again would add enough to be worth the time. */
    boolean isWorthFilling() {
        return !isFull() && (versions.size() < VERSIONS_MAX / 10 || fullness() < 0.5);
    }

    int versionsLeft() {
        return limit - versions.size();
    }

    int bytesLeft() {
        return bytesMax - bytes;
    }

    /** How many ranges to ask about next. */
    int reach() {
        return Math.max(1, (int) Math.ceil(cursor.reach * (1 - fullness())));
    }

    /** Takes the findings for the first of the stretches, which start at the cursor, until one leaves a rest. */
    void add(List<Stretch> stretches, List<Finding> findings) {
        double fullnessBefore = fullness();
        int taken = 0;
        boolean goesOn = true;
        while (goesOn && taken < findings.size()) {
            goesOn = add(stretches.get(taken).span(), findings.get(taken));
            taken++;
        }
        boolean wasCutShort = !goesOn || taken < stretches.size();
        double growth =
                wasCutShort && !isFull() ? 2 : Math.min(REACH_GROWTH_MAX, REACH_MARGIN / (fullness() - fullnessBefore));
        int reach = Math.clamp((long) Math.ceil(taken * growth), 1, REACH_MAX);
        // The few ranges at the end of a span say little about how far a page could have reached.
        cursor.reach = cursor.position() == null ? Math.max(reach, cursor.reach) : reach;
    }

    ChangePage finish(String clusterId) {
        long resolved = cursor.resolved();
        return new ChangePage(
                cursor.toText(clusterId), resolved, versions, cursor.position() == null && resolved < cursor.to());
    }

    /** Returns whether the cursor is now past all of the keys. */
    private boolean add(Span keys, Finding finding) {
        return switch (finding) {
            case Finding.Closed(Span closed) -> {
                cursor.movePast(closed);
                passedClosedKeys = true;
                yield !closed.endsBefore(keys);
            }
            case Finding.Changes(List<Version> found, Cursor resume, long unknownRepairsFrom) -> {
                int taken = take(found);
                if (taken == found.size()) {
                    cursor.advance(keys, resume, unknownRepairsFrom);
                } else if (taken > 0) {
                    Version last = versions.getLast();
                    cursor.advance(keys, new Cursor(last.key(), last.timestamp()), unknownRepairsFrom);
                }
                yield taken == found.size() && resume == null;
            }
        };
    }

    private int take(List<Version> found) {
        int sizeBefore = versions.size();
        for (Version version : found) {
            full |= !isEmpty() && version.logicalBytes() > bytesLeft();
            if (isFull()) {
                break;
            }
            versions.add(version);
            bytes += version.logicalBytes();
        }
        return versions.size() - sizeBefore;
    }

    private double fullness() {
        return isFull() ? 1 : Math.max((double) versions.size() / limit, (double) bytes / bytesMax);
    }
}
