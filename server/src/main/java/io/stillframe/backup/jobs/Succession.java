package io.stillframe.backup.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Only the metadata leader writes marks and manifests, so one that alone cannot use a collection hands the lead on.
 * The heir must see every collection in use as well as the leader does, and one better. So an outage of the store
 * itself moves nothing, and the lead never goes round in a circle.
 */
public final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
    private static final Duration PERIOD = Duration.ofSeconds(3);
    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration HUNG_AFTER = Duration.ofSeconds(30);

    /** A new term costs every job its last few seconds of work, which a short outage is not worth. */
    private static final int COMPARISONS = 3;

    /** From worst to best. A share that is not mounted looks empty. */
    enum Sight {
        NOTHING,
        EMPTY_PLACE,
        READ_ONLY_COLLECTION,
        COLLECTION
    }

    /** @param writes whether to try a write too, if the collection is this cluster's */
    record LookAtCollection(Location location, boolean writes) implements Call<Seen> {}

    record Seen(Sight sight) {}

    private final Term term;
    private final Supplier<Stream<Location>> inUse;

    /** The URIs of the calls that have failed since the last review. */
    private final Set<String> failed = new HashSet<>();

    private boolean reviewing;

    private Succession(Term term, Supplier<Stream<Location>> inUse) {
        this.term = term;
        this.inUse = inUse;
    }

    /** The archives need threads of their own, or a node that is merely busy would seem blind. */
    public static void serve(Cluster cluster, Archives archives) {
        cluster.handle(
                LookAtCollection.class,
                Role.NODE,
                call -> archives.call(call.location(), archive -> {
                            String found = archive.ownership().collectionId();
                            String expected = call.location().id();
                            if (expected != null && !expected.equals(found)) {
                                return new Seen(Sight.NOTHING);
                            }
                            if (found == null) {
                                return new Seen(Sight.EMPTY_PLACE);
                            }
                            boolean readOnly = call.writes()
                                    && archive.ownership().isReadOnlyFor(cluster.clusterId(), cluster.nodeId());
                            return new Seen(readOnly ? Sight.READ_ONLY_COLLECTION : Sight.COLLECTION);
                        })
                        .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ArchiveException
                                ? completedFuture(new Seen(Sight.NOTHING))
                                : CompletableFuture.failedFuture(failure)));
    }

    /** Watches the collections of jobs and schedules until the term ends. */
    public static void start(Term term, Supplier<Stream<Location>> inUse) {
        Succession succession = new Succession(term, inUse);
        term.archives().threads().onFailure(succession.failed::add);
        term.leader().repeat(PERIOD, succession::review);
    }

    private void review() {
        if (reviewing) {
            return;
        }
        List<Location> locations = inUse.get().distinct().toList();
        boolean failing =
                locations.stream().map(Location::uri).anyMatch(failed::contains) || isAwaited(locations, HUNG_AFTER);
        boolean inDoubt = failing || isAwaited(locations, Duration.ZERO);
        failed.clear();
        // Calls are under way most of the time, which is not worth a write.
        List<LookAtCollection> looks = locations.stream()
                .map(location -> new LookAtCollection(location, failing))
                .toList();
        if (inDoubt) {
            reviewing = true;
            term.leader()
                    .heirs()
                    .thenCompose(heirs -> alwaysBetter(heirs, looks, COMPARISONS))
                    .thenCompose(this::handOverToOneOf)
                    .whenComplete((_, _) -> reviewing = false);
        }
    }

    private boolean isAwaited(List<Location> locations, Duration time) {
        return locations.stream().anyMatch(location -> term.archives().threads().isAwaited(location.uri(), time));
    }

    private CompletableFuture<Void> handOverToOneOf(List<Integer> heirs) {
        if (heirs.isEmpty() || !term.leader().isLeading()) {
            return CompletableFuture.allOf();
        }
        int heir = heirs.get(term.random().nextInt(heirs.size()));
        LOG.warn("Node {} reaches a collection that this node does not, and is asked to lead the metadata group", heir);
        return term.leader().handOver(heir);
    }

    /** Those of the heirs that do better than this node so many times in a row. */
    private CompletableFuture<List<Integer>> alwaysBetter(
            List<Integer> heirs, List<LookAtCollection> looks, int times) {
        if (heirs.isEmpty()) {
            return completedFuture(heirs);
        }
        return better(heirs, looks)
                .thenCompose(left -> times == 1 || left.isEmpty()
                        ? completedFuture(left)
                        : Futures.delay(term.cluster().loop(), PERIOD)
                                .thenCompose(_ -> alwaysBetter(left, looks, times - 1)));
    }

    private CompletableFuture<List<Integer>> better(List<Integer> heirs, List<LookAtCollection> looks) {
        return sightsOf(term.cluster().nodeId(), looks).thenCompose(own -> {
            if (own.stream().allMatch(Sight.COLLECTION::equals)) {
                return completedFuture(List.of());
            }
            return Futures.all(heirs.stream()
                            .map(heir -> sightsOf(heir, looks)
                                    .thenApply(sights -> Optional.of(heir).filter(_ -> isBetter(sights, own))))
                            .toList())
                    .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
        });
    }

    private static boolean isBetter(List<Sight> sights, List<Sight> own) {
        return !sights.equals(own)
                && IntStream.range(0, own.size()).allMatch(i -> sights.get(i).compareTo(own.get(i)) >= 0);
    }

    private CompletableFuture<List<Sight>> sightsOf(int node, List<LookAtCollection> looks) {
        return Futures.all(looks.stream()
                .map(look -> term.cluster()
                        .call(node, look, LOOK_TIMEOUT)
                        .thenApply(Seen::sight)
                        .exceptionally(_ -> Sight.NOTHING))
                .toList());
    }
}
