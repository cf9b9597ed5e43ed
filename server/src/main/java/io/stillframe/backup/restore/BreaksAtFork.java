package io.stillframe.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.history.Break;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.SealedData;
import io.stillframe.range.SealedData.Closures;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the rows that a successor may lack although they are stamped before its fork: those of a load that was under way then, or of
 * a repair's window. It asks the ranges, which remember such periods for longer than the rows of jobs do.
 */
final class BreaksAtFork {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** For the periods of the key's range that contain the time. */
    record FindBreaks(Key key, long time) implements Call<Closures> {}

    private final Cluster cluster;
    private final long forkedAt;
    private @Nullable Closures last;

    BreaksAtFork(Cluster cluster, long forkedAt) {
        this.cluster = cluster;
        this.forkedAt = forkedAt;
    }

    static void serve(Cluster cluster, SealedData data) {
        cluster.handle(FindBreaks.class, Role.NODE, call -> {
            Closures all = data.closuresAt(call.key());
            List<Break> periods = all.periods().stream()
                    .filter(period -> period.contains(call.time()) && period.cause() != Break.Cause.UNDONE_LOAD)
                    .toList();
            return completedFuture(new Closures(all.span(), all.appliedAt(), periods));
        });
    }

    /** The rows must be in key order, also from one call to the next. */
    CompletableFuture<List<Version>> writtenInside(List<Version> rows) {
        if (rows.isEmpty()) {
            return completedFuture(rows);
        }
        return around(rows.getFirst().key()).thenCompose(range -> {
            List<Version> own = rows.stream()
                    .takeWhile(row -> range.span().contains(row.key()))
                    .toList();
            if (own.stream().anyMatch(row -> row.timestamp() > range.appliedAt())) {
                throw new StillframeException(ErrorCode.UNAVAILABLE, "a range has another leader");
            }
            return writtenInside(rows.subList(own.size(), rows.size()))
                    .thenApply(later -> Stream.concat(own.stream().filter(row -> isInside(row, range)), later.stream())
                            .toList());
        });
    }

    private static boolean isInside(Version row, Closures range) {
        return range.periods().stream()
                .anyMatch(period -> period.span().contains(row.key()) && period.contains(row.timestamp()));
    }

    private CompletableFuture<Closures> around(Key key) {
        if (last != null && last.span().contains(key)) {
            return completedFuture(last);
        }
        return cluster.call(cluster.nodeId(), new Locate(key, 1), TIMEOUT)
                .thenCompose(located -> located.routes().stream()
                        .map(Route::leader)
                        .filter(leader -> leader != 0)
                        .findFirst()
                        .map(leader -> cluster.call(leader, new FindBreaks(key, forkedAt), TIMEOUT))
                        .orElseGet(() -> Futures.failed(ErrorCode.UNAVAILABLE, "a range has no leader")))
                .thenApply(found -> last = found);
    }
}
