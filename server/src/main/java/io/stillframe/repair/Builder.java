package io.stillframe.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.chain.Chain;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.RepairPort;
import io.stillframe.range.RepairPort.Base;
import io.stillframe.range.RepairPort.Founded;
import io.stillframe.range.RepairPort.Past;
import io.stillframe.range.RepairPort.Proof;
import io.stillframe.range.RepairPort.RestoredRows;
import io.stillframe.range.RepairPort.Saved;
import io.stillframe.range.RepairPort.Site;
import io.stillframe.repair.ChainReader.Batch;
import io.stillframe.repair.ChainReader.Sink;
import io.stillframe.runtime.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes new ranges on this node, from whatever it has: a survivor, a collection, both or neither. */
final class Builder {

    private static final Logger LOG = LoggerFactory.getLogger(Builder.class);
    private static final int SPANS_NAMED_MAX = 5;

    /** Safe to repeat. The answer comes once the ranges are on this node's disk, so the caller may have to ask again. */
    record BuildRanges(
            List<RangeDescriptor> ranges,
            @Nullable RangeDescriptor survivor,
            Supply supply,
            long oldestRetained,
            Past past)
            implements Call<Founded> {}

    /** Where one reading of the backups goes: into a site, or into its rehearsal. */
    private record Pass(
            BiFunction<List<Version>, Long, CompletableFuture<Void>> adding,
            Function<Base, CompletableFuture<Void>> compare) {

        CompletableFuture<Void> add(Batch batch) {
            return add(batch.versions(), batch.reached());
        }

        CompletableFuture<Void> add(List<Version> versions, long reached) {
            return versions.isEmpty() ? CompletableFuture.allOf() : adding.apply(versions, reached);
        }
    }

    private final Cluster cluster;
    private final RepairPort port;
    private final Archives archives;
    private final Map<Long, CompletableFuture<Founded>> underWay = new HashMap<>();

    Builder(Cluster cluster, RepairPort port, Archives archives) {
        this.cluster = cluster;
        this.port = port;
        this.archives = archives;
    }

    /** Whether keys without a survivor go back to what an online restore is loading. */
    static boolean startsUnloaded(Supply supply, Past past) {
        return supply.collection() == null && past.loading() && !past.gated();
    }

    private static long startOf(Chain chain) {
        return chain.backups().getFirst().firstRestorable();
    }

    private static List<Version> only(Batch batch, Predicate<Version> wanted) {
        return batch.versions().stream().filter(wanted).toList();
    }

    static StillframeException noSource(List<Span> spans) {
        return refusal("no sound replica and no backup is left of the keys " + named(spans));
    }

    private static StillframeException spentSurvivor(List<Span> spans) {
        return refusal("the surviving replica of the keys " + named(spans)
                + " cannot be used without a backup. It is damaged, has missed the cluster's restore, or has rows of an interrupted repair or a cancelled restore"
                + " over values that are no longer retained");
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(
                ErrorCode.ERR,
                reason + ". Name a collection with --from, or pass --accept-empty to go on without those keys");
    }

    private static String named(List<Span> spans) {
        return spans.stream().limit(SPANS_NAMED_MAX).map(Span::toString).collect(Collectors.joining(", "))
                + (spans.size() > SPANS_NAMED_MAX ? " and more" : "");
    }

    CompletableFuture<Founded> build(BuildRanges order) {
        long id = order.ranges().getFirst().id();
        CompletableFuture<Founded> work = underWay.computeIfAbsent(
                id,
                _ -> buildOnce(order)
                        .thenCompose(_ -> Futures.all(order.ranges().stream()
                                .map(range -> here(port.founded(range.id())))
                                .toList()))
                        .thenApply(parts -> parts.stream()
                                .flatMap(Optional::stream)
                                .reduce(Builder::together)
                                .orElseThrow()));
        return work.whenComplete((_, _) -> underWay.remove(id, work));
    }

    private CompletableFuture<?> buildOnce(BuildRanges order) {
        return here(port.founded(order.ranges().getFirst().id()))
                .thenCompose(earlier -> earlier.isPresent() ? CompletableFuture.allOf() : new Work(order).run());
    }

    private static Founded together(Founded one, Founded other) {
        return new Founded(
                Math.max(one.historyFrom(), other.historyFrom()),
                Stream.of(one, other)
                        .filter(part -> part.historyFrom() > 0)
                        .mapToLong(Founded::keptThrough)
                        .min()
                        .orElse(0),
                Math.min(one.exactThrough(), other.exactThrough()),
                Math.max(one.openedAt(), other.openedAt()),
                one.fromSurvivor() || other.fromSurvivor(),
                one.fromBackup() || other.fromBackup(),
                Stream.concat(one.traces().stream(), other.traces().stream()).toList(),
                Stream.concat(one.unsettled().stream(), other.unsettled().stream())
                        .toList(),
                one.lacksRows() || other.lacksRows());
    }

