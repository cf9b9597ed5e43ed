package io.stillframe.backup.export;

import io.stillframe.audit.ReplicaAudit;
import io.stillframe.backup.work.Extent;
import io.stillframe.environment.Courtesy;
import io.stillframe.environment.Environment;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Release;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.mvcc.SpareBuffers;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.Ranges;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a second replica confirm each page of a backup, so that one which differs despite good checksums feeds none. The
 * other node reads outside its export queue: the page has waited for its turn and paid for its bytes where it was read.
 */
public final class SecondOpinions {
    private static final Logger LOG = LoggerFactory.getLogger(SecondOpinions.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ASK_ANOTHER_AFTER = Duration.ofMillis(500);
    private static final Duration AVOID_FOR = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final PageLimits PAGE = new PageLimits(1 << 20, 16_384);
    private static final int THREADS = 2;
    private static final int WAITING_MAX = 1024;

    record ChecksumExtent(Extent extent, Selection selection) implements Call<PageChecksum> {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final SealedData data;
    private final Executor workers;
    private final Map<Integer, Long> slowAtNanos = new HashMap<>();
    private int waiting;

    /** Call this on the control loop. All else is on the cluster's own. */
    public SecondOpinions(Environment environment, Cluster cluster, Ranges ranges) {
        this.cluster = cluster;
        this.ranges = ranges;
        this.data = ranges.integrity().data();
        this.workers = environment.newBackgroundWorkers("second-opinion", THREADS);
        cluster.handle(ChecksumExtent.class, Role.NODE, this::answer);
    }

    /**
     * Completes once another voter has the same versions, or at once if there is none or some node runs an earlier
     * release. Fails with UNAVAILABLE if none has, so that the extent is read elsewhere.
     */
    CompletableFuture<Void> confirm(Extent extent, Selection selection, PageChecksum read) {
        if (cluster.release() < Release.V0_6) {
            return CompletableFuture.completedFuture(null);
        }
        Inquiry inquiry = new Inquiry(new ChecksumExtent(extent, selection), read);
        inquiry.begin();
        return inquiry.result;
    }

    private CompletableFuture<PageChecksum> answer(ChecksumExtent call) {
        if (waiting >= WAITING_MAX) {
            return Futures.failed(ErrorCode.OVERLOADED, "too many pages wait to be confirmed");
        }
        waiting++;
        CompletableFuture<PageChecksum> checksum = data.awaitSealed(
                        call.extent().start().key(), call.selection().to())
                .thenApplyAsync(_ -> read(call.extent(), call.selection()), workers);
        return Futures.on(cluster.loop(), checksum).whenComplete((_, _) -> waiting--);
    }

    private PageChecksum read(Extent extent, Selection selection) {
        PageChecksum.Builder checksum = new PageChecksum.Builder();
        for (Cursor cursor = extent.start(); cursor != null && extent.endsAfter(cursor); ) {
            Page page = data.read(cursor, extent.span().end(), selection, PAGE);
            extent.packsIn(page).forEach(pack -> {
                checksum.add(pack);
                SpareBuffers.giveBack(pack);
                Courtesy.giveWay();
            });
            cursor = page.resume();
        }
        return checksum.build();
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
            cluster.call(node, call, TIMEOUT).whenComplete((theirs, _) -> {
                impatience.cancel();
                unanswered--;
                onAnswer(route, node, theirs);
            });
        }

        private void onAnswer(Route route, int node, @Nullable PageChecksum theirs) {
            if (read.equals(theirs)) {
                result.complete(null);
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
