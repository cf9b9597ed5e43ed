package io.stillframe.backup.jobs;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.jobs.ledger.ClusterRole;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.KnownSaved;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.environment.Feature;
import io.stillframe.history.RoleKind;
import io.stillframe.meta.Lookout;
import io.stillframe.meta.Lookout.Dismissed;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.Settings;
import io.stillframe.meta.UpgradeCalls;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes this cluster once another has been declared its successor. It looks for claims in the collections that have its backups,
 * and {@link ClaimLook} judges them. A cluster that has come from 0.7.1 cannot close until its upgrade is final, and so holds that up.
 */
final class SuccessorWatch {
    static final Duration PERIOD = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(SuccessorWatch.class);
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration OPERATOR_PATIENCE = Duration.ofSeconds(3);
    private static final int COLLECTIONS_MAX = 32;

    private static final class Watched {
        private final OpenCollection collection;
        private CompletableFuture<?> looking = CompletableFuture.allOf();

        private boolean wasRead;

        /** A claim that counts, while the cluster cannot close. */
        private @Nullable ClaimLook unheeded;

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
    private List<ClaimLook> seenBeforeReopening = List.of();
    private @Nullable Lookout forNodes;
    private CompletableFuture<?> telling = CompletableFuture.allOf();
    private final long startNanos;
    private long lookedSince = -1;
    private long lookedAtNanos;

    SuccessorWatch(Term term, JobStore store, Ledger ledger, SavedSchedules schedules) {
        this.term = term;
        this.store = store;
        this.ledger = ledger;
        this.schedules = schedules;
        dismissed = term.leader().table("dismissed-claims.1", Dismissed.class);
        startNanos = term.cluster().loop().nanoTime();
        forNodes = term.leader().settings().lookout();
    }

    void start() {
        term.repeatWithTime(TICK, this::tick);
        ledger.clusterFence().onReopen(this::beforeReopening);
        term.leader().addWarnings(this::warnings);
        term.leader().handle(OwnWatch.AskWatch.class, _ -> CompletableFuture.completedFuture(describe()));
        term.leader()
                .handle(
                        UpgradeCalls.FindClaim.class,
                        _ -> briefly(lookAround())
                                .thenApply(_ -> new UpgradeCalls.Claim(
                                        warnings().stream().findFirst().orElse(null))));
        term.leader().ended().thenRun(() -> watched.values().forEach(each -> each.collection.close()));
    }

    private void tick() {
        if (isWatching()
                && (lookedSince != sourceSince()
                        || term.cluster().loop().nanoTime() - lookedAtNanos >= PERIOD.toNanos())) {
            lookAround();
        }
        tellNodes();
    }

    /** They go on looking until they have heard that the cluster is closed. */
    private void tellNodes() {
        Settings told = term.leader().settings();
        if (!RoleKind.of(told.fence()).takesClients()) {
            forNodes = null;
        }
        Lookout wanted = forNodes == null || forNodes.places().isEmpty() ? null : forNodes;
        if (telling.isDone()
                && !Objects.equals(wanted, told.lookout())
                && term.cluster().has(Feature.CLUSTER_ROLES)) {
            telling = term.leader().changeSettings(settings -> settings.withLookout(wanted));
        }
    }

    private OwnWatch.Watching describe() {
        long nowNanos = term.cluster().loop().nanoTime();
        boolean hasLooked = ledger.role().kind().takesClients()
                && lookedSince != -1
                && nowNanos - startNanos > OwnWatch.START_PATIENCE.toNanos();
        return new OwnWatch.Watching(
                hasLooked,
                hasLooked
                        && nowNanos - lookedAtNanos < 2 * PERIOD.toNanos()
                        && watched.values().stream().allMatch(each -> each.wasRead));
    }

    private CompletableFuture<?> lookAround() {
        if (lookedSince != sourceSince()) {
            seenBeforeReopening.forEach(this::dismiss);
            seenBeforeReopening = List.of();
        }
        lookedSince = sourceSince();
        lookedAtNanos = term.cluster().loop().nanoTime();
        List<String> uris = collections();
        for (String uri : List.copyOf(watched.keySet())) {
            if (!uris.contains(uri)) {
                requireNonNull(watched.remove(uri)).collection.close();
            }
        }
        List.copyOf(dismissed.rows().keySet()).stream()
                .filter(uri -> !uris.contains(uri))
                .forEach(this::forget);
        Lookout lookout = lookout();
        forNodes = lookout;
        return CompletableFuture.allOf(
                lookout.places().stream().map(place -> look(place, lookout)).toArray(CompletableFuture[]::new));
    }

    private Lookout lookout() {
        long since = sourceSince();
        return new Lookout(
                ledger.forks().bornAt(),
                since,
                collections().stream()
                        .sorted()
                        .map(uri -> {
                            Dismissed row = dismissed.get(uri);
                            return new Lookout.Place(uri, row != null && row.sourceSince() == since ? row : null);
                        })
                        .toList());
    }

