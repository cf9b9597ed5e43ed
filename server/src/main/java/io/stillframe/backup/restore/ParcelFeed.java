package io.stillframe.backup.restore;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.format.VersionSource;
import io.stillframe.backup.restore.ParcelCalls.StoreParcel;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Totals;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.ParcelPost;
import io.stillframe.range.ParcelPost.Waybill;
import io.stillframe.storage.run.Parcel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Packs rows into parcels, once for all replicas. Each part is on its way while the next is packed. It is of no use after a
 * step has failed.
 */
final class ParcelFeed implements SpanWriter {
    /** Nothing counts until its parcel ends, so this bounds the work that a crash loses at a low rate. */
    private static final long PARCEL_NANOS_MAX = Duration.ofSeconds(3).toNanos();

    private static final int PART_BYTES_MIN = 512;

    private final ParcelCourier courier;
    private final Blocking blocking;
    private final Throttle throttle;
    private final Function<Span, VersionSource> liveKeys;

    /** What has not been committed. */
    private Span rest;

    private @Nullable VersionSource rows;

    /** The first key that is in no part yet. */
    private @Nullable Key upcoming;

    private @Nullable Shipment shipment;

    /** What is being filled. Its size is a power of two, so that every replica can write it to the disk as it is. */
    private @Nullable ByteBuffer part;

    private int sentBytes;

    /** The last part, until its replicas have it. If it ends a parcel, until that is committed. */
    private CompletableFuture<?> underWay = CompletableFuture.allOf();

    /** What has been committed since the last step ended. */
    private Totals unreported = Totals.NONE;

    private record Shipment(ParcelPost.Delivery delivery, Waybill waybill, Packing packing, long startNanos) {}

    ParcelFeed(
            ParcelCourier courier,
            Blocking blocking,
            Throttle throttle,
            Function<Span, VersionSource> liveKeys,
            Span span) {
        this.throttle = throttle;
        this.courier = courier;
        this.blocking = blocking;
        this.liveKeys = liveKeys;
        this.rest = span;
    }

    @Override
    public CompletableFuture<Step> next(int bytes) {
        if (rows == null) {
            return blocking.run(this::open).thenApply(_ -> endStep(0));
        }
        Shipment open;
        try {
            open = shipment != null ? shipment : begin(requireNonNull(upcoming));
        } catch (StillframeException refusal) {
            // Whoever takes over must first hear of the last parcel, or it would send those rows again.
            return underWay.thenCompose(_ -> unreported.versions() > 0
                    ? CompletableFuture.completedFuture(endStep(0))
                    : CompletableFuture.failedFuture(refusal));
        }
        shipment = open;
        ByteBuffer room = part != null ? part : courier.post().buffers().take(partBytes(bytes));
        part = room;
        boolean overdue = blocking.loop().nanoTime() - open.startNanos >= PARCEL_NANOS_MAX;
        return blocking.call(() -> pack(open.packing, room, bytes, overdue))
                .thenCompose(movedBytes -> send(open, room, movedBytes));
    }

    /** About what a step's rows take once they are compressed. */
    private static int partBytes(int stepBytes) {
        return Integer.highestOneBit(Math.max(PART_BYTES_MIN, stepBytes * 3 / 4));
    }

    private Shipment begin(Key first) {
        ParcelPost.Delivery delivery = courier.deliveryFor(first);
        RangeDescriptor range = delivery.route().range();
        Waybill waybill = courier.newWaybill(first, range);
        sentBytes = 0;
        return new Shipment(
                delivery,
                waybill,
                new Packing(courier.post().newWriter(waybill), range.span(), throttle::isLimited),
                blocking.loop().nanoTime());
    }

    /** Runs on a worker. Gives the bytes of the keys and values that it read. */
    private long pack(Packing packing, ByteBuffer room, int bytes, boolean overdue) {
        VersionSource source = requireNonNull(rows);
        long before = packing.totals().logicalBytes();
        packing.fill(room, source, bytes, overdue);
        lookAhead(source);
        return packing.totals().logicalBytes() - before;
    }

    private void open() {
        rows = liveKeys.apply(rest);
        lookAhead(rows);
    }

    private void lookAhead(VersionSource source) {
        VersionView next = source.peek();
        upcoming = next == null ? null : next.key();
    }

    private CompletableFuture<Step> send(Shipment open, ByteBuffer room, long movedBytes) {
        Parcel parcel = open.packing.finished();
        if (parcel == null && room.hasRemaining()) {
            return CompletableFuture.completedFuture(endStep(movedBytes));
        }
        StoreParcel call = new StoreParcel(open.waybill, sentBytes, parcel != null, room.flip());
        sentBytes += room.remaining();
        part = null;
        CompletableFuture<?> earlier = underWay;
        underWay = earlier.thenCompose(_ -> courier.store(open.delivery.holders(), call))
                .thenRun(() -> courier.post().buffers().giveBack(room));
        if (parcel != null) {
            Key next = upcoming;
            shipment = null;
            underWay = underWay.thenCompose(_ -> courier.ingest(open.waybill, parcel, open.delivery.absent()))
                    .thenRun(() -> onCommitted(open.packing.totals(), next));
        }
        return (hasSentAll() ? underWay : earlier).thenApply(_ -> endStep(movedBytes));
    }

    private boolean hasSentAll() {
        return upcoming == null && shipment == null;
    }

    private void onCommitted(Totals committed, @Nullable Key next) {
        unreported = unreported.plus(committed);
        rest = next == null ? rest : rest.withStart(next);
    }

    private Step endStep(long movedBytes) {
        Step step = new Step(movedBytes, unreported, hasSentAll() ? null : rest.start());
        unreported = Totals.NONE;
        return step;
    }
}
