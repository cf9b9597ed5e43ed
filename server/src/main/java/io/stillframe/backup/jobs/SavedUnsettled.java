package io.stillframe.backup.jobs;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.UnsettledPeriod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the unsettled periods that a collection has recorded, so that they outlive their cluster. */
public final class SavedUnsettled {
    /** Cluster time takes 2,000 times as long to meet clocks as they were set back, so no such period fits between two looks. */
    private static final int LOOK_FACTOR = 256;

    private SavedUnsettled() {}

    /** The nodes read the collection, since the operator's machine may not reach it. */
    static void serve(Term term) {
        term.leader()
                .handle(
                        RecoveryCalls.ListSavedUnsettled.class,
                        call -> term.archives()
                                .call(
                                        Location.parse(call.uri(), call.keyFile()),
                                        archive -> in(
                                                archive,
                                                call.cluster(),
                                                call.asOf(),
                                                term.cluster().clusterId()))
                                .thenCompose(saved -> saved.isOwn()
                                        ? term.cluster()
                                                .callLeader(new Admin.ListUnsettled())
                                                .thenApply(own -> new Admin.Unsettled(
                                                        Stream.concat(saved.periods().stream(), own.periods().stream())
                                                                .toList()))
                                        : CompletableFuture.completedFuture(new Admin.Unsettled(saved.periods()))));
    }

    /** A cluster knows of periods in its own history that no backup has yet. */
    private record Saved(List<UnsettledPeriod> periods, boolean isOwn) {}

    private static Saved in(Archive archive, @Nullable String clusterId, long timestamp, String own) {
        Chain holder = unlessRefused(() -> archive.chain(timestamp, clusterId));
        return new Saved(
                in(archive, clusterId, timestamp),
                holder != null && holder.backups().getLast().clusterId().equals(own));
    }

    /**
     * Those of the backup that holds the time. If none does, one may by the time that it is read, so the newest speaks for
     * it. If there is no newest either, whoever reads the collection next will say why. Clocks that are set back unsettle
     * times that were saved before, so later backups are asked too.
     */
    public static List<UnsettledPeriod> in(Archive archive, @Nullable String clusterId, long timestamp) {
        Chain holder = unlessRefused(() -> archive.chain(timestamp, clusterId));
        if (holder == null) {
            return savedAt(archive, clusterId, null);
        }
        String saver = holder.backups().getLast().clusterId();
        List<UnsettledPeriod> periods = savedAt(archive, saver, timestamp);
        long ahead = Duration.ofSeconds(1).toNanos();
        for (BackupSummary later : archive.list()) {
            if (periods.stream().anyMatch(period -> period.contains(timestamp))) {
                break;
            }
            if (later.clusterId().equals(saver) && later.asOf() - timestamp >= ahead) {
                periods = savedAt(archive, saver, later.asOf());
                ahead = LOOK_FACTOR * Math.min(later.asOf() - timestamp, Long.MAX_VALUE / LOOK_FACTOR);
            }
        }
        return periods.stream().anyMatch(period -> period.contains(timestamp))
                ? periods
                : savedAt(archive, saver, null);
    }

    private static List<UnsettledPeriod> savedAt(Archive archive, @Nullable String clusterId, @Nullable Long time) {
        Configuration saved = unlessRefused(() -> archive.configurationOf(archive.chain(time, clusterId)));
        return saved == null ? List.of() : saved.unsettled();
    }

    private static <T> @Nullable T unlessRefused(Supplier<@Nullable T> reading) {
        try {
            return reading.get();
        } catch (ArchiveException refusal) {
            if (refusal.isRetryable()) {
                throw refusal;
            }
            return null;
        }
    }
}
