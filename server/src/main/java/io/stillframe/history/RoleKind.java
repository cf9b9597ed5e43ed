package io.stillframe.history;

import io.stillframe.protocol.FindSuccessor;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's role without its details, as every node knows it. The metadata leader's {@code ClusterRole} decides. */
public enum RoleKind {
    SERVING,
    PAUSED,
    GATED,
    RESTORING,
    STANDBY,
    REJOINING,
    CLOSED,
    ERASED;

    /** Until the upgrade to 0.8.1 is final, a notice tells only of a pause or a closing. */
    public static RoleKind of(FindSuccessor.@Nullable Reply notice) {
        if (notice == null) {
            return SERVING;
        }
        RoleKind unnamed = notice.closedBecause() != null ? CLOSED : notice.undeclaredSince() == 0 ? PAUSED : SERVING;
        return Stream.of(values())
                .filter(kind -> kind.toString().equals(notice.role()))
                .findFirst()
                .orElse(unnamed);
    }

    /** Whether clients should come here. They wait a pause out. */
    public boolean takesClients() {
        return this == SERVING || this == PAUSED;
    }

    /** Whether another cluster serves in its place, so that it shows clients no time at all. */
    public boolean isShut() {
        return switch (this) {
            case SERVING, PAUSED, GATED, RESTORING -> false;
            case STANDBY, REJOINING, CLOSED, ERASED -> true;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
