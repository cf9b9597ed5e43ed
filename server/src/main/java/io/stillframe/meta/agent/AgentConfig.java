package io.stillframe.meta.agent;

import io.stillframe.environment.Tuning;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.DiskUse;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Member;
import io.stillframe.meta.Roster;
import io.stillframe.meta.time.SavedTimelines;
import io.stillframe.range.Ranges;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link Agent} needs.
 *
 * @param self this node's id, with the address and zone that it was started with
 * @param worker a thread that may wait for the disk
 * @param jobsCaller runs on the jobs' loop, and is closed by the agent
 */
public record AgentConfig(
        Member self,
        int release,
        Founding founding,
        Roster roster,
        Loop loop,
        Executor worker,
        RandomGenerator random,
        Tuning tuning,
        RpcServer server,
        RpcCaller caller,
        Loop jobsLoop,
        RpcCaller jobsCaller,
        Ranges ranges,
        Store store,
        Host host) {

    /** The node around the agent. None of these methods blocks. */
    public interface Host extends SavedTimelines {
        /** Whether an operator has said that the cluster has only this node. */
        boolean isSingleNode();

        /** The clock for leases. Unlike a loop's, it goes on while the machine is suspended. Any thread may read it. */
        long steadyNanos();

        DiskUse diskUse();

        long writeP99Micros();

        /** The silent peers that some of this node's replicas have waited for too long to expect them back at once. */
        List<Integer> awaitedNodes();

        /** Whether the disk has turned out to have been old, so that the node will set its data aside. */
        boolean hasOldDisk();

        /** Whether a range that is made now could be one that this node's disk has forgotten, for all that it knows. */
        boolean doubtsNewRanges();

        /** An operator says that a silent peer's data is gone for good. */
        void onDeclaredLost(int node);

        /** An operator has removed this node from the cluster. */
        void onRemoved();

        /** The peer at that address has refused a call as that of a removed node, which may not be true. */
        void onTurnedAway(String address);

        /** Completes on the control loop, once it is on disk. */
        CompletableFuture<Void> saveView(ClusterView view);

        /** Whether an operator has told this node to hold the upgrade to this release. */
        boolean holdsUpgrade();

        /** Completes on the control loop, once that is on disk. */
        CompletableFuture<Void> holdUpgrade();

        /** The view that a restart would find, if any. */
        @Nullable
        ClusterView viewOnDisk();

        /** Completes on the control loop, when the write of a view that is under way has ended, well or not. */
        CompletableFuture<Void> afterViewWrite();
    }
}
