package io.stillframe.backup.api;

import io.stillframe.protocol.Call;
import io.stillframe.protocol.Origin;

/** What an operator asks before and after a restore. Every call is safe to retry. */
public final class RecoveryCalls {
    private RecoveryCalls() {}

    /** Says that this cluster takes the place of the one that it was restored from, and is no drill. */
    public record DeclareSuccessor(boolean undo) implements Call<Origin> {}
}
