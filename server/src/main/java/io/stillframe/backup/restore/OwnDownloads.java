package io.stillframe.backup.restore;

import io.stillframe.archive.format.VersionSource;
import io.stillframe.backup.work.Blocking;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.ParcelPost;
import io.stillframe.runtime.Futures;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.ParcelWriter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * An experiment, under {@code -Down=true}: no parcel crosses the network. The lane's node packs its own file, and then has
 * each other holder read the same span from the collection and pack the same bytes.
 */
record OwnDownloads(Cluster cluster, ParcelPost post, Map<Long, Source> sources) {
    static final boolean ON = Boolean.getBoolean("own");

    record Source(Blocking blocking, Function<Span, VersionSource> rows) {}

    record BuildParcel(ParcelPost.Waybill waybill, Parcel parcel) implements Call<Call.Ok> {}

    void serve() {
        cluster.handle(BuildParcel.class, Role.NODE, this::build);
    }

    private CompletableFuture<Call.Ok> build(BuildParcel call) {
        Source source = sources.get(call.waybill().job());
        if (source == null) {
            return Futures.failed(ErrorCode.OVERLOADED, "the node has yet to open the collection");
        }
        return source.blocking()
                .call(() -> {
                    ParcelWriter writer = post.newWriter(call.waybill());
                    source.rows().apply(call.parcel().span()).offerTo(row -> {
                        writer.add(row);
                        return true;
                    });
                    if (!writer.finish().equals(call.parcel())) {
                        throw new StillframeException(ErrorCode.UNAVAILABLE, "this node packs other bytes");
                    }
                    return writer.takePart();
                })
                .thenCompose(file -> Futures.on(cluster.loop(), post.receive(call.waybill(), 0, file, true)))
                .thenApply(_ -> new Call.Ok());
    }
}
