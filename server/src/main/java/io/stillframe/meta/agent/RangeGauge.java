package io.stillframe.meta.agent;

import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.RangeFigures;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The size and load of one range that this node leads, for as long as its bounds stay the same. */
final class RangeGauge {
    /** Writing this many bytes counts as much as one request. */
    private static final int BYTES_PER_REQUEST = 4096;

    static final long WINDOW_NANOS = Duration.ofMillis(800).toNanos();
    private static final long RESIZE_WRITTEN_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long RESIZE_IDLE_NANOS = Duration.ofMinutes(5).toNanos();

    /** A new leader's followers get this long to answer before it calls them lagging. */
    private static final long SETTLING_NANOS = Duration.ofMillis(300).toNanos();

    private final long startNanos;
    private boolean settling;
    private final LoadSplitter splitter = new LoadSplitter();
    private ReplicaStatus status;

    private long windowStartNanos;
    private long windowStartWork;
    private long load;
    private @Nullable Key loadSplitKey;
    private @Nullable Size size;
    private long sizedAtNanos;
    private long sizedAtWrittenBytes;

    /**
     * One measurement.
     *
     * @param splitKey is there if the range is over {@code bytesMax} and can be divided
     * @param largeGroup is there if that group keeps the range at over twice the size
     */
    record Size(
            long bytes,
            long bytesMax,
            @Nullable Key splitKey,
            @Nullable Key largeGroup) {

        /** Waits for the disk. */
        static Size of(Store store, Span span, long bytesMax) {
            long bytes = store.estimateBytes(span);
            Key middle = bytes > bytesMax ? store.middleKey(span) : null;
            if (middle == null || span.start().isBefore(middle.group())) {
                return new Size(bytes, bytesMax, middle == null ? null : middle.group(), null);
            }
            // Half of the range is its first group, which cannot be divided. Split off what follows, if anything does.
            Key group = middle.group();
            Key after =
                    group.equals(group.next().group()) ? Span.ofPrefix(group).end() : group.next();
            boolean worthIt = span.contains(after)
                    && after.length() <= Limits.KEY_BYTES_MAX
                    && store.estimateBytes(span.withStart(after)) > bytesMax / 4;
            return new Size(bytes, bytesMax, worthIt ? after : null, !worthIt && bytes / 2 > bytesMax ? group : null);
        }
    }

    RangeGauge(ReplicaStatus status, long nowNanos) {
        this.status = status;
        startNanos = nowNanos;

        windowStartNanos = nowNanos;
        windowStartWork = work();
    }

    Span span() {
        return status.route().range().span();
    }

    long load() {
        return load;
    }

    long rangeId() {
        return status.route().range().id();
    }

    /** Whether nothing about it will change until its replica does. */
    boolean isAtRest() {
        return load == 0 && !settling && work() == windowStartWork;
    }

    boolean isSettling() {
        return settling;
    }

    void update(ReplicaStatus next, long nowNanos, long loadMax, long bytesMax) {
        status = next;
        settling = !next.lagging().isEmpty() && nowNanos - startNanos < SETTLING_NANOS;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos < WINDOW_NANOS) {
            return;
        }
        long rate = rateOf(work() - windowStartWork, elapsedNanos);
        load = smoothed(load, rate);
        windowStartNanos = nowNanos;
        windowStartWork = work();
        if (rate > loadMax) {
            loadSplitKey = splitter.offer(span(), next.sampledKeys(), size != null && size.bytes() > bytesMax / 4);
        } else {
            splitter.reset();
            loadSplitKey = null;
        }
    }

    static long rateOf(long work, long nanos) {
        return Math.max(0, Math.round(work * 1e9 / nanos));
    }

    static long smoothed(long load, long rate) {
        return load == 0 ? rate : (load + rate) / 2;
    }

    /** What only the application can mend, in words that follow the node's name. */
    @Nullable
    String warning() {
        String obstacle = splitter.obstacle();
        long id = rangeId();
        if (obstacle != null) {
            return "serves " + load + " requests a second for range " + id + ": " + obstacle;
        }
        return size == null || size.largeGroup() == null
                ? null
                : "leads range " + id + " of " + (size.bytes() >> 20)
                        + " MiB, over twice range.max-size: no split can divide the key or group " + size.largeGroup()
                        + " and its history";
    }

    boolean needsSizing(long nowNanos, long bytesMax) {
        if (size == null || size.bytesMax() != bytesMax) {
            return status.route().range().holdsKeys();
        }
        long written = status.writtenBytes() - sizedAtWrittenBytes;
        return written > Math.min(size.bytes() / 4, bytesMax / 16)
                || nowNanos - sizedAtNanos > (written > 0 ? RESIZE_WRITTEN_NANOS : RESIZE_IDLE_NANOS);
    }

    /** Returns whether placement is waiting for this: a first size, or a new split key. */
    boolean sized(Size measured, long nowNanos) {
        boolean urgent = size == null || (size.splitKey() == null && measured.splitKey() != null);
        size = measured;
        sizedAtNanos = nowNanos;
        sizedAtWrittenBytes = status.writtenBytes();
        return urgent;
    }

    /** A report, if the last one is out of date by enough to matter. */
    Internal.@Nullable RangeReport news(Internal.@Nullable RangeReport sent) {
        RangeFigures figures = size == null
                ? null
                : new RangeFigures(
                        status.lagging(),
                        size.bytes(),
                        load,
                        size.splitKey() != null ? size.splitKey() : loadSplitKey,
                        status.awaitsLoad());
        List<Integer> lagging = settling ? null : status.lagging();
        boolean known = sent != null
                && sent.route().equals(status.route())
                && Objects.equals(sent.lagging(), lagging)
                && isClose(sent.figures(), figures);
        return known ? null : new Internal.RangeReport(status.route(), figures, lagging);
    }

    /** A restore's rows are no load. Placement would move the very ranges that they are going to, and stop their parcels. */
    long work() {
        return status.requests() + (status.writtenBytes() - status.restoredBytes()) / BYTES_PER_REQUEST;
    }

    private static boolean isClose(@Nullable RangeFigures old, @Nullable RangeFigures now) {
        if (old == null || now == null) {
            return old == now;
        }
        return old.lagging().equals(now.lagging())
                && old.awaitsLoad() == now.awaitsLoad()
                && Objects.equals(old.splitKey(), now.splitKey())
                && (now.splitKey() == null || old.bytes() == now.bytes())
                && Math.abs(old.bytes() - now.bytes()) <= old.bytes() / 8
                && (now.load() > 0 || old.load() == 0)
                && Math.abs(old.load() - now.load()) <= 20 + old.load() / 4;
    }
}
