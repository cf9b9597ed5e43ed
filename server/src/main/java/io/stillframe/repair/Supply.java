package io.stillframe.repair;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Lineage;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.continuous.OpeningIds;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a repair has besides the survivors.
 *
 * @param collection the one with the cluster's newest backup, if any has one
 * @param through the time of that backup, or 0
 * @param historyFrom how far back a span that comes from it alone would reach
 * @param gapUntil incrementals lead to that backup from no survivor that is sealed up to this time, and from every later one
 * @param bornAt when the cluster last opened with all keys of another, or 0. Its earlier backups are of no use
 * @param chainsEndAt the time of the repair if a schedule's collection was not read, and so may hold lost writes; or 0
 * @param restores those that the backups note
 * @param read the URIs of all collections that were read; null from version 0.7.0
 */
record Supply(
        @Nullable Location collection,
        long through,
        long historyFrom,
        long gapUntil,
        long bornAt,
        long chainsEndAt,
        boolean acceptsEmpty,
        List<RunningRestore> restores,
        @Nullable List<String> read) {

    /**
     * Reads the collections that the request allows.
     *
     * @param seals the times up to which the survivors have every version, in rising order
     * @param oldest the cluster's GC threshold
     */
    static CompletableFuture<Supply> find(
            Archives archives,
            String clusterId,
            RepairRanges request,
            List<Location> ofSchedules,
            List<Long> seals,
            long oldest,
            long bornAt,
            long now) {
        List<Location> asked = asked(request, ofSchedules);
        Supply none = new Supply(
                null,
                0,
                0,
                0,
                bornAt,
                0,
                request.acceptEmpty(),
                List.of(),
                asked.stream().map(Location::uri).toList());
        List<CompletableFuture<Supply>> readings = asked.stream()
                .map(location -> archives.call(location, archive -> {
                            DestinationCheck.requireCollection(archive, location);
                            if (!request.dryRun()) {
                                barRounds(archive, clusterId);
                            }
                            return none.from(archive, location, clusterId, seals, oldest);
                        })
                        .exceptionallyCompose(failure -> Futures.failed(
                                ErrorCode.ERR,
                                "cannot read the backups in %s: %s. Mend that, name another collection with --from, or repair --without-backup"
                                        .formatted(
                                                location.uri(),
                                                Trouble.of(failure).reason()))))
                .toList();
        return Futures.all(readings).thenApply(all -> {
            Supply newest =
                    all.stream().max(Comparator.comparingLong(Supply::through)).orElse(none);
            Location used = newest.collection;
            if (used == null && request.from() != null) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        request.from() + " has no backup of this cluster"
                                + (bornAt == 0
                                        ? ". Check its location"
                                        : " since it was restored or promoted, at " + Timestamps.format(bornAt)
                                                + ". Check its location, or repair --without-backup"));
            }
            boolean readAll = ofSchedules.stream()
                    .allMatch(own ->
                            asked.contains(own) || (used != null && used.uri().equals(own.uri())));
            return new Supply(
                    used,
                    newest.through,
                    newest.historyFrom,
                    newest.gapUntil,
                    newest.bornAt,
                    readAll ? 0 : now,
                    request.acceptEmpty(),
                    newest.restores,
                    none.read);
        });
    }

    static List<Location> asked(RepairRanges request, List<Location> ofSchedules) {
        return request.from() != null
                ? List.of(Location.parse(request.from(), request.keyFile()))
                : request.withoutBackup() ? List.of() : ofSchedules;
    }

    private Supply from(Archive archive, Location location, String clusterId, List<Long> seals, long oldest) {
        Chain chain = archive.lineage().reachingBackTo(clusterId, oldest);
        return chain == null || chain.asOf() < bornAt
                ? this
                : new Supply(
                        location,
                        chain.asOf(),
                        chain.backups().getFirst().firstRestorable(),
                        gapUntil(archive.lineage(), clusterId, seals, chain.asOf()),
                        Math.max(bornAt, archive.lineage().birthIn(chain, clusterId)),
                        0,
                        acceptsEmpty,
                        archive.lineage().restoresIn(chain),
                        read);
    }

    /** By halving, since each try reads manifests, and there may be thousands of survivors. */
    private static long gapUntil(Lineage lineage, String clusterId, List<Long> seals, long through) {
        int beforeGap = 0;
        for (int end = seals.size(); beforeGap < end; ) {
            int middle = (beforeGap + end) >>> 1;
            long seal = seals.get(middle);
            if (seal >= through || lineage.between(clusterId, seal, through) != null) {
                end = middle;
            } else {
                beforeGap = middle + 1;
            }
        }
        return beforeGap == 0 ? 0 : seals.get(beforeGap - 1);
    }

    /** An attempt with the earlier supply may yet succeed, so chains that it has ended stay ended. */
    Supply after(Supply earlier) {
        return new Supply(
                collection,
                through,
                historyFrom,
                gapUntil,
                bornAt,
                Math.max(chainsEndAt, earlier.chainsEndAt),
                acceptsEmpty,
                restores,
                read);
    }

    List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (collection != null) {
            notes.add("The backups in %s reach %s.".formatted(collection.uri(), Timestamps.format(through)));
        }
        if (chainsEndAt > 0) {
            notes.add(
                    "A schedule's collection is not read, and may hold lost writes. So schedules go on from a new full.");
        }
        return notes;
    }

    /**
     * An unfinished round may hold lost writes, and a node that was only frozen would complete it when it wakes.
     * One that only lacks its entry in the log is read instead.
     */
    private static void barRounds(Archive archive, String clusterId) {
        Predicate<String> unpublished = id -> OpeningIds.isRoundOrOpening(id, clusterId);
        try {
            List<String> unfinished = archive.deletions().unfinished();
            Set<String> complete = Set.copyOf(archive.beyondTheLog());
            unfinished.stream()
                    .filter(unpublished.and(id -> !complete.contains(id)))
                    .forEach(archive.deletions()::discard);
        } catch (ArchiveException failure) {
            // That the nodes may not delete here is no reason to leave keys lost.
            if (!(failure instanceof SetupException || failure.isReadOnly())) {
                throw failure;
            }
        }
    }
}
