package io.stillframe.node;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.KeySource;
import io.stillframe.environment.Environment;
import io.stillframe.environment.Release;
import java.util.List;
import java.util.function.Function;

/**
 * What a {@link Node} is made of, in production and in the simulator alike.
 *
 * @param address the {@code host:port} by which others reach it
 * @param singleNode an operator's word that the cluster has only this node, which then lets no other join
 * @param lostNodes the ids of nodes that an operator says are gone for good
 * @param destinations opens a backup collection's URI
 * @param release the {@link Release} that it reports. Tests give the previous one, to hold an upgrade open
 */
public record NodeConfig(
        Environment environment,
        NodeDisk disk,
        String listen,
        String address,
        List<String> join,
        String zone,
        List<Integer> lostNodes,
        Function<String, Destination> destinations,
        Listener listener,
        boolean singleNode,
        int release,
        KeySource keys) {

    public NodeConfig(
            Environment environment,
            NodeDisk disk,
            String listen,
            String address,
            List<String> join,
            String zone,
            List<Integer> lostNodes,
            Function<String, Destination> destinations,
            Listener listener,
            boolean singleNode,
            int release) {
        this(
                environment,
                disk,
                listen,
                address,
                join,
                zone,
                lostNodes,
                destinations,
                listener,
                singleNode,
                release,
                KeySource.FILES);
    }

    public NodeConfig(
            Environment environment,
            NodeDisk disk,
            String listen,
            String address,
            List<String> join,
            String zone,
            List<Integer> lostNodes,
            Function<String, Destination> destinations,
            Listener listener) {
        this(environment, disk, listen, address, join, zone, lostNodes, destinations, listener, false, Release.CURRENT);
    }

    /** Hears why the node cannot go on, on one of its threads. Its owner must then stop it. */
    public interface Listener {
        /** The disk is older than peers remember, or damaged. Set its data aside, and start a new node. */
        void onUnusableDisk(String evidence);

        /** An operator has removed the node, so no restart will help. */
        void onRemoved();

        /** The node could not start. */
        void onCannotRun(String reason);
    }
}
