package io.stillframe.backup.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.admission.Permit;
import io.stillframe.backup.work.Extent;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.environment.Courtesy;
import io.stillframe.meta.Cluster;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.Selection;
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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads pages again for other nodes' {@link SecondOpinions}, in this node's export slots. */
public final class SecondReadings {
    /** The asking node waits no longer, so nothing more is read for it then. */
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final int WAITING_MAX = 1024;

    record ChecksumExtent(Extent extent, Selection selection) implements Call<PageChecksum> {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final SealedData data;
    private final Admission admission;
    private int waiting;

    private SecondReadings(Cluster cluster, Ranges ranges, Admission admission) {
        this.cluster = cluster;
        this.ranges = ranges;
        this.data = ranges.integrity().data();
        this.admission = admission;
    }

    /** Call this on the control loop. All else is on the cluster's own. */
    public static void serve(Cluster cluster, Ranges ranges, Admission admission) {
        cluster.handle(ChecksumExtent.class, Role.NODE, new SecondReadings(cluster, ranges, admission)::answer);
    }

    private CompletableFuture<PageChecksum> answer(ChecksumExtent call) {
        if (waiting >= WAITING_MAX) {
            return Futures.failed(ErrorCode.OVERLOADED, "too many pages wait to be confirmed");
        }
        waiting++;
        Reading reading = new Reading(call.extent(), call.selection());
        Loop.Timer timeout = cluster.loop().schedule(TIMEOUT, () -> reading.abandoned = true);
        Cursor start = call.extent().start();
        return Futures.on(
                        cluster.loop(),
                        data.awaitSealed(start.key(), call.selection().to()))
                .thenCompose(_ -> reading.readFrom(start))
                .exceptionallyCompose(failure -> isDamage(failure, start)
                        ? completedFuture(PageChecksum.UNREADABLE)
                        : CompletableFuture.failedFuture(failure))
                .whenComplete((_, _) -> {
                    timeout.cancel();
                    waiting--;
                });
    }

    /** A damaged replica may also have stopped applying its log, and is then never sealed. */
    private boolean isDamage(Throwable failure, Cursor start) {
        Route route = ranges.route(start.key());
        return Futures.unwrap(failure) instanceof DamagedStoreException
                || (route != null
                        && ranges.integrity()
                                .damage()
                                .needs()
                                .damaged()
                                .contains(route.range().id()));
    }

    private final class Reading {
        private final Extent extent;
        private final Selection selection;
        private final PageChecksum.Builder checksum = new PageChecksum.Builder();
        private volatile boolean abandoned;

        Reading(Extent extent, Selection selection) {
            this.extent = extent;
            this.selection = selection;
        }

        CompletableFuture<PageChecksum> readFrom(@Nullable Cursor cursor) {
            if (cursor == null || !extent.endsAfter(cursor)) {
                return completedFuture(checksum.build());
            }
            return admission
                    .submitPaid(data, permit -> readPage(permit, cursor))
                    .thenCompose(page -> readFrom(page.resume()));
        }

        /** Runs on a worker. */
        private Page readPage(Permit permit, Cursor cursor) {
            if (abandoned) {
                throw new StillframeException(ErrorCode.UNAVAILABLE, "no export slot was free in time");
            }
            return permit.read(cursor, extent.span().end(), selection, extent.onlyWithin(pack -> {
                checksum.add(pack);
                Courtesy.giveWay();
            }));
        }
    }
}
