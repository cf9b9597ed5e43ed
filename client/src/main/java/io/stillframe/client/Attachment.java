package io.stillframe.client;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * All that a client knows of one cluster: its connections, routes, session and clock. None of it means anything in
 * another cluster, so a client that follows a restore closes this and starts a new one.
 *
 * @param data the connections for requests and lookups
 * @param control the connections for the application's own control calls
 * @param formerTime timestamps up to this may be those of a cluster that the client has left
 */
record Attachment(
        ClusterPin pin,
        RpcCaller data,
        RpcCaller control,
        Dispatcher dispatcher,
        SnapshotClock clock,
        KnownBirth birth,
        long formerTime,
        List<String> addresses) {
    static Attachment open(
            ClientEnvironment environment,
            Loop loop,
            ClientOptions options,
            Self self,
            AtomicLong highestSeen,
            ClusterPin pin,
            long formerTime,
            Pause.Owner owner) {
        RpcCaller data = new RpcCaller(environment, loop, self, pin);
        RpcCaller control = data.withCheck(pin.orUnformed());
        Dispatcher dispatcher = new Dispatcher(
                loop,
                data,
                pin,
                environment.newRandom().nextLong(),
                options,
                highestSeen,
                environment.gatheredReads(),
                new EarlyDeletes(formerTime),
                owner);
        return new Attachment(
                pin,
                data,
                control,
                dispatcher,
                new SnapshotClock(dispatcher),
                new KnownBirth(dispatcher),
                formerTime,
                options.addresses());
    }

    /** Refuses a timestamp that may name a moment of a former cluster. This one held other data then, or none. */
    void checkIsOwn(long timestamp) {
        if (mayBeFormer(timestamp)) {
            throw new StillframeException(
                    ErrorCode.TOOOLD,
                    "timestamp %s is from before the client moved to the restored cluster %s; read again from the start"
                            .formatted(Timestamps.format(timestamp), pin.clusterId()));
        }
    }

    /**
     * The timestamp of an {@code UnchangedSince} may be a former cluster's, or that of a restored version. It is this
     * cluster's if the key still has exactly that version, so only then does the condition hold. No condition can test
     * a delete that way, so it has to be one that this cluster has shown.
     */
    Write withOwnConditions(Write write) {
        if (formerTime == 0) {
            return write;
        }
        write.scans().forEach(scan -> checkIsOwn(scan.timestamp()));
        List<Condition> conditions = write.conditions().stream()
                .map(condition -> condition instanceof Condition.UnchangedSince since
                                && mayBeFormer(since.timestamp())
                                && !dispatcher.earlyDeletes.includes(since.timestamp())
                        ? new Condition.HasVersion(since.key(), since.timestamp())
                        : condition)
                .toList();
        return write.withConditions(conditions);
    }

    /** The highest timestamp that this cluster or a former one can have given, to any client. Only for use on the loop. */
    long highestGiven() {
        return Math.max(Math.max(formerTime, dispatcher.highestSeen()), data.clusterTime());
    }

    /** Fails what is outstanding: with UNKNOWN if it may have been written. Any thread may call this. */
    void close(String reason) {
        dispatcher.close(reason);
        drain();
    }

    /** The same, except that writes which may still land are seen through. The future completes once none is left. */
    CompletableFuture<Void> drain() {
        CompletableFuture<Void> drained = dispatcher.drain();
        dispatcher.loop.execute(clock::close);
        dispatcher.loop.execute(dispatcher.locator::close);
        control.close();
        return drained.thenRun(data::close);
    }

    private boolean mayBeFormer(long timestamp) {
        return timestamp > 0 && timestamp <= formerTime;
    }
}
