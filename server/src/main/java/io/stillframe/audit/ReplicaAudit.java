package io.stillframe.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.audit.Mismatches.Mismatch;
import io.stillframe.audit.SpanHasher.Hash;
import io.stillframe.audit.SpanHasher.Hashed;
import io.stillframe.environment.Environment;
import io.stillframe.governor.Flow;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Setting;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.range.RangeChange;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
 * voter hash that page as of one timestamp. A replica that a majority contradicts is thrown away and copied again.
 */
public final class ReplicaAudit implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaAudit.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration IDLE_PAUSE = Duration.ofSeconds(1);
    private static final int PAGE_BYTES = 1 << 20;

    /** An operator who asks for more gets it only while requests do not suffer. */
    private static final long LEAST_BYTES_PER_SECOND = 256 << 10;

    record HashSpan(Span span, long asOf) implements Call<Hash> {}

    record DiscardReplica(long rangeId) implements Call<Call.Ok> {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final Flow flow;
    private final SpanHasher hasher;
    private final Exposure exposure;
    private final RandomGenerator random;
    private Loop.Timer pause;
    private @Nullable Key next;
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
        random = environment.newRandom();
        cluster.handle(HashSpan.class, Role.NODE, call -> hasher.whole(call.span(), call.asOf(), PAGE_BYTES));
        cluster.handle(DiscardReplica.class, Role.NODE, call -> {
            ranges.discardData(call.rangeId());
            return completedFuture(new Call.Ok());
        });
        cluster.forwardToLeader(Mismatches.ListMismatches.class, Role.READ);
        cluster.whenLeading(leader -> Mismatches.serve(leader, ranges::now));
        pause = cluster.loop().schedule(IDLE_PAUSE, this::step);
    }

    @Override
    public void close() {
        closed = true;
        pause.cancel();
    }

    /** A page that could not be compared, because its range moved or a node was down, has its turn next time round. */
    private void step() {
        Futures.attempt(this::compareNextPage).whenComplete((scannedBytes, failure) -> {
            if (!closed) {
                pause = cluster.loop().schedule(failure == null ? timeFor(scannedBytes) : IDLE_PAUSE, this::step);
            }
        });
    }

    /** A step costs a log entry and some calls even for an empty range, so it is charged at least a page. */
    private Duration timeFor(long scannedBytes) {
        flow.setLimits(LEAST_BYTES_PER_SECOND, cluster.settings().get(Setting.CHECK_RATE));
        flow.charge(Math.max(scannedBytes, PAGE_BYTES));
        return flow.delay();
    }

    /** Gives the bytes that this node scanned. */
    private CompletableFuture<Long> compareNextPage() {
        Ranges.LeaseTime leases = ranges.leaseTime();
        if (leases.spans().isEmpty()) {
            return completedFuture(0L);
        }
        Key start = nextLedKey(leases.spans());
        Route route = ranges.route(start);
        if (route == null) {
            return completedFuture(0L);
        }
        RangeDescriptor range = route.range();
        next = range.span().end();
        return hasher.firstPart(range.span().withStart(start), leases.timestamp(), PAGE_BYTES)
                .thenCompose(page -> {
                    next = page.span().end();
                    return askVoters(range, page, leases.timestamp())
                            .thenCompose(hashes -> {
                                hasher.requireKept(page.span(), leases.timestamp());
                                return judge(range, hashes, leases.timestamp());
                            })
                            .thenApply(_ -> page.scannedBytes());
                });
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

    /** Gives this node's hash, and those of the voters that answer. */
    private CompletableFuture<Map<Integer, Hash>> askVoters(RangeDescriptor range, Hashed own, long asOf) {
        Map<Integer, Hash> hashes = new TreeMap<>(Map.of(cluster.nodeId(), own.hash()));
        return Futures.all(range.voters().stream()
                        .filter(voter -> voter != cluster.nodeId())
                        .map(voter -> cluster.call(voter, new HashSpan(own.span(), asOf), TIMEOUT)
                                .thenAccept(hash -> hashes.put(voter, hash))
                                .exceptionally(_ -> null))
                        .toList())
                .thenApply(_ -> hashes);
    }

    private CompletableFuture<?> judge(RangeDescriptor range, Map<Integer, Hash> hashes, long asOf) {
        if (hashes.values().stream().distinct().count() == 1) {
            return completedFuture(true);
        }
        int majority = range.voters().size() / 2 + 1;
        List<Integer> right = hashes.keySet().stream()
                .filter(node -> Collections.frequency(hashes.values(), hashes.get(node)) >= majority)
                .toList();
        if (right.isEmpty()) {
            return report(range, RangeDescriptor.NO_NODE, hashes.keySet(), asOf);
        }
        int wrong = hashes.keySet().stream()
                .filter(node -> !right.contains(node))
                .findFirst()
                .orElseThrow();
        return CompletableFuture.allOf(
                report(range, wrong, List.of(wrong), asOf), rebuild(range, wrong, right.getFirst()));
    }

    /** The whole range is suspect, since the rest of it is not compared before it is rebuilt. */
    private CompletableFuture<?> report(RangeDescriptor range, int wrong, Collection<Integer> suspects, long asOf) {
        return exposure.backupsReadFrom(suspects, range.span())
                .handle((backups, _) -> new Mismatch(range.id(), wrong, asOf, backups))
                .thenCompose(mismatch -> {
                    LOG.error("Replicas differ: {}", mismatch.describe());
                    return cluster.callLeader(new Mismatches.ReportMismatch(mismatch));
                });
    }

    /** Copies come from the leader, so a node that is wrong itself first hands its lease to one that is right. */
    private CompletableFuture<?> rebuild(RangeDescriptor range, int wrong, int right) {
        // If the repair fails, or the range has changed meanwhile, the next step finds the difference again.
        next = range.span().start();
        Route current = ranges.route(range.span().start());
        if (current == null || !current.range().equals(range)) {
            return completedFuture(false);
        }
        int source = wrong == cluster.nodeId() ? right : cluster.nodeId();
        return Futures.on(cluster.loop(), ranges.change(range.id(), new RangeChange.MoveLease(source)))
                .thenCompose(_ -> cluster.call(wrong, new DiscardReplica(range.id()), TIMEOUT));
    }
}
