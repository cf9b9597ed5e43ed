package io.stillframe.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.archive.Sample;
import io.stillframe.archive.format.StateHash;
import io.stillframe.audit.Mismatches.Mismatch;
import io.stillframe.environment.Environment;
import io.stillframe.governor.Flow;
import io.stillframe.history.Branches;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Setting;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.RangeChange;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares replicas in the background. Each node walks through the ranges that it leads, a page at a time, and has every
 * voter hash that page as of one timestamp. A difference opens a {@link WholeRangeCheck}, after which a replica that a majority
 * contradicts is thrown away and copied again. Inquests, and the {@link FirstComparison} after an upgrade, go first and fast. A
 * schedule that merges its fulls steers the walk, and gets its hashes: see {@link Sampling}.
 */
public final class ReplicaAudit implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaAudit.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** How long a sample waits for a voter that its majority can do without. */
    private static final Duration PATIENCE_FOR_SAMPLE = Duration.ofSeconds(1);

    private static final Duration IDLE_PAUSE = Duration.ofSeconds(1);
    private static final int PAGE_BYTES = 1 << 20;

    /**
     * The operator's rate is certain up to this. Below it, pages are too far apart for the governor, which raises only a rate
     * that it sees in use.
     */
    private static final long LEAST_BYTES_PER_SECOND = 8 << 20;

    /** At the least, 2 TB a node with three replicas take a day. */
    private static final long URGENT_LEAST_BYTES_PER_SECOND = 8 << 20;

    private static final long URGENT_MOST_BYTES_PER_SECOND = 256 << 20;

    record LookAt(Key key) implements Call<Call.Ok> {}

    /** Only a sample has a {@code bornAt}, so the walk compares every timestamp. */
    record HashSpan(
            Span span,
            long asOf,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long bornAt) implements Call<StateHash> {}

    record DiscardReplica(long rangeId) implements Call<Call.Ok> {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final Flow flow;
    private final SpanHasher hasher;
    private final Exposure exposure;
    private final RandomGenerator random;
    private final FirstComparison firstComparison;
    private final Sampling sampling;

    /** The nodes that have yet to answer for a sample. */
    private final Set<Integer> behind = new HashSet<>();

    /** Null while a step is under way. */
    private Loop.@Nullable Timer pause;

    private @Nullable Key next;

    /** Where the walk is to go on instead. */
    private @Nullable Key wanted;

    private @Nullable WholeRangeCheck wholeCheck;
    private boolean closed;

    /**
     * Call this, and {@link #close()}, on the control loop.
     *
     * @param backups lists the backups that the cluster remembers
     * @param setAside has this node set its data aside, for the given reason, and join again as a new one
     */
    public ReplicaAudit(
            Environment environment,
            Cluster cluster,
            Ranges ranges,
            Flow flow,
            Supplier<CompletableFuture<List<Exposure.Backup>>> backups,
            Consumer<String> setAside) {
        this.cluster = cluster;
        this.ranges = ranges;
        this.flow = flow;
        hasher = new SpanHasher(environment, cluster.loop(), ranges.integrity().data());
        exposure = new Exposure(cluster, ranges.integrity().exports(), backups);
        DamageRepair.start(cluster, ranges, setAside);
        DifferingReplicas.start(cluster, ranges, exposure);
        random = environment.newRandom();
        cluster.handle(
                HashSpan.class, Role.NODE, call -> hasher.whole(call.span(), call.asOf(), call.bornAt(), PAGE_BYTES));
        cluster.handle(DiscardReplica.class, Role.NODE, call -> {
            ranges.discardData(call.rangeId());
            return completedFuture(new Call.Ok());
        });
        cluster.handle(LookAt.class, Role.NODE, this::lookAt);
        cluster.forwardToLeader(Mismatches.ListMismatches.class, Role.READ);
        cluster.whenLeading(leader -> Mismatches.serve(leader, ranges::now));
        cluster.whenLeading(leader -> UncomparedSpans.serve(leader, ranges::now));
        firstComparison = new FirstComparison(cluster, ranges, this::hurry);
        sampling = new Sampling(cluster);
        pause = cluster.loop().schedule(IDLE_PAUSE, this::step);
    }

    @Override
    public void close() {
        closed = true;
        firstComparison.close();
        if (pause != null) {
            pause.cancel();
        }
    }

    /** A page that could not be compared, because its range moved or a node was down, has its turn next time round. */
    private void step() {
        pause = null;
        Futures.attempt(this::compareNextPage).whenComplete((scannedBytes, failure) -> {
            if (!closed) {
                pause = cluster.loop().schedule(failure == null ? timeFor(scannedBytes) : IDLE_PAUSE, this::step);
            }
        });
    }

    private void hurry() {
        if (pause != null && !closed) {
            pause.cancel();
            step();
        }
    }

    /** A step costs a log entry and some calls even for an empty range, so it is charged at least a page. */
    private Duration timeFor(long scannedBytes) {
        if (wholeCheck != null || firstComparison.next() != null) {
            flow.setLimits(URGENT_LEAST_BYTES_PER_SECOND, URGENT_MOST_BYTES_PER_SECOND);
        } else {
            flow.setLimits(LEAST_BYTES_PER_SECOND, cluster.settings().get(Setting.CHECK_RATE));
        }
        flow.charge(Math.max(scannedBytes, PAGE_BYTES));
        return flow.delay();
    }

    /** Gives the bytes that this node scanned. */
    private CompletableFuture<Long> compareNextPage() {
        if (wholeCheck != null) {
            return goOn(wholeCheck, ranges.nextLease(wholeCheck.lead));
        }
        Span uncompared = firstComparison.next();
        if (uncompared != null) {
            return compareFirstTime(uncompared, ranges.nextLease(uncompared.start()));
        }
        Span asked = wanted == null ? sampling.next(this::isLed) : null;
        return asked == null ? walkOn() : sample(asked, ranges.nextLease(asked.start()));
    }

    private CompletableFuture<Long> sample(Span asked, Ranges.LeaseTime leases) {
        RangeDescriptor range = ledRange(asked.start(), leases);
        if (range == null) {
            return completedFuture(0L);
        }
        Span span = asked.intersect(range.span());
        long asOf = sampling.timeFor(span.start(), leases.timestamp());
        return Futures.attempt(() -> compareWithMajority(range, span, asOf))
                .whenComplete((page, failure) -> {
                    if (failure == null && !page.differs() && !page.right().isEmpty()) {
                        sampling.add(new Sample(
                                page.span(), asOf, requireNonNull(page.hashes().get(cluster.nodeId()))));
                    } else {
                        sampling.passOver(span);
                        wholeCheck = failure == null && page.differs() ? new WholeRangeCheck(page, PAGE_BYTES) : null;
                    }
                })
                .thenApply(ComparedPage::scannedBytes);
    }

    private CompletableFuture<Long> walkOn() {
        next = wanted == null ? next : wanted;
        wanted = null;
        Ranges.LeaseTime leases = next == null ? ranges.leaseTime() : ranges.nextLease(next);
        Key start = leases.spans().isEmpty() ? null : nextLedKey(leases.spans());
        RangeDescriptor range = start == null ? null : ledRange(start, leases);
        if (start == null || range == null) {
            return completedFuture(0L);
        }
        next = range.span().end();
        return compare(range, range.span().withStart(start), leases.timestamp(), PAGE_BYTES)
                .thenApply(page -> {
                    next = page.span().end();
                    wholeCheck = page.differs() ? new WholeRangeCheck(page, PAGE_BYTES) : null;
                    return page.scannedBytes();
                });
    }

    private CompletableFuture<Long> compareFirstTime(Span span, Ranges.LeaseTime leases) {
        RangeDescriptor range = ledRange(span.start(), leases);
        if (range == null) {
            firstComparison.passTo(span.end());
            return completedFuture(0L);
        }
        return Futures.attempt(() -> compare(range, span.intersect(range.span()), leases.timestamp(), PAGE_BYTES))
                .whenComplete((page, failure) -> {
                    boolean passed = failure == null && page.isComplete() && !page.differs();
                    firstComparison.passTo((passed ? page.span() : range.span()).end());
                    if (passed) {
                        firstComparison.onCompared(page.span());
                    } else if (failure == null && page.differs()) {
                        wholeCheck = new WholeRangeCheck(page, PAGE_BYTES);
                    }
                })
                .thenApply(ComparedPage::scannedBytes);
    }

    private boolean isLed(Key key) {
        return ledRange(key, ranges.nextLease(key)) != null;
    }

    /** A walk can take weeks, so after a restart it begins anywhere, or the last ranges would never have their turn. */
    private Key nextLedKey(List<Span> led) {
        if (next == null) {
            return led.get(random.nextInt(led.size())).start();
        }
        Span ahead = Span.ALL.withStart(next);
        return led.stream()
                .filter(ahead::overlaps)
                .map(ahead::intersect)
                .findFirst()
                .orElse(led.getFirst())
                .start();
    }

    private @Nullable RangeDescriptor ledRange(Key key, Ranges.LeaseTime leases) {
        Route route = ranges.route(key);
        return route != null && leases.spans().stream().anyMatch(span -> span.contains(key)) ? route.range() : null;
    }

    /** Has the voters hash the start of the span. Those that do not answer are left out. */
    private CompletableFuture<ComparedPage> compare(RangeDescriptor range, Span span, long asOf, int pageBytes) {
        return hasher.firstPart(span, asOf, 0, pageBytes).thenCompose(own -> {
            Map<Integer, StateHash> hashes = new TreeMap<>(Map.of(cluster.nodeId(), own.hash()));
            return Futures.all(range.voters().stream()
                            .filter(voter -> voter != cluster.nodeId())
                            .map(voter -> cluster.call(voter, new HashSpan(own.span(), asOf, 0), TIMEOUT)
                                    .thenAccept(hash -> hashes.put(voter, hash))
                                    .exceptionally(_ -> null))
                            .toList())
                    .thenApply(_ -> requireTrue(new ComparedPage(range, own.span(), asOf, hashes, own.scannedBytes())));
        });
    }

    /**
     * The same at the pace of a majority, since pruning waits for the samples. A voter that is behind misses some pages. If its
     * late answer differs, the walk goes there next.
     */
    private CompletableFuture<ComparedPage> compareWithMajority(RangeDescriptor range, Span span, long asOf) {
        long bornAt = new Branches(cluster.clusterId(), cluster.settings().branches()).bornBy(asOf);
        return hasher.firstPart(span, asOf, bornAt, PAGE_BYTES).thenCompose(own -> {
            Map<Integer, StateHash> hashes = new TreeMap<>(Map.of(cluster.nodeId(), own.hash()));
            Supplier<ComparedPage> soFar =
                    () -> new ComparedPage(range, own.span(), asOf, new TreeMap<>(hashes), own.scannedBytes());
            CompletableFuture<Boolean> agreed = new CompletableFuture<>();
            CompletableFuture<?> all = Futures.all(range.voters().stream()
                    .filter(voter -> voter != cluster.nodeId() && behind.add(voter))
                    .map(voter -> cluster.call(voter, new HashSpan(own.span(), asOf, bornAt), TIMEOUT)
                            .thenAccept(hash -> {
                                hashes.put(voter, hash);
                                wanted = agreed.isDone() && !hash.equals(own.hash()) ? span.start() : wanted;
                                if (!soFar.get().right().isEmpty()) {
                                    agreed.complete(true);
                                }
                            })
                            .handle((_, _) -> behind.remove(voter)))
                    .toList());
            return CompletableFuture.anyOf(
                            all, agreed.thenCompose(_ -> Futures.delay(cluster.loop(), PATIENCE_FOR_SAMPLE)))
                    .thenApply(_ -> requireTrue(soFar.get()));
        });
    }

    /** A voter may have discarded a restore's rows. Only the leaseholder is sure to know of that by now. */
    private ComparedPage requireTrue(ComparedPage page) {
        if (page.differs() && !isLed(page.span().start())) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the lease has moved");
        }
        hasher.requireKept(page.span(), page.asOf());
        return page;
    }

    private CompletableFuture<Long> goOn(WholeRangeCheck open, Ranges.LeaseTime leases) {
        if (!open.range.equals(ledRange(open.lead, leases))) {
            wholeCheck = null;
            return lookAgain(cluster, open.range, open.lead).thenApply(_ -> 0L);
        }
        return compare(open.range, open.rest(), leases.timestamp(), open.pageBytes())
                .thenCompose(page -> {
                    if (!open.add(page)) {
                        return Futures.failed(ErrorCode.UNAVAILABLE, "too few voters have answered");
                    }
                    if (!open.isOver()) {
                        return completedFuture(page.scannedBytes());
                    }
                    wholeCheck = null;
                    return judge(open).thenApply(_ -> page.scannedBytes());
                });
    }

    private CompletableFuture<?> judge(WholeRangeCheck ended) {
        if (!ended.hasFoundADifference()) {
            return completedFuture(true);
        }
        if (ended.sound().isEmpty()) {
            return report(ended, RangeDescriptor.NO_NODE, ended.suspects()).thenRun(() -> {
                if (ended.isComplete()) {
                    firstComparison.onCompared(ended.range.span());
                }
            });
        }
        // One is rebuilt at a time. If that fails, or another is wrong too, the difference is found again.
        int wrong = ended.wrongAt().firstKey();
        return CompletableFuture.allOf(report(ended, wrong, List.of(wrong)), rebuild(ended, wrong))
                .whenComplete((_, _) -> lookAgain(
                        cluster, ended.range, ended.wrongAt().lastEntry().getValue()));
    }

    private CompletableFuture<?> report(WholeRangeCheck ended, int wrong, Collection<Integer> suspects) {
        return exposure.backupsReadFrom(suspects, ended.range.span())
                .handle((backups, _) -> new Mismatch(ended.range.id(), wrong, ended.differedAt(), backups))
                .thenCompose(mismatch -> {
                    LOG.error("Replicas differ: {}", mismatch.describe());
                    return cluster.callLeader(new Mismatches.ReportMismatch(mismatch));
                });
    }

    /** Copies come from the leader, so a node that is not sound itself first hands its lease to one that is. */
    private CompletableFuture<?> rebuild(WholeRangeCheck ended, int wrong) {
        RangeDescriptor range = ended.range;
        Route current = ranges.route(range.span().start());
        if (current == null || !current.range().equals(range)) {
            return completedFuture(false);
        }
        int source = ended.sound().contains(cluster.nodeId())
                ? cluster.nodeId()
                : ended.sound().first();
        return Futures.on(cluster.loop(), ranges.change(range.id(), new RangeChange.MoveLease(source)))
                .thenCompose(_ -> cluster.call(wrong, new DiscardReplica(range.id()), TIMEOUT));
    }

    /** Has whichever voter leads the key now compare it next. Its own walk might not get there for weeks. */
    public static CompletableFuture<?> lookAgain(Cluster cluster, RangeDescriptor range, Key key) {
        return Futures.all(range.voters().stream()
                .map(voter -> cluster.call(voter, new LookAt(key), TIMEOUT).exceptionally(_ -> new Call.Ok()))
                .toList());
    }

    private CompletableFuture<Call.Ok> lookAt(LookAt call) {
        if (isLed(call.key())) {
            wanted = call.key();
        }
        return completedFuture(new Call.Ok());
    }
}
