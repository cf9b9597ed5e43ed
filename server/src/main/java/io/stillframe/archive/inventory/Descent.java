package io.stillframe.archive.inventory;

import io.stillframe.archive.format.Configuration;
import io.stillframe.history.Birth;
import io.stillframe.history.Branch;
import io.stillframe.history.Branches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How a cluster's history comes from those of a collection's other clusters, by the ledgers in their newest backups. */
public final class Descent {
    private final View view;
    private final String clusterId;
    private final @Nullable Configuration configuration;

    /** Newest first. */
    private final List<Branch> ancestry;

    public Descent(View view, String clusterId) {
        this(view, clusterId, view.newestConfigurationOf(clusterId));
    }

    /** By this configuration of the cluster's, in place of the newest in the view. */
    public Descent(View view, String clusterId, @Nullable Configuration configuration) {
        this.view = view;
        this.clusterId = clusterId;
        this.configuration = configuration;
        ancestry = ledger(clusterId, configuration).ancestry();
    }

    /** Those that this history has passed through, newest first. The first is the cluster's present one. */
    public List<Tenure> tenures() {
        List<Tenure> tenures = new ArrayList<>();
        Map<String, Long> nextBirths = new HashMap<>();
        long leftAt = Tenure.NEVER;
        for (Branch branch : ancestry) {
            boolean isOldest = branch.equals(ancestry.getLast());
            if (isOldest || branch.cause() == Branch.Cause.RESTORE) {
                long from = isOldest ? 0 : branch.openedAt();
                tenures.add(new Tenure(
                        branch.cluster(), from, leftAt, nextBirths.getOrDefault(branch.cluster(), Tenure.NEVER)));
                nextBirths.put(branch.cluster(), from);
                leftAt = branch.forkedAt();
            }
        }
        return tenures;
    }

    /**
     * Whether it comes from the very branch that the other cluster last saved. An earlier one would not do: after a
     * failover there and back, the other's newest backups may be later than all of this one's.
     */
    public boolean follows(String other) {
        if (other.equals(clusterId)) {
            return true;
        }
        String last = ledger(other, view.newestConfigurationOf(other)).current().id();
        return ancestry.stream().anyMatch(branch -> branch.id().equals(last));
    }

    /** Where this history leaves the branch that the other cluster was on at that time. Empty if it does not come from that. */
    public Optional<Handover> handoverFrom(String other, long time) {
        for (int index = 0; index < ancestry.size(); index++) {
            Branch branch = ancestry.get(index);
            if (branch.cluster().equals(other) && branch.openedAt() <= time) {
                Branch child = index == 0 ? null : ancestry.get(index - 1);
                return Optional.ofNullable(child)
                        .filter(next -> next.cause() == Branch.Cause.RESTORE)
                        .map(next -> new Handover(
                                next.cluster(), new Birth(other, next.forkedAt(), next.openedAt()), configuration));
            }
        }
        return Optional.empty();
    }

    private static Branches ledger(String clusterId, @Nullable Configuration saved) {
        return new Branches(clusterId, saved == null ? List.of() : saved.branches());
    }
}
