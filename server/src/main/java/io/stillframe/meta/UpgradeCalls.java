package io.stillframe.meta;

import io.stillframe.environment.Release;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operator's calls for an upgrade. Only upgraded nodes know them. The reply is what users see as JSON. */
public final class UpgradeCalls {
    private static final String SUBJECT = "upgrade";

    private UpgradeCalls() {}

    public record ShowUpgrade() implements Call<UpgradeStatus> {}

    /** Refused unless every node runs this release. If one fails meanwhile, the reply is neither finalized nor can go back. */
    public record FinalizeUpgrade() implements Directive<UpgradeStatus> {
        @Override
        public String subject() {
            return SUBJECT;
        }

        @Override
        public boolean toleratesCopies() {
            return true;
        }
    }

    /** The metadata leader asks its jobs whether the cluster would close for a successor, once it could. */
    public record FindClaim() implements Call<Claim> {}

    public record Claim(@Nullable String obstacle) {}

    /** The node that is called saves it, since the metadata leader may still run the previous release. */
    public record HoldUpgrade() implements Directive<UpgradeStatus> {
        @Override
        public String subject() {
            return SUBJECT;
        }

        @Override
        public int decider() {
            return RECEIVER;
        }
    }

    /**
     * It tells no time for finalizing by itself while the upgrade is held, or waits for a node.
     *
     * @param backTo the oldest version that a single node can go back to. Null in the answer of 0.8.0, and if there is none
     */
    public record UpgradeStatus(
            boolean finalized,
            boolean canGoBack,
            @Nullable String backTo,
            boolean held,
            @Nullable Long finalizesInSeconds,
            List<NodeRelease> nodes) {
        public UpgradeStatus {
            backTo = canGoBack ? backTo : null;
        }

        /** A cluster that has skipped 0.7.1 refuses its nodes until every member has run a later release. */
        public static @Nullable String wayBackAt(int step) {
            return step < Release.V0_7_1 ? null : Release.versionOf(Release.oldestAt(step));
        }
    }

    /** A node that is down has no version. */
    public record NodeRelease(int id, String addr, @Nullable String version) {
        public static List<NodeRelease> of(List<NodeStatus> nodes) {
            return nodes.stream()
                    .filter(node -> node.state().mayReturn())
                    .map(node -> new NodeRelease(node.id(), node.addr(), node.version()))
                    .toList();
        }
    }
}
