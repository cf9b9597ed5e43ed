package io.stillframe.backup.jobs.load;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.KnownSaved;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a restore writes to. A timestamp does not say whose history it belongs to: a former cluster may go on
 * backing up while its successor serves, and its backups of those moments lack the successor's writes.
 *
 * @param origin its last complete restore of all keys, if any
 * @param formerClusters those that it has taken keys over from
 * @param sightings what it has written to collections, or restored from them
 */
record RestoringCluster(
        String id, Ledger.@Nullable Source origin, Set<String> formerClusters, List<KnownSaved> sightings) {

    static RestoringCluster of(Term term, JobStore store, Ledger ledger, SavedSchedules schedules) {
        List<KnownSaved> sightings = new ArrayList<>(schedules.sightings());
        store.all()
                .forEach(job -> KnownSaved.of(job, term.cluster().clusterId()).ifPresent(sightings::add));
        Ledger.Source origin = ledger.source();
        if (origin != null && origin.collection() != null) {
            Location restored = origin.collection();
            sightings.add(new KnownSaved(restored.uri(), origin.restoredFrom(), origin.asOf(), restored.id()));
        }
        return new RestoringCluster(term.cluster().clusterId(), ledger.source(), ledger.formerClusters(), sightings);
    }

    /** The latest time of the chain's cluster that it has seen at the location, or wherever else that collection has been. */
    long savedThrough(Chain chain, Location location, @Nullable String collectionId) {
        String source = chain.backups().getFirst().clusterId();
        Set<String> uris = new HashSet<>(Set.of(location.uri()));
        sightings.stream()
                .filter(seen -> collectionId != null && collectionId.equals(seen.collectionId()))
                .forEach(seen -> uris.add(seen.uri()));
        return sightings.stream()
                .filter(seen -> seen.cluster().equals(source))
                // A schedule's sighting has no id, but its jobs' have.
                .filter(seen -> seen.collectionId() == null
                        ? uris.contains(seen.uri())
                        : seen.collectionId().equals(collectionId) || seen.uri().equals(location.uri()))
                .mapToLong(KnownSaved::asOf)
                .max()
                .orElse(0);
    }
    /** Refuses another cluster's state where this one's may be meant, unless the operator has named that cluster. */
    void requireMeant(Chain chain, Order order, Archive archive) {
        String source = chain.backups().getFirst().clusterId();
        if (order.collection().cluster() == null
                && !source.equals(id)
                && mayMeanOwn(source, chain.asOf(), order, archive)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the backups of " + Timestamps.format(chain.asOf()) + " are those of another cluster, " + source
                            + ", and have none of the writes to this one, " + id + ". To take that cluster's state, add"
                            + " --cluster " + source
                            + ". `backup list` shows which moments of this one can be restored");
        }
    }

    private boolean mayMeanOwn(String source, long asOf, Order order, Archive archive) {
        if (order.mode().compares() || (order.renaming() != null && formerClusters.contains(source))) {
            return true;
        }
        if (origin != null && origin.restoredFrom().equals(source) && !order.restoresAllKeys()) {
            return asOf > origin.asOf();
        }
        return archive.contents().newestAsOf(id) > 0;
    }
}
