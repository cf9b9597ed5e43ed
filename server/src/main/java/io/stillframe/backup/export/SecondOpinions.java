package io.stillframe.backup.export;

import io.stillframe.audit.ReplicaAudit;
import io.stillframe.backup.export.SecondReadings.ChecksumExtent;
import io.stillframe.backup.work.Extent;
import io.stillframe.meta.Cluster;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a second replica confirm each page of a backup, so that one which differs despite good checksums feeds none.
 * {@link SecondReadings} answers on the other node.
 */
public final class SecondOpinions {
    private static final Logger LOG = LoggerFactory.getLogger(SecondOpinions.class);

    private static final Duration ASK_ANOTHER_AFTER = Duration.ofMillis(500);
    private static final Duration AVOID_FOR = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final Ranges ranges;
    private final Map<Integer, Long> slowAtNanos = new HashMap<>();

    public SecondOpinions(Cluster cluster, Ranges ranges) {
        this.cluster = cluster;
        this.ranges = ranges;
    }

    /**
     * Completes once another voter has the same versions, or at once if there is none. It also completes if
     * this is the last readable copy: one voter's is damaged, and the others do not
     * answer. Otherwise it fails with UNAVAILABLE, so that the extent is read elsewhere.
     */
    CompletableFuture<Void> confirm(Extent extent, Selection selection, PageChecksum read) {
        Inquiry inquiry = new Inquiry(new ChecksumExtent(extent, selection), read);
        inquiry.begin();
        return inquiry.result;
    }

    private boolean wasSlow(int node) {
        Long atNanos = slowAtNanos.get(node);
        return atNanos != null && cluster.loop().nanoTime() - atNanos < AVOID_FOR.toNanos();
    }

    /** Asks the other voters in turn, the leaseholder last, since it serves the range's requests. */
    private final class Inquiry {
        final CompletableFuture<Void> result = new CompletableFuture<>();

        private final ChecksumExtent call;
        private final PageChecksum read;
        private final long startNanos = cluster.loop().nanoTime();
        private final Deque<Integer> toAsk = new ArrayDeque<>();
        private int unanswered;
        private boolean contradicted;
        private boolean damagedElsewhere;

        Inquiry(ChecksumExtent call, PageChecksum read) {
            this.call = call;
            this.read = read;
        }

        void begin() {
            Route route = ranges.route(call.extent().start().key());
            if (route == null) {
                fail("its replica has moved");
                return;
            }
            route.range().voters().stream()
                    .filter(voter -> voter != cluster.nodeId())
                    .sorted(Comparator.comparing(SecondOpinions.this::wasSlow)
                            .thenComparing(voter -> voter == route.leader()))
                    .forEach(toAsk::add);
            if (toAsk.isEmpty()) {
                result.complete(null);
            }
            askNext(route);
        }

        private void askNext(Route route) {
            Integer node = result.isDone() ? null : toAsk.poll();
            if (node == null) {
                return;
            }
            unanswered++;
            Loop.Timer impatience = cluster.loop().schedule(ASK_ANOTHER_AFTER, () -> {
                slowAtNanos.put(node, cluster.loop().nanoTime());
                askNext(route);
            });
            cluster.call(node, call, SecondReadings.TIMEOUT).whenComplete((theirs, _) -> {
                impatience.cancel();
                unanswered--;
                onAnswer(route, node, theirs);
            });
        }

        private void onAnswer(Route route, int node, @Nullable PageChecksum theirs) {
            if (read.equals(theirs)) {
                result.complete(null);
            } else if (PageChecksum.UNREADABLE.equals(theirs)) {
                damagedElsewhere = true;
            } else if (theirs == null) {
                slowAtNanos.put(node, cluster.loop().nanoTime());
            } else {
                contradicted = true;
                LOG.error(
                        "A page of a backup from range {} differs between this node and node {}",
                        route.range().id(),
                        node);
                ReplicaAudit.lookAgain(
                        cluster, route.range(), call.extent().start().key());
            }
            if (!toAsk.isEmpty()) {
                askNext(route);
            } else if (unanswered == 0 && !result.isDone()) {
                onUnconfirmed(route);
            }
        }

        private void onUnconfirmed(Route route) {
            if (contradicted) {
                fail("its replica of range " + route.range().id() + " differs from another");
            } else if (damagedElsewhere) {
                LOG.warn(
                        "A page of a backup from range {} is taken unconfirmed, since no other replica can read it",
                        route.range().id());
                result.complete(null);
            } else if (cluster.loop().nanoTime() - startNanos > PATIENCE.toNanos()) {
                fail("no other replica of range " + route.range().id() + " answers");
            } else {
                cluster.loop().schedule(RETRY_PAUSE, this::begin);
            }
        }

        private void fail(String reason) {
            result.completeExceptionally(
                    new StillframeException(ErrorCode.UNAVAILABLE, "a page could not be confirmed, since " + reason));
        }
    }
}
