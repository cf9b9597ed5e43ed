package io.stillframe.backup.restore;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.format.VersionSource;
import io.stillframe.backup.restore.ParcelCalls.StoreParcel;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Totals;
import io.stillframe.environment.Courtesy;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.range.ParcelPost;
import io.stillframe.range.ParcelPost.Waybill;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.ParcelWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Packs rows into parcels, once for all replicas, and sends each part as soon as it is packed. It is of no use after a
 * step has failed.
 */
final class ParcelFeed implements Feed {
    /** Nothing counts until its parcel ends, so this bounds the work that a crash loses at a low rate. */
    private static final long PARCEL_NANOS_MAX = Duration.ofSeconds(3).toNanos();

    /** Counts for a row's header, so that a part of tiny rows is not huge. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    private static final int ROWS_PER_COURTESY = 16;

    private final Courier courier;
    private final Blocking blocking;
    private final Function<Span, VersionSource> liveKeys;

    /** What has not been committed. */
    private Span rest;

    private @Nullable VersionSource rows;

    /** The first key that is in no part yet. */
    private @Nullable Key upcoming;

    private @Nullable Packing packing;

    private static final class Packing {
        final ParcelPost.Delivery delivery;
        final RangeDescriptor range;
        final Waybill waybill;
        final ParcelWriter writer;
        final long startNanos;
        int sentBytes;
        long versions;
        long logicalBytes;

        Packing(ParcelPost.Delivery delivery, Waybill waybill, ParcelWriter writer, long startNanos) {
            this.delivery = delivery;
            this.range = delivery.route().range();
            this.waybill = waybill;
            this.writer = writer;
            this.startNanos = startNanos;
        }

        boolean hasRoomFor(@Nullable VersionView row) {
            return row != null && row.isBeforeEndOf(range.span()) && !writer.isFull();
        }

        /** Counts for how full a part is. */
        long weight() {
            return logicalBytes + versions * ROW_OVERHEAD_BYTES;
        }

        boolean tryAdd(VersionView row, long weightMax) {
            if (weight() >= weightMax || !hasRoomFor(row)) {
                return false;
            }
            writer.add(row);
            if (++versions % ROWS_PER_COURTESY == 0) {
                Courtesy.giveWay();
            }
            logicalBytes += row.logicalBytes();
            return true;
        }
    }

    /** The parcel is null unless this is its last part. */
    private record Part(
            ByteBuffer bytes, long logicalBytes, @Nullable Parcel parcel) {}

    ParcelFeed(Courier courier, Blocking blocking, Function<Span, VersionSource> liveKeys, Span span) {
        this.courier = courier;
        this.blocking = blocking;
        this.liveKeys = liveKeys;
        this.rest = span;
    }

    @Override
    public CompletableFuture<Step> next(int bytes) {
        if (rows == null) {
            return blocking.run(this::open).thenApply(_ -> advance(0, Totals.NONE));
        }
        Packing open = packing != null ? packing : begin(requireNonNull(upcoming));
        packing = open;
        boolean overdue = blocking.loop().nanoTime() - open.startNanos >= PARCEL_NANOS_MAX;
        return blocking.call(() -> pack(open, bytes, overdue)).thenCompose(part -> send(open, part));
    }

    private Packing begin(Key first) {
        ParcelPost.Delivery delivery = courier.deliveryFor(first);
        Waybill waybill = courier.newWaybill(first, delivery.route().range());
        return new Packing(
                delivery,
                waybill,
                courier.post().newWriter(waybill),
                blocking.loop().nanoTime());
    }

    /** Runs on a worker. */
    private Part pack(Packing open, int bytes, boolean overdue) {
        VersionSource source = requireNonNull(rows);
        long before = open.logicalBytes;
        long weightMax = open.weight() + bytes;
        source.offerTo(row -> open.tryAdd(row, weightMax));
        Parcel parcel = overdue || !open.hasRoomFor(source.peek()) ? open.writer.finish() : null;
        lookAhead(source);
        return new Part(open.writer.takePart(), open.logicalBytes - before, parcel);
    }

    private void open() {
        rows = liveKeys.apply(rest);
        lookAhead(rows);
    }

    private void lookAhead(VersionSource source) {
        VersionView next = source.peek();
        upcoming = next == null ? null : next.key();
    }

    private CompletableFuture<Step> send(Packing open, Part part) {
        Parcel parcel = part.parcel();
        StoreParcel call = new StoreParcel(open.waybill, open.sentBytes, parcel != null, part.bytes());
        open.sentBytes += part.bytes().remaining();
        CompletableFuture<?> stored = courier.store(open.delivery.holders(), call);
        if (parcel == null) {
            return stored.thenApply(_ -> new Step(part.logicalBytes(), Totals.NONE, rest.start()));
        }
        return stored.thenCompose(_ -> courier.ingest(open.waybill, parcel, open.delivery.absent()))
                .thenApply(_ -> advance(part.logicalBytes(), new Totals(open.versions, open.logicalBytes, 0, 0)));
    }

    private Step advance(long movedBytes, Totals committed) {
        packing = null;
        if (upcoming == null) {
            return new Step(movedBytes, committed, null);
        }
        rest = rest.withStart(upcoming);
        return new Step(movedBytes, committed, rest.start());
    }
}
