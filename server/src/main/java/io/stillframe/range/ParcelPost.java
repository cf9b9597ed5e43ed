package io.stillframe.range;

import io.stillframe.environment.CargoBuffers;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.ParcelWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How a restore's rows reach a range beside its log. The sender builds a {@link Parcel}, has its members {@link
 * #receive} it, and then asks the leader to {@link #ingest} it. Any thread may call these methods, and none blocks.
 * Refusals are UNAVAILABLE, or NOT_HERE if another node leads.
 */
public interface ParcelPost {
    /**
     * What a parcel is for.
     *
     * @param key any key of the range that is behind the job's fence
     * @param generation of the range whose members get the parcel
     */
    record Waybill(long parcelId, long job, Key key, long generation) {}

    /** A range, and the voters that are to get a parcel for it. */
    record Delivery(Route route, List<Integer> holders) {
        public List<Integer> absent() {
            return route.range().voters().stream()
                    .filter(voter -> !holders.contains(voter))
                    .toList();
        }
    }

    /** Null unless this node has a replica of the key's range, and the range can take the job's parcels now. */
    @Nullable
    Delivery deliveryFor(long job, Key key);

    ParcelWriter newWriter(Waybill waybill);

    /** For the parts. */
    CargoBuffers buffers();

    /** Stores the next part. Once the last one has been stored, the parcel is durable here. */
    CompletableFuture<Void> receive(Waybill waybill, int offset, ByteBuffer part, boolean last);

    /** Logs and applies the parcel. However often this is asked, on whichever nodes, it takes effect at most once. The absent voters, which lack it, will be copied again. */
    CompletableFuture<Void> ingest(Waybill waybill, Parcel parcel, List<Integer> absent);
}
