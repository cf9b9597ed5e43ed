package io.stillframe.backup.restore;

import io.stillframe.backup.restore.ParcelCalls.IngestParcel;
import io.stillframe.backup.restore.ParcelCalls.StoreParcel;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.ParcelPost;
import io.stillframe.range.ParcelPost.Waybill;
import io.stillframe.runtime.Futures;
import io.stillframe.storage.run.Parcel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Takes one restore's parcels from this node to their ranges. Silence or a lasting refusal fails the step. */
record ParcelCourier(Cluster cluster, ParcelPost post, RandomGenerator random, long job) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LEADER_SEARCH = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(10);

    /** Where a parcel for this key would go. Fails if the range could not take one. */
    ParcelPost.Delivery deliveryFor(Key key) {
        ParcelPost.Delivery delivery = post.deliveryFor(job, key);
        if (delivery == null) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "a member of the range is missing or being built");
        }
        return delivery;
    }

    Waybill newWaybill(Key key, RangeDescriptor range) {
        return new Waybill(Parcel.newId(random), job, key, range.generation());
    }

    /** Waits for a member that has too many parts to write. Going through the log instead would give it far more work. */
    CompletableFuture<?> store(List<Integer> holders, StoreParcel part) {
        return Futures.all(holders.stream()
                .map(member -> Futures.retry(
                        cluster.loop(),
                        TIMEOUT,
                        PAUSE,
                        failure -> Futures.codeOf(failure) == ErrorCode.OVERLOADED,
                        () -> cluster.call(member, part, TIMEOUT)))
                .toList());
    }

    /** Follows the lease if it moves. */
    CompletableFuture<Call.Ok> ingest(Waybill waybill, Parcel parcel, List<Integer> absent) {
        return Futures.retry(
                cluster.loop(), LEADER_SEARCH, PAUSE, failure -> Futures.codeOf(failure) == ErrorCode.NOT_HERE, () -> {
                    int leader = deliveryFor(waybill.key()).route().leader();
                    return leader == RangeDescriptor.NO_NODE
                            ? Futures.failed(ErrorCode.NOT_HERE, "the range has no leader")
                            : cluster.call(leader, new IngestParcel(waybill, parcel, absent), TIMEOUT);
                });
    }
}
