package io.stillframe.storage.compact;

import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.StoreSizes;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The disk space that compactions may use. Each writes its output before its input is freed, and so needs room even
 * when it ends by making some. They get half of what is spare, and flushes keep the rest.
 */
final class DiskRoom {
    private final long segmentBytes;
    private volatile long roomBytes = Long.MAX_VALUE;
    private final AtomicLong takenBytes = new AtomicLong();

    DiskRoom(StoreSizes sizes) {
        this.segmentBytes = sizes.segmentBytes();
    }

    /** Any thread. The new measurement includes all that was taken before it. */
    void setSpareBytes(long spareBytes) {
        roomBytes = spareBytes / 2;
        takenBytes.set(0);
    }

    /** Whether not even one step fits, until the next measurement at least. */
    boolean isExhausted() {
        return roomBytes < segmentBytes;
    }

    boolean hasRoomForStep() {
        return roomBytes - takenBytes.get() >= segmentBytes;
    }

    /** A large value can take a segment well beyond its size. */
    void onStep(long outputBytes) {
        takenBytes.addAndGet(Math.max(segmentBytes, outputBytes));
    }

    /**
     * All the runs if they can be joined, and otherwise the two or more neighbours that cost least for each run saved. So
     * small runs are joined first, and the oldest, which is most of the store, is not rewritten for each of them.
     */
    List<Run> cheapestThatFit(List<Run> runs) {
        List<Run> cheapest = prefixThatFits(runs, 2);
        for (int first = 1; first + 1 < runs.size() && cheapest.size() < runs.size(); first++) {
            List<Run> others = prefixThatFits(runs.subList(first, runs.size()), 2);
            if (Run.bytesOf(others) / (others.size() - 1) < Run.bytesOf(cheapest) / (cheapest.size() - 1)) {
                cheapest = others;
            }
        }
        return cheapest;
    }

    /** The first runs that can be joined. A segment of each stays on disk until the last of its rows has moved. */
    List<Run> prefixThatFits(List<Run> runs, int countMin) {
        int count = 0;
        for (long bytes = 0; count < runs.size(); count++) {
            bytes += Math.min(runs.get(count).bytes(), segmentBytes);
            if (bytes > roomBytes && count >= countMin) {
                break;
            }
        }
        return runs.subList(0, count);
    }
}
