package io.stillframe.rpc;

import org.jspecify.annotations.Nullable;

/** A caller's say in which cluster's nodes it talks to. It is asked on the caller's loop, before anything is sent. */
public interface ClusterCheck {
    ClusterCheck ANY = (address, clusterId) -> null;

    /** Why the caller will not use the node, or null if it will. The id may be {@link Self#NO_CLUSTER}. */
    @Nullable
    String objectionTo(String address, String clusterId);

    /** See {@link Hello#opening}. */
    default long opening() {
        return 0;
    }

    /** The caller has accepted a node that gave this {@link Hello#opening}. */
    default void onMet(long opening) {}
}