    private <T extends @Nullable Object> CompletableFuture<T> here(CompletableFuture<T> future) {
        return Futures.on(cluster.loop(), future);
    }

    private final class Work {

        private final BuildRanges order;
        private final List<Span> spans;
        private final @Nullable OpenCollection collection;

        Work(BuildRanges order) {
            this.order = order;
            spans = order.ranges().stream().map(RangeDescriptor::span).toList();
            Location location = order.supply().collection();
            collection = location == null ? null : new OpenCollection(archives, location);
        }

        CompletableFuture<Void> run() {
            RangeDescriptor survivor = order.survivor();
            CompletableFuture<Optional<Site>> site = survivor == null
                    ? completedFuture(Optional.empty())
                    : here(port.buildOn(survivor.id(), order.ranges()));
            return site.thenCompose(found -> found.isEmpty() && survivor != null && spans.size() > 1
                            ? oneByOne()
                            : found.map(this::onSurvivor).orElseGet(this::anew).thenRun(() -> {}))
                    .whenComplete((_, _) -> {
                        if (collection != null) {
                            collection.close();
                        }
                    });
        }

        /** The survivor may be in pieces. The first range comes last, since its record says that all are built. */
        private CompletableFuture<Void> oneByOne() {
            CompletableFuture<?> built = CompletableFuture.allOf();
            for (RangeDescriptor range : order.ranges().reversed()) {
                built = built.thenCompose(_ -> buildOnce(new BuildRanges(
                        List.of(range), order.survivor(), order.supply(), order.oldestRetained(), order.past())));
            }
            return built.thenRun(() -> {});
        }

        private CompletableFuture<Founded> onSurvivor(Site site) {
            Supply supply = order.supply();
            if (!site.mayBeUsed(order.past().restores(), supply.through())) {
                return instead(site);
            }
            CompletableFuture<Optional<Chain>> incrementals = site.sealedAt() >= supply.through()
                    ? completedFuture(Optional.empty())
                    : backups()
                            .read(lineage -> Optional.ofNullable(
                                    lineage.between(cluster.clusterId(), site.sealedAt(), supply.through())));
            return abandonIfFailed(site, incrementals).thenCompose(later -> switch (SurvivorUse.of(
                    site.proof(), later.isPresent(), supply, order.past())) {
                case ALONE -> finish(site, completedFuture(new Saved(0, supply.through(), List.of())));
                case WITH_INCREMENTALS -> withIncrementals(site, later.orElseThrow());
                case WITH_FULL -> withFull(site);
                case NONE -> instead(site);
            });
        }

        private CompletableFuture<Founded> instead(Site site) {
            return here(site.abandon()).thenCompose(_ -> anew());
        }

        private CompletableFuture<Founded> withIncrementals(Site site, Chain later) {
            return finish(site, feed(site, pass -> backups().load(later, pass::add)))
                    .exceptionallyCompose(failure -> backups()
                            .read(lineage -> lineage.hasNeedlessObstacle(later, cluster.clusterId(), spans))
                            .thenCompose(possible -> possible ? goRound() : CompletableFuture.failedFuture(failure)));
        }

        /** The survivor has its own versions back, if that was possible. */
        private CompletableFuture<Founded> goRound() {
            return here(port.buildOn(requireNonNull(order.survivor()).id(), order.ranges()))
                    .thenCompose(found -> found.map(
                                    site -> SurvivorUse.of(site.proof(), false, order.supply(), order.past())
                                                    == SurvivorUse.NONE
                                            ? instead(site)
                                            : withFull(site))
                            .orElseGet(this::anew));
        }

        private CompletableFuture<Founded> withFull(Site site) {
            CompletableFuture<Optional<Chain>> comparable = newestChain()
                    .thenCompose(chain -> backups()
                            .read(lineage -> lineage.restoresIn(chain))
                            .thenApply(loads -> SurvivorUse.missesLoadAcross(
                                            startOf(chain), chain.asOf(), loads, site.proof(), spans)
                                    ? Optional.empty()
                                    : Optional.of(chain)));
            return abandonIfFailed(site, comparable)
                    .thenCompose(found -> found.isPresent() ? withFull(site, found.get()) : instead(site));
        }

        private CompletableFuture<Founded> withFull(Site site, Chain chain) {
            CompletableFuture<Saved> loaded = leadingTowards(chain, site.proof())
                    .thenCompose(leading -> feed(site, pass -> bridge(site.proof(), leading, chain, pass)));
            return finish(site, loaded).exceptionallyCompose(failure -> {
                if (Futures.unwrap(failure) instanceof RepairPort.Contradiction contradiction) {
                    LOG.warn("The keys {} come from the backups alone, since {}", spans, contradiction.getMessage());
                    return anew();
                }
                return CompletableFuture.failedFuture(failure);
            });
        }

