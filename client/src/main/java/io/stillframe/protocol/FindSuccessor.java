package io.stillframe.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks any node why its cluster is paused or closed, and where its keys have gone. The ranges' refusals decide; this only explains them. */
public record FindSuccessor() implements Call<FindSuccessor.Reply> {
    /**
     * As the node last heard it.
     *
     * @param closedBecause null while the cluster is open, or only paused
     * @param successor the cluster that has every acknowledged write, or that will have once a pause ends
     * @param role the cluster's, as {@code status} names it. Null while it serves, and until the upgrade to 0.8.1 is final
     * @param undeclaredSince if not 0, when it opened with another history than its earlier clients know, and without being declared a successor
     */
    public record Reply(
            @Nullable String closedBecause,
            @Nullable Successor successor,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String role,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long undeclaredSince) {
        public static final Reply OPEN = new Reply(null, null);

        public Reply(@Nullable String closedBecause, @Nullable Successor successor) {
            this(closedBecause, successor, null, 0);
        }

        /** What a caller that stays is told, with the addresses that it can use. */
        public String explanation(Function<Successor, List<String>> addresses) {
            String closed = FailureKind.CLUSTER_CLOSED.failure().message();
            return closedBecause == null
                    ? closed
                    : closed + ": " + closedBecause
                            + (successor == null ? "" : ". Connect to " + String.join(",", addresses.apply(successor)));
        }
    }

    /** Some of a cluster's nodes, by their native and their Redis ports. */
    public record Successor(String clusterId, List<String> addresses, List<String> redisAddresses) {}
}
