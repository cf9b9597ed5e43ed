package io.stillframe.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Lineage;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Manifest;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Trouble;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.RepairPort;
import io.stillframe.range.RepairPort.Founded;
import io.stillframe.range.RepairPort.Past;
import io.stillframe.range.RepairPort.Saved;
import io.stillframe.range.RepairPort.Site;
import io.stillframe.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes new ranges on this node, from whatever it has: a survivor, a collection, both or neither. */
final class Builder {

    private static final int BATCH_BYTES = 256 << 10;
    private static final int BATCH_VERSIONS = 2048;
    private static final int OPEN_MAX = 4;
    private static final int SPANS_NAMED_MAX = 5;

    /** Safe to repeat. The answer comes once the ranges are on this node's disk, so the caller may have to ask again. */
    record BuildRanges(
            List<RangeDescriptor> ranges,
            @Nullable RangeDescriptor survivor,
            Supply supply,
            long oldestRetained,
            Past past)
            implements Call<Founded> {}

    /** One span of one backup, and the time of the backup before it. */
    private record Stretch(Manifest backup, Span span, long reached) {}

    private final Cluster cluster;
    private final RepairPort port;
    private final Archives archives;
    private final Map<Long, CompletableFuture<Founded>> underWay = new HashMap<>();

    Builder(Cluster cluster, RepairPort port, Archives archives) {
        this.cluster = cluster;
        this.port = port;
        this.archives = archives;
    }

    static StillframeException noSource(List<Span> spans) {
        return refusal("no sound replica and no backup is left of the keys " + named(spans));
    }

