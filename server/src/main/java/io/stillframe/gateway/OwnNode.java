package io.stillframe.gateway;

import io.stillframe.gateway.cuts.Cuts;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import org.jspecify.annotations.Nullable;

/** The gateway's own node, for answers that need no message. Any thread may call it. */
public interface OwnNode {
    /** The key's newest version, or null unless this node has it in memory, and need ask no follower. */
    @Nullable
    Version latestAtHand(Key key);

    Cuts cuts();

    /** See {@link Backend#timeMayLag}. */
    boolean timeMayLag();

    WatchedWrites watchedWrites();
}
