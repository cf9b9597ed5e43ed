package io.stillframe.meta;

import io.stillframe.range.Ranges;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.RpcServer;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What an {@link Agent} needs.
 *
 * @param self this node's id, with the address and zone that it was started with
 * @param worker a thread that may wait for the disk
 */
public record AgentConfig(
        Member self,
        Founding founding,
        Roster roster,
        Loop loop,
        Executor worker,
        RandomGenerator random,
        RpcServer server,
        RpcCaller caller,
        Ranges ranges,
        Store store,
        Host host) {

    /** The node around the agent. None of these methods blocks. */
    public interface Host {
        DiskUse diskUse();

        long writeP99Micros();

        /** An operator has removed this node from the cluster. */
        void onRemoved();
    }
}