    private static StillframeException spentSurvivor(List<Span> spans) {
        return refusal("the surviving replica of the keys " + named(spans)
                + " cannot be used without a backup. It is damaged, or has rows of an interrupted repair or a cancelled restore"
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
            long through = order.supply().through();
            if (!site.mayBeUsed(order.past().restores(), through)) {
                return here(site.abandon()).thenCompose(_ -> anew());
            }
            if (site.sealedAt() >= through) {
                return finish(site, completedFuture(new Saved(0, through, List.of())));
            }
            return abandonIfFailed(
                            site,
                            read(lineage -> Optional.ofNullable(
                                    lineage.between(cluster.clusterId(), site.sealedAt(), through))))
                    .thenCompose(later -> {
                        if (later.isPresent()) {
                            CompletableFuture<?> readable = site.needsRehearsal()
                                    ? load(later.get(), site::rehearse)
                                            .thenCompose(saved -> here(site.endRehearsal(saved.through())))
                                    : CompletableFuture.allOf();
                            return finish(site, readable.thenCompose(_ -> load(later.get(), site::add)))
                                    .exceptionallyCompose(failure -> goRound(later.get(), failure));
                        }
                        // Across a gap, the backups do not say which of the survivor's keys were deleted.
                        return here(site.abandon()).thenCompose(_ -> anew());
                    });
        }

        private CompletableFuture<Founded> goRound(Chain incrementals, Throwable failure) {
            return read(lineage -> lineage.hasNeedlessObstacle(incrementals, cluster.clusterId(), spans))
                    .thenCompose(possible -> possible ? anew() : CompletableFuture.failedFuture(failure));
        }

        private CompletableFuture<Founded> anew() {
            if (collection == null) {
                return order.supply().acceptsEmpty()
                        ? here(port.buildAnew(order.ranges()))
                                .thenCompose(site -> finish(site, completedFuture(Saved.NOTHING)))
                        : CompletableFuture.failedFuture(
                                order.survivor() == null ? noSource(spans) : spentSurvivor(spans));
            }
            return read(lineage -> lineage.checked(
                            Optional.ofNullable(lineage.reachingBackTo(cluster.clusterId(), order.oldestRetained()))
                                    .orElseThrow(() -> noSource(spans)),
                            cluster.clusterId(),
                            spans))
                    .thenCompose(chain -> rehearse(chain)
                            .thenCompose(_ -> here(port.buildAnew(order.ranges())))
                            .thenCompose(site -> finish(site, load(chain, site::add))));
        }

        /** A survivor is given up only for backups that have been read once. */
        private CompletableFuture<?> rehearse(Chain chain) {
            return order.survivor() == null
                    ? CompletableFuture.allOf()
                    : load(chain, (_, _) -> CompletableFuture.allOf());
        }

        private CompletableFuture<Founded> finish(Site site, CompletableFuture<Saved> loaded) {
            return abandonIfFailed(site, loaded.thenCompose(saved -> here(site.found(saved, order.past()))));
        }

        private <T> CompletableFuture<T> abandonIfFailed(Site site, CompletableFuture<T> work) {
            return work.exceptionallyCompose(
                    failure -> here(site.abandon()).thenCompose(_ -> CompletableFuture.failedFuture(failure)));
        }

        private CompletableFuture<Saved> load(
                Chain chain, BiFunction<List<Version>, Long, CompletableFuture<Void>> sink) {
            Deque<Stretch> stretches = new ArrayDeque<>();
            long reached = 0;
            for (Manifest backup : chain.backups()) {
                for (Span span : spans) {
                    stretches.add(new Stretch(backup, span, reached));
                }
                reached = backup.asOf();
            }
            CompletableFuture<Void> done = new CompletableFuture<>();
            pump(stretches, new ArrayDeque<>(), sink, done);
            Manifest first = chain.backups().getFirst();
            return done.thenCompose(_ -> read(lineage -> new Saved(
                    first.startsChain() ? first.firstRestorable() : 0,
                    chain.asOf(),
                    lineage.restoresIn(chain).stream()
                            .map(restore -> new RepairPort.Closed(
                                    restore.span(),
                                    restore.window().first(),
                                    restore.window().last() + 1))
                            .toList())));
        }

        /** {@code open} has the readers of the first stretches. Each costs a few requests, so some are opened ahead. */
        private void pump(
                Deque<Stretch> stretches,
                Deque<Iterator<Version>> open,
                BiFunction<List<Version>, Long, CompletableFuture<Void>> sink,
                CompletableFuture<Void> done) {
            if (stretches.isEmpty()) {
                done.complete(null);
                return;
            }
            long reached = stretches.element().reached();
            read(lineage -> nextBatch(lineage, stretches, open))
                    .thenCompose(batch -> batch.isEmpty() ? CompletableFuture.allOf() : sink.apply(batch, reached))
                    .whenCompleteAsync(
                            (_, failure) -> {
                                if (failure == null) {
                                    pump(stretches, open, sink, done);
                                } else {
                                    done.completeExceptionally(failure);
                                }
                            },
                            cluster.loop());
        }

        private static List<Version> nextBatch(
                Lineage lineage, Deque<Stretch> stretches, Deque<Iterator<Version>> open) {
            stretches.stream()
                    .limit(OPEN_MAX)
                    .skip(open.size())
                    .toList()
                    .forEach(next -> open.add(lineage.versions(next.backup(), next.span())));
            Iterator<Version> versions = open.element();
            List<Version> batch = new ArrayList<>();
            for (long bytes = 0; bytes < BATCH_BYTES && batch.size() < BATCH_VERSIONS && versions.hasNext(); ) {
                batch.add(versions.next());
                bytes += batch.getLast().logicalBytes();
            }
            if (!versions.hasNext()) {
                stretches.remove();
                open.remove();
            }
            return batch;
        }

        private <T> CompletableFuture<T> read(Function<Lineage, T> reading) {
            return requireNonNull(collection)
                    .call(archive -> reading.apply(archive.lineage()))
                    .exceptionallyCompose(failure -> {
                        Trouble trouble = Trouble.of(failure);
                        return Futures.failed(
                                trouble.fatal() ? ErrorCode.ERR : ErrorCode.UNAVAILABLE, trouble.reason());
                    });
        }
    }
}
