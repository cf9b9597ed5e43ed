package io.stillframe.gateway;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import org.jspecify.annotations.Nullable;

/** The gateway's own node, for reads that need no message. Any thread may call it. */
public interface LocalReads {
    /** The key's newest version, or null unless this node holds its lease and has it in memory. */
    @Nullable
    Version latestAtHand(Key key);
}
