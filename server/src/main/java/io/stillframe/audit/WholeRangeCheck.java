package io.stillframe.audit;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The comparison of a whole range, once one of its pages has differed. Another replica may be wrong in another key, and a
 * copy of it would give that error a majority. So only a replica that was right in every page may be copied.
 */
final class WholeRangeCheck {
    private static final int NARROWING = 8;

    /** How often a page is tried again if a silent voter's answer would decide it. */
    private static final int WAITS_MAX = 60;

    final RangeDescriptor range;

    /** Where the first difference was seen. */
    final Key lead;

    private final int usualPageBytes;
    private final NavigableSet<Integer> sound;
    private final NavigableMap<Integer, Key> wrongAt = new TreeMap<>();
    private Key next;
    private int pageBytes;
    private int waits;
    private long differedAt;
    private boolean undecided;
    private boolean complete = true;
    private boolean over;

    WholeRangeCheck(ComparedPage first, int pageBytes) {
        this.range = first.range();
        this.lead = first.span().start();
        this.usualPageBytes = pageBytes;
        this.pageBytes = pageBytes;
        this.sound = new TreeSet<>(range.voters());
        this.next = range.span().start();
        // The key may be overwritten before it is compared again, but backups may have read it by then.
        if (!first.right().isEmpty()) {
            note(first);
        }
    }

    Span rest() {
        return range.span().withStart(next);
    }

    int pageBytes() {
        return pageBytes;
    }

    /** Takes in a page from the start of {@link #rest()}. Returns false if it must wait for a voter. */
    boolean add(ComparedPage page) {
        List<Integer> right = page.right();
        if (right.isEmpty() && !page.isComplete() && (!page.differs() || waits++ < WAITS_MAX)) {
            return false;
        }
        // Replicas that are wrong in different keys have a majority for each key.
        if (right.isEmpty() && page.hasSeveralKeys() && pageBytes > 1) {
            pageBytes = Math.max(1, pageBytes / NARROWING);
            return true;
        }
        note(page);
        pageBytes = Math.min(usualPageBytes, 2 * pageBytes);
        over = page.endsRange() || undecided;
        next = page.span().end();
        return true;
    }

    private void note(ComparedPage page) {
        List<Integer> right = page.right();
        differedAt = page.differs() ? page.asOf() : differedAt;
        undecided |= right.isEmpty();
        complete &= page.isComplete();
        sound.retainAll(right);
        for (int node : page.hashes().keySet()) {
            if (!right.isEmpty() && !right.contains(node)) {
                wrongAt.putIfAbsent(node, page.span().start());
            }
        }
    }

    boolean isOver() {
        return over;
    }

    /** Whether every member answered for every page. */
    boolean isComplete() {
        return complete;
    }

    boolean hasFoundADifference() {
        return undecided || !wrongAt.isEmpty();
    }

    long differedAt() {
        return differedAt;
    }

    /** The voters that were in the majority for every page. */
    NavigableSet<Integer> sound() {
        return sound;
    }

    /** The voters that a majority contradicted, each with a key at which that page began. */
    NavigableMap<Integer, Key> wrongAt() {
        return wrongAt;
    }

    /** Those whose data a backup should not be trusted for. */
    Collection<Integer> suspects() {
        return undecided ? range.voters() : wrongAt.keySet();
    }
}
