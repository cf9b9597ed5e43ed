package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonInclude;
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

    /** Lets a cluster that has closed for a successor serve again. */
    public record Reopen() implements Directive<Reopened> {
        @Override
        public String subject() {
            return "succession";
        }
    }

    /** The successor that it was closed for is null if it was open already. */
    public record Reopened(String clusterId, @Nullable String closedFor) {}

    /** Says that this cluster takes the place of the one that it was restored from, and is no drill. With {@code takeOver}, also if another has been declared. */
    public record DeclareSuccessor(
            boolean undo,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean takeOver,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean force)
            implements Directive<Origin> {
        public DeclareSuccessor(boolean undo, boolean takeOver) {
            this(undo, takeOver, false);
        }

        public DeclareSuccessor(boolean undo) {
            this(undo, false);
        }

        @Override
        public String subject() {
            return "succession";
        }
    }
}
