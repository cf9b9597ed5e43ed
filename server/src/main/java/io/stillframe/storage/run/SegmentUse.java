package io.stillframe.storage.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How much of each segment the runs still use, and when the file of one that they do not may go. */
final class SegmentUse {
    /** Rewriting what is left of a segment is not worth it to free less than this. */
    private static final long FREED_BYTES_MIN = 64 << 10;

    private final Map<Segment, Share> shares = new LinkedHashMap<>();
    private final Set<Segment> sparse = new HashSet<>();

    /** Past states, oldest first, each with the segments that it was the last to use. */
    private final Deque<Retired> retired = new ArrayDeque<>();

    private record Share(int slices, long bytes, int ceilings) {}

    /** It keeps only the state's pins, since a compaction can replace thousands of long runs before the files go. */
    private record Retired(PinCount pins, List<Segment> unused) {}

    Set<Segment> segments() {
        return shares.keySet();
    }

    /** Those of whose file most is no longer used, or that have cleared rows among those in use. */
    Set<Segment> sparse() {
        return sparse;
    }

    void add(Slice slice) {
        change(slice, 1);
    }

    void remove(List<Slice> slices, Stored lastUser) {
        List<Segment> unused = new ArrayList<>();
        for (Slice slice : slices) {
            change(slice, -1);
            if (!shares.containsKey(slice.segment())) {
                unused.add(slice.segment());
            }
        }
        if (lastUser.pins().areHeld() || !unused.isEmpty()) {
            retired.add(new Retired(lastUser.pins(), unused));
        }
    }

    /** The segments that no reader can reach any more. A crash could, until the engine has been flushed. */
    List<Segment> takeUnreachable() {
        List<Segment> unreachable = new ArrayList<>();
        while (!retired.isEmpty() && !retired.getFirst().pins().areHeld()) {
            unreachable.addAll(retired.removeFirst().unused());
        }
        return unreachable;
    }

    /** Whether some file that is no longer used has yet to go. */
    boolean hasRetiredFiles() {
        return retired.stream().anyMatch(past -> !past.unused().isEmpty());
    }

    private void change(Slice slice, int sign) {
        Segment segment = slice.segment();
        Share old = shares.getOrDefault(segment, new Share(0, 0, 0));
        Share share = new Share(
                old.slices() + sign,
                old.bytes() + sign * slice.bytes(),
                old.ceilings() + (slice.hasCeiling() ? sign : 0));
        long freed = segment.summary().rowBytes() - share.bytes();
        sparse.remove(segment);
        if (share.slices() == 0) {
            shares.remove(segment);
            return;
        }
        shares.put(segment, share);
        if (share.ceilings() > 0 || freed > Math.max(share.bytes(), FREED_BYTES_MIN)) {
            sparse.add(segment);
        }
    }
}
