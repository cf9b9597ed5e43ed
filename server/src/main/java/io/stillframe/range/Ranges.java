package io.stillframe.range;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.peer.PeerFrame;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas on this node, as the layers above see them. Any thread may call these methods, and none blocks.
 * Futures and callbacks complete on threads that must not be held up, so callers move to their own loop first.
 */
public interface Ranges {
    /** Answers a client's request exactly once. Writes from one thread are ordered as they were made. */
    void serve(Request request, Consumer<Response> reply);

    /** The key's newest version, as a request would get it, or null unless this node can tell at once. */
    @Nullable
    Version latestAtHand(Key key);

    /** Whether {@link #latestAtHand} may be given to a client. Otherwise followers must first confirm the lease. */
    boolean readsAlone(Key key);

    /** Takes a frame that a peer gave to its {@link Peers#send}, and gives it back decoded. */
    PeerFrame receive(byte[] frame);

    /** A time that cluster time has reached. After a start it may lag by a whole outage, so no answer may rest on it. */
    long now();

    /** Whether {@link #now} no longer lags like that. */
    boolean isClockSet();

    /** Shows the node a time that another has reached, which it goes by while it has nothing better. */
    void observe(long timestamp);

    TimelinePort timelines();

    /** What this node's own replica says about a key's range. */
    @Nullable
    Route route(Key key);

    /** The spans whose leases this node holds, and a timestamp at or after every write logged in them. Show it to no client. */
    LeaseTime leaseTime();

    /** The same for one lease, without a look at all: the key's, or else the next in key order, or else the first. */
    LeaseTime nextLease(Key key);

    /** Like {@link #leaseTime}, with "now", once no write can ever be stamped at or below that. It has no spans if the node cannot tell the time. */
    CompletableFuture<LeaseTime> presentOfLeases(Executor callersLoop);

    /** Which of this node's leases may have versions in {@code (from, to]}. It logs nothing. */
    CompletableFuture<Activity> activity(long from, long to);

    /**
     * Carries out a change at the range's leader, and completes with the routes that result. Fails with NOT_HERE on
     * any other node, and with UNAVAILABLE if the change is worth asking for again.
     */
    CompletableFuture<List<Route>> change(long rangeId, RangeChange change);

    /** Every replica on this node, the metadata group's included. Many are not all seen at the same moment. */
    CompletableFuture<List<ReplicaStatus>> replicas();

    /**
     * Gives the reader, in slices, the replicas that may have changed or had more than a little load since the last call, the watched
     * ranges' replicas, and a few others in turn. Only one caller may use this, and once at a time.
     */
    CompletableFuture<Void> listChanges(Collection<Long> watched, Consumer<ReplicaChanges> reader);

    /** Of about the last second. */
    ApplyDelays applyDelays();

    /**
     * Offers the directory's descriptor for the start key of one of this node's replicas (or the metadata group's).
     * If that proves the replica removed or merged away, it is given up. The id may also be a remnant's.
     *
     * @param unneeded the keys that are safe without this node, if any are. Only those are deleted
     */
    void retireIfObsolete(long rangeId, RangeDescriptor current, @Nullable Span unneeded);

    /** What this node keeps of replicas that it has given up, in case no other copy of those keys is left. */
    List<Route> remnants();

    /** Throws away a follower's data, which is damaged, and has it copied again from the leader. */
    void discardData(long rangeId);

    /** Ends a dispute between a range's replicas in favour of this node's. Fails with ERR if it is in none. */
    CompletableFuture<Void> trust(long rangeId);

    /**
     * While set, the node gives its leases away and takes none, as before a stop or with a full disk. The future
     * completes when it leads nothing that another node could, or after a few seconds.
     */
    CompletableFuture<Void> refuseLeases(boolean refuse);

    /** The most bytes a second that this node sends to build other nodes' replicas. */
    void setTransferRate(long bytesPerSecond);

    /** Says how much more the disk can store. A full one takes no copies, and in the end no entries. */
    void setDiskSpace(long spareBytes, boolean full);

    /** Whether a replica has long lacked the disk space to apply its next entry, at any time since the last call. */
    boolean hasLackedRoom();

    /** Says how to tell whether a node, this one included, has a full disk. Any thread may ask the predicate. */
    void watchFullDisks(IntPredicate isFull);

    /** Any thread. Whether the log or the store has been stuck for so long that this node gives its leases up. */
    boolean diskHangs();

    SealedData sealedData();

    ParcelPost parcelPost();

    KeyDemand demand();

    Integrity integrity();

    RepairPort repairs();

    /** The result of {@link #leaseTime()}. Adjacent spans are joined. */
    record LeaseTime(long timestamp, List<Span> spans) {}
}
