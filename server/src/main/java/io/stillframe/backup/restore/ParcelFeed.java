package io.stillframe.backup.restore;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.restore.ParcelCalls.StoreParcel;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.range.ParcelPost.Waybill;
import io.stillframe.storage.Parcel;
import io.stillframe.storage.ParcelWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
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

    private final Courier courier;
    private final Blocking blocking;
    private final Function<Span, Iterator<Version>> liveKeys;

    /** What has not been committed. */
    private Span rest;

    private @Nullable Iterator<Version> rows;

    /** The first row that has been read but is in no parcel. */
    private @Nullable Version upcoming;

    private @Nullable Packing packing;

    private static final class Packing {
        final RangeDescriptor range;
        final Waybill waybill;
        final ParcelWriter writer;
        final long startNanos;
        int sentBytes;
        long versions;
        long logicalBytes;

        Packing(RangeDescriptor range, Waybill waybill, ParcelWriter writer, long startNanos) {
            this.range = range;
            this.waybill = waybill;
            this.writer = writer;
            this.startNanos = startNanos;
        }
    }

    /** The parcel is null unless this is its last part. */
    private record Part(
            ByteBuffer bytes, long logicalBytes, @Nullable Parcel parcel) {}

    ParcelFeed(Courier courier, Blocking blocking, Function<Span, Iterator<Version>> liveKeys, Span span) {
        this.courier = courier;
        this.blocking = blocking;
        this.liveKeys = liveKeys;
        this.rest = span;
    }

    @Override
    public CompletableFuture<Step> next(int bytes) {
        if (rows == null) {
            return blocking.run(this::readNext).thenApply(_ -> advance(0, Totals.NONE));
        }
        Packing open =
                packing != null ? packing : begin(requireNonNull(upcoming).key());
        packing = open;
        boolean overdue = blocking.loop().nanoTime() - open.startNanos >= PARCEL_NANOS_MAX;
        return blocking.call(() -> pack(open, bytes, overdue)).thenCompose(part -> send(open, part));
    }

    private Packing begin(Key first) {
        RangeDescriptor range = courier.route(first).range();
        Waybill waybill = courier.newWaybill(first, range);
        return new Packing(
                range,
                waybill,
                courier.post().newWriter(waybill),
                blocking.loop().nanoTime());
    }

    /** Runs on a worker. */
    private Part pack(Packing open, int bytes, boolean overdue) {
        long before = open.logicalBytes;
        for (long packed = 0; packed < bytes && takesMore(open); readNext()) {
            Version row = requireNonNull(upcoming);
            Validation.checkKey(row.key());
            Validation.checkValue(row.value());
            open.writer.add(row);
            open.versions++;
            open.logicalBytes += row.logicalBytes();
            packed += row.logicalBytes() + ROW_OVERHEAD_BYTES;
        }
        Parcel parcel = overdue || !takesMore(open) ? open.writer.finish() : null;
        return new Part(open.writer.takePart(), open.logicalBytes - before, parcel);
    }

    private boolean takesMore(Packing open) {
        return upcoming != null && open.range.span().endsAfter(upcoming.key()) && !open.writer.isFull();
    }

    private void readNext() {
        if (rows == null) {
            rows = liveKeys.apply(rest);
        }
        upcoming = rows.hasNext() ? rows.next() : null;
    }

    private CompletableFuture<Step> send(Packing open, Part part) {
        Parcel parcel = part.parcel();
        StoreParcel call = new StoreParcel(open.waybill, open.sentBytes, parcel != null, part.bytes());
        open.sentBytes += part.bytes().remaining();
        CompletableFuture<?> stored = courier.store(open.range, call);
        if (parcel == null) {
            return stored.thenApply(_ -> new Step(part.logicalBytes(), Totals.NONE, rest.start()));
        }
        return stored.thenCompose(_ -> courier.ingest(open.waybill, parcel))
                .thenApply(_ -> advance(part.logicalBytes(), new Totals(open.versions, open.logicalBytes, 0, 0)));
    }

    private Step advance(long movedBytes, Totals committed) {
        packing = null;
        if (upcoming == null) {
            return new Step(movedBytes, committed, null);
        }
        rest = rest.withStart(upcoming.key());
        return new Step(movedBytes, committed, rest.start());
    }
}