    /** Those with the newest backups first. A successor may have been restored from a copy, or be a former source that has yet to see a backup of this one. */
    private List<String> collections() {
        String own = term.cluster().clusterId();
        Stream<String> written = Stream.concat(
                        schedules.sightings().stream(),
                        store.all().stream().flatMap(job -> KnownSaved.of(job, own).stream()))
                .filter(seen -> seen.cluster().equals(own))
                .sorted(Comparator.comparingLong(KnownSaved::asOf).reversed())
                .map(KnownSaved::uri);
        List<String> uris = Stream.concat(schedules.copies().stream(), written)
                .distinct()
                .limit(COLLECTIONS_MAX)
                .toList();
        Ledger.Source source = ledger.source();
        Location restored = source != null && source.successor() ? source.collection() : null;
        return uris.isEmpty() && restored != null ? List.of(restored.uri()) : uris;
    }

    private Watched watch(String uri) {
        return watched.computeIfAbsent(
                uri, _ -> new Watched(new OpenCollection(term.archives(), ClaimLook.locationOf(uri))));
    }

    private CompletableFuture<?> look(Lookout.Place place, Lookout lookout) {
        Watched watching = watch(place.uri());
        watching.wasRead &= watching.looking.isDone();
        if (watching.looking.isDone()) {
            Dismissed before = dismissed.get(place.uri());
            watching.looking = read(place)
                    .whenComplete((_, failure) -> watching.wasRead = failure == null)
                    .thenAccept(found -> {
                        if (isWatching()
                                && lookout.sourceSince() == sourceSince()
                                && Objects.equals(before, dismissed.get(place.uri()))) {
                            heed(watching, found, place, lookout);
                            forNodes = lookout();
                        }
                    })
                    .exceptionally(failure -> {
                        LOG.debug("No claim could be read in {}: {}", place.uri(), Futures.messageOf(failure));
                        return null;
                    });
        }
        return watching.looking;
    }

    private CompletableFuture<Optional<ClaimLook>> read(Lookout.Place place) {
        String own = term.cluster().clusterId();
        return watch(place.uri()).collection.call(archive -> Optional.ofNullable(ClaimLook.at(archive, own, place)));
    }

    /** A share that is not mounted has no claims, so a first look counts only in the collection that it saw. */
    private void heed(Watched watching, Optional<ClaimLook> news, Lookout.Place place, Lookout lookout) {
        ClaimLook found = news.orElse(null);
        if (found == null) {
            return;
        }
        String successor = found.successor(term.cluster().clusterId(), lookout);
        if (successor != null && mayClose()) {
            LOG.warn("This cluster stops serving keys: {}", found.reason());
            ledger.clusterFence().close(successor, found.reason());
        } else if (successor != null) {
            watching.unheeded = found;
        } else if (found.collectionId() != null) {
            watching.unheeded = null;
            if (place.dismissed() == null || found.isNew()) {
                dismiss(found);
            } else {
                forget(found.uri());
            }
        }
    }

    /** The claims that stand now are those which the operator overrules. One that is made a moment later counts. */
    private CompletableFuture<?> beforeReopening() {
        List<ClaimLook> seen = new ArrayList<>();
        return briefly(CompletableFuture.allOf(collections().stream()
                        .map(uri -> read(new Lookout.Place(uri, null)).thenAccept(found -> found.ifPresent(seen::add)))
                        .toArray(CompletableFuture[]::new)))
                .thenRun(() -> {
                    seenBeforeReopening = List.copyOf(seen);
                    if (!mayClose()) {
                        Stream.concat(unheeded(), seen.stream()).toList().forEach(this::dismiss);
                        watched.values().forEach(each -> each.unheeded = null);
                    }
                });
    }

    private CompletableFuture<?> briefly(CompletableFuture<?> looks) {
        return Futures.withTimeout(term.cluster().loop(), looks, OPERATOR_PATIENCE, "a look for claims")
                .handle((_, _) -> true);
    }

    private void dismiss(ClaimLook found) {
        Dismissed row = found.dismissed(sourceSince());
        if (row != null) {
            term.leader().changes().put(dismissed, found.uri(), row).commit();
        }
    }

    private void forget(String uri) {
        term.leader().changes().delete(dismissed, uri).commit();
    }

    private Stream<ClaimLook> unheeded() {
        return watched.values().stream().flatMap(each -> Stream.ofNullable(each.unheeded));
    }

    private List<String> warnings() {
        return unheeded()
                .filter(_ -> !mayClose())
                .map(found ->
                        "the upgrade cannot be finalized, since this cluster would then close: %s. If that one serves, stop this one. Otherwise run `stillframe reopen`"
                                .formatted(found.reason()))
                .toList();
    }

    /** A switchover that has paused the cluster decides for itself. */
    private boolean isWatching() {
        return ledger.role() instanceof ClusterRole.Serving;
    }

    private boolean mayClose() {
        return term.cluster().has(Feature.SWITCHOVER);
    }

    private long sourceSince() {
        return Math.max(ledger.forks().bornAt(), ledger.clusterFence().reopenedAt());
    }
}
