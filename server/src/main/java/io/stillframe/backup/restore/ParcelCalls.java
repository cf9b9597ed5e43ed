package io.stillframe.backup.restore;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.range.ParcelPost;
import io.stillframe.range.ParcelPost.Waybill;
import io.stillframe.runtime.Futures;
import io.stillframe.storage.run.Parcel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** {@link ParcelPost} between nodes. A node of a release without parcels refuses these, so it is never sent one. */
final class ParcelCalls {
    private ParcelCalls() {}

    record StoreParcel(
            Waybill waybill,
            int offset,
            boolean last,
            @JsonIgnore ByteBuffer cargo) implements Call.WithCargo<Call.Ok> {
        @Override
        public StoreParcel withCargo(ByteBuffer arrived) {
            return new StoreParcel(waybill, offset, last, arrived);
        }
    }

    /** Version 0.6.0 leaves no voter out. */
    record IngestParcel(
            Waybill waybill, Parcel parcel, @Nullable List<Integer> absent) implements Call<Call.Ok> {}

    static void serve(Cluster cluster, ParcelPost post, BooleanSupplier diskIsFull) {
        cluster.handle(
                StoreParcel.class,
                Role.NODE,
                call -> diskIsFull.getAsBoolean()
                        ? Futures.failed(ErrorCode.UNAVAILABLE, "the disk of node " + cluster.nodeId() + " is full")
                        : ok(cluster, post.receive(call.waybill(), call.offset(), call.cargo(), call.last())));
        cluster.handle(
                IngestParcel.class,
                Role.NODE,
                call -> ok(
                        cluster,
                        post.ingest(
                                call.waybill(), call.parcel(), Objects.requireNonNullElse(call.absent(), List.of()))));
    }

    private static CompletableFuture<Call.Ok> ok(Cluster cluster, CompletableFuture<Void> done) {
        return Futures.on(cluster.loop(), done).thenApply(_ -> new Call.Ok());
    }
}
