package io.stillframe.backup.jobs.state;

import static java.util.Objects.requireNonNull;

import io.stillframe.history.Branch;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Where a successor's history left this cluster's. Its keys at {@code bornAt} are this cluster's at {@code forkedAt}.
 *
 * @param forkedAt in this cluster's time
 * @param bornAt in the successor's
 */
public record Fork(String successor, long forkedAt, long bornAt) {

    /** Follows a cluster's ledger back, from birth to birth, until that leads to the former one. */
    public static Optional<Fork> between(String former, String later, List<Branch> ledger) {
        String cluster = later;
        long time = Long.MAX_VALUE;
        for (int steps = 0; steps < ledger.size(); steps++) {
            Branch birth = lastBirth(cluster, time, ledger).orElse(null);
            if (birth == null) {
                break;
            }
            String parent = Branch.clusterOf(requireNonNull(birth.parent()));
            if (parent.equals(former)) {
                return Optional.of(new Fork(cluster, birth.forkedAt(), birth.openedAt()));
            }
            cluster = parent;
            time = birth.forkedAt();
        }
        return Optional.empty();
    }

    private static Optional<Branch> lastBirth(String cluster, long by, List<Branch> ledger) {
        return ledger.stream()
                .filter(branch -> branch.cluster().equals(cluster) && branch.cause() == Branch.Cause.RESTORE)
                .filter(branch -> branch.openedAt() <= by)
                .max(Comparator.comparingLong(Branch::openedAt));
    }
}
