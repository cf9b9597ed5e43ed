package io.stillframe.audit;

import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Span;
import io.stillframe.range.ExportTrail;
import io.stillframe.range.ExportTrail.Period;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the backups that may hold what a wrong replica gave them: those that ran while exports read it. */
public final class Exposure {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** A job's times are the metadata leader's, and a read's time is that of its node. */
    private static final long SKEW_NANOS = Duration.ofSeconds(1).toNanos();

    /** A backup that is complete or may become so, and the timestamps between which its job ran. */
    public record Backup(String name, long startedAt, long endedAt) {
        /** One that any replica may have fed, since nothing records when it ran. */
        public static Backup atAnyTime(String name) {
            return new Backup(name, 0, Long.MAX_VALUE - SKEW_NANOS);
        }

        boolean ranDuring(Period period) {
            return period.overlaps(new Period(startedAt - SKEW_NANOS, endedAt + SKEW_NANOS));
        }
    }

    record ListReads(Span span) implements Call<Reads> {}

    record Reads(List<Period> periods) {}

    private final Cluster cluster;
    private final Supplier<CompletableFuture<List<Backup>>> backups;

    Exposure(Cluster cluster, ExportTrail trail, Supplier<CompletableFuture<List<Backup>>> backups) {
        this.cluster = cluster;
        this.backups = backups;
        cluster.handle(
                ListReads.class,
                Role.NODE,
                call -> CompletableFuture.completedFuture(new Reads(trail.readsOf(call.span()))));
    }

    /** Oldest first. A node that cannot say when it was read counts as read by all. */
    CompletableFuture<List<String>> backupsReadFrom(Collection<Integer> nodes, Span span) {
        List<CompletableFuture<List<Period>>> answers = nodes.stream()
                .map(node -> cluster.call(node, new ListReads(span), TIMEOUT)
                        .thenApply(Reads::periods)
                        .exceptionally(_ -> List.of(Period.ALWAYS)))
                .toList();
        return Futures.all(answers)
                .thenCompose(reads -> backups.get()
                        .thenApply(all -> all.stream()
                                .filter(backup ->
                                        reads.stream().flatMap(List::stream).anyMatch(backup::ranDuring))
                                .map(Backup::name)
                                .toList()));
    }
}
