package io.stillframe.backup.switchover;

import io.stillframe.protocol.Call;

/** Has a standby's node prepare its code for serving, and go on with that for a few seconds more. */
public record WarmUpNode() implements Call<WarmUpNode.State> {
    /** It is done once it is warm, or has given up. */
    public record State(boolean done) {}
}
