package io.stillframe.backup.export;

import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.export.SpanHasher.Hash;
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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares replicas in the background. Each node walks through the ranges that it leads, a page at a time, and has every
 * voter hash that page as of one timestamp. A replica that a majority contradicts is thrown away and copied again.
 */
public final class ReplicaAudit implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaAudit.class);

    private static final Duration TICK = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    record HashSpan(Span span, long asOf) implements Call<Hash> {}

    record DiscardReplica(long rangeId) implements Call<Discarding> {}

    record Discarding() {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final SpanHasher hasher;
    private final Loop.Timer ticking;
    private Key next = Key.EMPTY;
    private long idleSinceNanos;
    private boolean busy;

    public ReplicaAudit(Cluster cluster, Ranges ranges, Admission admission) {
        this.cluster = cluster;
        this.ranges = ranges;
        hasher = new SpanHasher(cluster.loop(), ranges.sealedData(), admission);
        cluster.handle(HashSpan.class, Role.NODE, call -> hasher.hash(call.span(), call.asOf()));
        cluster.handle(DiscardReplica.class, Role.NODE, call -> {
            ranges.discardData(call.rangeId());
            return CompletableFuture.completedFuture(new Discarding());
        });
        idleSinceNanos = cluster.loop().nanoTime();
        ticking = cluster.loop().repeat(TICK, this::tick);
    }

    @Override
    public void close() {
        ticking.cancel();
    }

    private void tick() {
        long pauseNanos = cluster.settings().get(Setting.CHECK_EVERY).toNanos();
        if (!busy && cluster.loop().nanoTime() - idleSinceNanos >= pauseNanos) {
            busy = true;
            // A page that could not be compared, because its range moved or a node was down, has its turn next time
            // round.
            Futures.attempt(this::compareNextPage).whenComplete((_, _) -> {
                busy = false;
                idleSinceNanos = cluster.loop().nanoTime();
            });
        }
    }

    private CompletableFuture<Void> compareNextPage() {
        Ranges.LeaseTime leases = ranges.leaseTime();
        Key start = nextLedKey(leases.spans());
        Route route = ranges.route(start);
        if (leases.spans().isEmpty() || route == null) {
            return CompletableFuture.completedFuture(null);
        }
        RangeDescriptor range = route.range();
        next = range.span().end();
        return hasher.firstPart(range.span().withStart(start), leases.timestamp())
                .thenCompose(page -> {
                    next = page.end();
                    return askVoters(range, new HashSpan(page, leases.timestamp()));
                })
                .thenCompose(hashes -> judge(range, hashes));
    }

    private Key nextLedKey(List<Span> led) {
        Span ahead = Span.ALL.withStart(next);
        return led.stream()
                .filter(ahead::overlaps)
                .map(ahead::intersect)
                .findFirst()
                .or(() -> led.stream().findFirst())
                .orElse(Span.ALL)
                .start();
    }

    /** Gives the hashes of the voters that answer. */
    private CompletableFuture<Map<Integer, Hash>> askVoters(RangeDescriptor range, HashSpan call) {
        Map<Integer, Hash> hashes = new TreeMap<>();
        return Futures.all(range.voters().stream()
                        .map(voter -> cluster.call(voter, call, TIMEOUT)
                                .thenAccept(hash -> hashes.put(voter, hash))
                                .exceptionally(_ -> null))
                        .toList())
                .thenApply(_ -> hashes);
    }

    private CompletableFuture<Void> judge(RangeDescriptor range, Map<Integer, Hash> hashes) {
        int majority = range.voters().size() / 2 + 1;
        List<Integer> right = hashes.keySet().stream()
                .filter(node -> Collections.frequency(hashes.values(), hashes.get(node)) >= majority)
                .toList();
        List<Integer> wrong =
                hashes.keySet().stream().filter(node -> !right.contains(node)).toList();
        if (hashes.values().stream().distinct().count() > 1) {
            if (!right.isEmpty()) {
                return rebuild(range.id(), wrong.getFirst(), right.getFirst());
            }
            LOG.error("The replicas of range {} differ, and no majority says which is right: {}", range.id(), hashes);
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Copies come from the leader, so one that is wrong first hands its lease to one that is right. */
    private CompletableFuture<Void> rebuild(long rangeId, int wrong, int right) {
        LOG.error(
                "Node {}'s replica of range {} differs from the others, and is rebuilt. Check that machine",
                wrong,
                rangeId);
        return Futures.on(cluster.loop(), ranges.change(rangeId, new RangeChange.MoveLease(right)))
                .thenCompose(_ -> cluster.call(wrong, new DiscardReplica(rangeId), TIMEOUT))
                .thenAccept(_ -> {});
    }
}
