package io.stillframe.backup.api;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.Origin;
import org.jspecify.annotations.Nullable;

/** What an operator asks before and after a restore. Every call is safe to retry. */
public final class RecoveryCalls {
    private RecoveryCalls() {}

    /** Asks for the unsettled periods that a collection has recorded, as far as they bear on a restore to this time. */
    public record ListSavedUnsettled(
            String uri, @Nullable String keyFile, @Nullable String cluster, long asOf)
            implements Call<Admin.Unsettled> {}

    /** Says that this cluster takes the place of the one that it was restored from, and is no drill. */
    public record DeclareSuccessor(boolean undo) implements Directive<Origin> {
        @Override
        public String subject() {
            return "succession";
        }
    }
}
