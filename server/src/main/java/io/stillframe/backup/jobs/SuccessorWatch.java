package io.stillframe.backup.jobs;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.format.SuccessorClaims;
import io.stillframe.archive.format.SuccessorClaims.Numbered;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.jobs.ledger.ClusterFence;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.KnownSaved;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Strays;
import io.stillframe.environment.Feature;
import io.stillframe.meta.MetaTable;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes this cluster once another has been declared its successor. It looks for claims in the collections that have its backups.
 *
 * <p>Only a claim from after it last became the source counts, and no two clocks are compared to tell that. Either the claim's
 * fork is later in this cluster's own time, or the claim was not there when this cluster first looked. See journal/own-stop.md.
 */
final class SuccessorWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SuccessorWatch.class);
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration PERIOD = Duration.ofSeconds(10);
    private static final int COLLECTIONS_MAX = 32;

    /** The claims up to this number in that collection stop nothing, for as long as the cluster has been the source since then. */
    record Dismissed(long sourceSince, String collectionId, int number) {}

    private record Found(Numbered newest, @Nullable String collectionId) {}

    private static final class Watched {
        private final OpenCollection collection;
        private boolean looking;

        Watched(OpenCollection collection) {
            this.collection = collection;
        }
    }

    private final Term term;
    private final JobStore store;
    private final Ledger ledger;
    private final SavedSchedules schedules;
    private final MetaTable<Dismissed> dismissed;
    private final Map<String, Watched> watched = new TreeMap<>();
    private long lookedSince = -1;
    private long lookedAtNanos;

    SuccessorWatch(Term term, JobStore store, Ledger ledger, SavedSchedules schedules) {
        this.term = term;
        this.store = store;
        this.ledger = ledger;
        this.schedules = schedules;
        dismissed = term.leader().table("dismissed-claims.1", Dismissed.class);
    }

    void start() {
        term.repeatWithTime(TICK, this::tick);
        term.leader().ended().thenRun(() -> watched.values().forEach(each -> each.collection.close()));
    }

    private void tick() {
        long nowNanos = term.cluster().loop().nanoTime();
        if (!mayClose() || (lookedSince == sourceSince() && nowNanos - lookedAtNanos < PERIOD.toNanos())) {
            return;
        }
        lookedSince = sourceSince();
        lookedAtNanos = nowNanos;
        List<String> uris = collections();
        for (String uri : List.copyOf(watched.keySet())) {
            if (!uris.contains(uri)) {
                requireNonNull(watched.remove(uri)).collection.close();
            }
        }
        List.copyOf(dismissed.rows().keySet()).stream()
                .filter(uri -> !uris.contains(uri))
                .forEach(this::forget);
        uris.forEach(this::look);
    }

    /** Those with the newest backups first. A successor may have been restored from a copy. */
    private List<String> collections() {
        String own = term.cluster().clusterId();
        Stream<String> written = Stream.concat(
                        schedules.sightings().stream(),
                        store.all().stream().flatMap(job -> KnownSaved.of(job, own).stream()))
                .filter(seen -> seen.cluster().equals(own))
                .sorted(Comparator.comparingLong(KnownSaved::asOf).reversed())
                .map(KnownSaved::uri);
        return Stream.concat(schedules.copies().stream(), written)
                .distinct()
                .limit(COLLECTIONS_MAX)
                .toList();
    }

    private void look(String uri) {
        Watched place = watched.computeIfAbsent(
                uri,
                _ -> new Watched(new OpenCollection(
                        term.archives(), new Location(uri, null, null, null, false, Pace.USUAL, false))));
        if (place.looking) {
            return;
        }
        place.looking = true;
        long since = sourceSince();
        Dismissed row = dismissed.get(uri);
        Dismissed known = row != null && row.sourceSince() == since ? row : null;
        String own = term.cluster().clusterId();
        place.collection
                .call(archive -> {
                    Numbered newest = archive.successorClaims(own).newestAfter(known == null ? 0 : known.number());
                    boolean isNews = known == null || newest.number() > known.number();
                    return new Found(newest, isNews ? Strays.idOf(archive) : null);
                })
                .thenAccept(found -> {
                    if (mayClose() && since == sourceSince()) {
                        heed(uri, found, known);
                    }
                })
                .whenComplete((_, failure) -> {
                    place.looking = false;
                    if (failure != null) {
                        LOG.debug("No claim could be read in {}: {}", uri, Futures.messageOf(failure));
                    }
                });
    }

    /** A share that is not mounted has no claims, so a first look counts only in the collection that it saw. */
    private void heed(String uri, Found found, @Nullable Dismissed known) {
        SuccessorClaims.Claim claim = found.newest().claim();
        String id = found.collectionId();
        boolean isNew = known != null && known.collectionId().equals(id);
        if (claim.successor() != null && claim.forkedAt() != null && (isNew || claim.forkedAt() >= sourceSince())) {
            String why = "cluster " + claim.successor() + " has been declared its successor in " + uri;
            LOG.warn("This cluster stops serving keys: {}", why);
            ledger.clusterFence().close(claim.successor(), why);
        } else if (id != null && (known == null || isNew)) {
            term.leader()
                    .changes()
                    .put(
                            dismissed,
                            uri,
                            new Dismissed(sourceSince(), id, found.newest().number()))
                    .commit();
        } else if (id != null) {
            forget(uri);
        }
    }

    private void forget(String uri) {
        term.leader().changes().delete(dismissed, uri).commit();
    }

    /** A switchover that has paused the cluster decides for itself. */
    private boolean mayClose() {
        ClusterFence fence = ledger.clusterFence();
        return term.cluster().has(Feature.SWITCHOVER)
                && !fence.isClosed()
                && !fence.isPaused()
                && !store.isRestoringAllKeys();
    }

    private long sourceSince() {
        return Math.max(ledger.forks().bornAt(), ledger.clusterFence().reopenedAt());
    }
}
