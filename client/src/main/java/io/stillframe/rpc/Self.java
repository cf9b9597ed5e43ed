package io.stillframe.rpc;

import io.stillframe.protocol.RangeDescriptor;

/** Who this end of a connection is. The answers change when a node joins a cluster. Any thread may ask. */
public interface Self {
    String NO_CLUSTER = "";

    /** An application's client. Only its connections count towards a node's limit on clients. */
    Self CLIENT = new Outsider();

    /** The command line, when it inspects or steers a cluster. */
    Self OPERATOR = new Outsider();

    /** Belongs to no cluster and has no clock that matters. */
    final class Outsider implements Self {
        private Outsider() {}

        @Override
        public String clusterId() {
            return NO_CLUSTER;
        }

        @Override
        public int nodeId() {
            return RangeDescriptor.NO_NODE;
        }

        @Override
        public long now() {
            return 0;
        }
    }

    String clusterId();

    int nodeId();

    /** Cluster time on this node. */
    long now();

    /** The formats of the nodes that this one deals with. */
    default Hello.Support formats() {
        return Hello.FORMAT;
    }

    /** Takes note of another node's time, before the answer that brought it is passed on. */
    default void onTimeHeard(long time) {}

    /** By how much that time has been set back, in all. */
    default long lostNanos() {
        return 0;
    }
}