        /** The incrementals that narrow the gap before the chain, if they can be read. */
        private CompletableFuture<Optional<Chain>> leadingTowards(Chain chain, Proof survivor) {
            if (survivor.lacksRows() || survivor.sealedAt() >= startOf(chain)) {
                return completedFuture(Optional.empty());
            }
            return backups()
                    .read(lineage -> Optional.ofNullable(lineage.following(cluster.clusterId(), survivor.sealedAt()))
                            .filter(leading -> !lineage.hasNeedlessObstacle(leading, cluster.clusterId(), spans)));
        }

        /** Adds the leading incrementals, then what makes that the state of the chain's full, and then the rest of the chain. */
        private CompletableFuture<Saved> bridge(Proof survivor, Optional<Chain> leading, Chain chain, Pass pass) {
            long start = startOf(chain);
            long kept = Math.min(start, leading.map(Chain::asOf).orElse(survivor.sealedAt()));
            CompletableFuture<Saved> led = leading.map(incrementals -> backups()
                            .load(
                                    incrementals,
                                    batch -> pass.add(
                                            only(batch, version -> version.timestamp() <= start), batch.reached())))
                    .orElseGet(() -> completedFuture(Saved.NOTHING));
            Sink rest = batch -> {
                List<Version> later = only(batch, version -> version.timestamp() > start);
                if (batch.reached() > 0) {
                    return pass.add(later, batch.reached());
                }
                List<Version> rows = only(batch, version -> version.timestamp() <= start);
                return (batch.begun() == null
                                ? CompletableFuture.allOf()
                                : pass.compare().apply(new Base(batch.begun(), rows, start, kept)))
                        .thenCompose(_ -> pass.add(later, start));
            };
            return led.thenCompose(before -> backups()
                    .load(chain, rest)
                    .thenApply(after -> new Saved(
                            SurvivorUse.historyFrom(survivor, start),
                            after.through(),
                            Stream.concat(before.closed().stream(), after.closed().stream())
                                    .toList(),
                            survivor.lacksRows() ? 0 : kept,
                            survivor.lacksRows() ? RestoredRows.FILLED_IN : RestoredRows.AS_FOUND)));
        }

        private CompletableFuture<Saved> feed(Site site, Function<Pass, CompletableFuture<Saved>> reading) {
            CompletableFuture<?> rehearsed = site.needsRehearsal()
                    ? reading.apply(new Pass(site::rehearse, site::rehearse))
                            .thenCompose(saved -> here(site.endRehearsal(saved.through())))
                    : CompletableFuture.allOf();
            return rehearsed.thenCompose(_ -> reading.apply(new Pass(site::add, site::compare)));
        }

        private CompletableFuture<Founded> anew() {
            if (collection == null) {
                boolean unloaded = startsUnloaded(order.supply(), order.past());
                Saved saved = unloaded ? Saved.atBirth(order.past().birth()) : Saved.NOTHING;
                return unloaded || order.supply().acceptsEmpty()
                        ? here(port.buildAnew(order.ranges())).thenCompose(site -> finish(site, completedFuture(saved)))
                        : CompletableFuture.failedFuture(
                                order.survivor() == null ? noSource(spans) : spentSurvivor(spans));
            }
            return newestChain()
                    .thenCompose(chain -> rehearse(chain)
                            .thenCompose(_ -> here(port.buildAnew(order.ranges())))
                            .thenCompose(site ->
                                    finish(site, backups().load(chain, new Pass(site::add, site::compare)::add))));
        }

        private CompletableFuture<Chain> newestChain() {
            return backups()
                    .read(lineage -> lineage.checked(
                            Optional.ofNullable(lineage.reachingBackTo(cluster.clusterId(), order.oldestRetained()))
                                    .orElseThrow(() -> noSource(spans)),
                            cluster.clusterId(),
                            spans));
        }

        /** A survivor is given up only for backups that have been read once. */
        private CompletableFuture<?> rehearse(Chain chain) {
            return order.survivor() == null
                    ? CompletableFuture.allOf()
                    : backups().load(chain, Sink.NOWHERE);
        }

        private CompletableFuture<Founded> finish(Site site, CompletableFuture<Saved> loaded) {
            return abandonIfFailed(site, loaded.thenCompose(saved -> here(site.found(saved, order.past()))));
        }

        private <T> CompletableFuture<T> abandonIfFailed(Site site, CompletableFuture<T> work) {
            return work.exceptionallyCompose(
                    failure -> here(site.abandon()).thenCompose(_ -> CompletableFuture.failedFuture(failure)));
        }

        private ChainReader backups() {
            return new ChainReader(cluster.loop(), requireNonNull(collection), spans);
        }
    }
}
