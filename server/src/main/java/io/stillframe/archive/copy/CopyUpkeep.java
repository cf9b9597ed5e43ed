package io.stillframe.archive.copy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.ReadBack;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.prune.Evidence;
import io.stillframe.archive.prune.FoldedRounds;
import io.stillframe.archive.prune.Notices;
import io.stillframe.archive.prune.Pruner;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that is ever deleted in a copy: folded rounds, what its own retention lets go, and the files of transfers that can
 * never end. The rules are those of any collection, so what stays is read back first, a part at a time.
 */
final class CopyUpkeep {
    /** So long a reader has to finish with a round. */
    private static final Duration FOLD_DELAY = Duration.ofSeconds(30);

    private static final int PARTS_AT_ONCE = 4;

    /** So long a backup that could not be read back is left alone, since each try may read terabytes. */
    private static final Duration RETRY_AFTER = Duration.ofHours(1);

    /** A copy that could not delete has millions of folders. So a sweep lists only so many, and goes on from there the next time. */
    private static final int FOLDERS_PER_SWEEP = 20_000;

    /** Each costs a few requests, during which nothing is copied. */
    private static final int UNLISTED_PER_SWEEP = 200;

    private record Obstacle(String why, long until) {}

    private record Reading(String id, ReadBack backup, Queue<Span> spans, List<ReadBack.Part> parts) {}

    private final Archive copy;
    private final Executor executor;
    private final Set<String> readBack = new HashSet<>();
    private final Delegations delegations;
    private final Map<String, Obstacle> obstacles = new TreeMap<>();
    private final LeftoverRounds leftovers;
    private @Nullable Reading reading;
    private long foldedBy;
    private boolean mayDelete;
    private String sweptTo = "";

    /** The rounds that the last sweep found unlisted, and that a fold may take. */
    private List<RoundId> unlistedRounds = List.of();

    CopyUpkeep(Archive copy, Executor executor, Delegations delegations) {
        this.delegations = delegations;
        this.copy = copy;
        this.executor = executor;
        leftovers = new LeftoverRounds(copy);
    }

    /** Somebody has just read this one back, or failed to. */
    void onReadBack(String id, @Nullable ArchiveException failure, long now) {
        if (failure == null) {
            readBack.add(id);
            obstacles.remove(id);
        } else {
            String why = "backup " + id + " could not be read back: " + failure.getMessage();
            obstacles.put(
                    id,
                    failure.mayPass()
                            ? new Obstacle(why, now + FOLD_DELAY.toNanos())
                            : new Obstacle(
                                    why + ". After `backup verify` on the copy, it is mended",
                                    now + RETRY_AFTER.toNanos()));
        }
    }

    /** Why something stays that should go. */
    Stream<String> obstacles() {
        return obstacles.values().stream().map(Obstacle::why);
    }

    void keepOnly(Set<String> listed) {
        readBack.retainAll(listed);
        obstacles.keySet().retainAll(listed);
    }

    /** Goes on for about this many bytes, and prunes only with a sanction. False once nothing is left that it can do now. */
    boolean advance(Retention retention, long bytes, long now, @Nullable Sanction sanction) {
        Reading present = reading;
        if (present != null) {
            reading = null;
            try {
                read(present, bytes, now);
            } catch (ArchiveException failure) {
                onReadBack(present.id(), failure, now);
            }
            return true;
        }
        Evidence evidence = new Evidence(readBack);
        copy.deletions().finishDeleting();
        fold(retention.clusterId(), now, evidence);
        if (sanction != null && retention.keepFrom() > Long.MIN_VALUE) {
            new Pruner(holds(), copy.eraser(), copy.merges().proofs(), CopyUpkeep::isCopyOf)
                    .prune(retention, evidence, sanction);
        }
        if (evidence.isSpent()) {
            readBack.clear();
            obstacles.clear();
            return false;
        }
        for (String id : evidence.wanted()) {
            Obstacle obstacle = obstacles.get(id);
            if (obstacle != null && now < obstacle.until()) {
                continue;
            }
            BackupSummary summary = copy.listed(id);
            if (delegations.isForOthers(summary)) {
                delegations.readBack(summary, copy);
            } else {
                ReadBack backup = copy.deletions().readBack(id);
                reading = new Reading(id, backup, new ArrayDeque<>(backup.spans(Key.EMPTY, 1)), new ArrayList<>());
                return true;
            }
        }
        return false;
    }

    /** Call it before each reading of the copy's whole log, which it keeps short. */
    void keepLogShort(long now) {
        boolean isForbidden = false;
        try {
            copy.destination().requireRightToDelete();
            mayDelete = true;
        } catch (ArchiveException failure) {
            // Copying goes on. A fold or a pruning that meets the same failure reports it.
            mayDelete = false;
            isForbidden = failure instanceof SetupException;
        }
        leftovers.unlist(now - FOLD_DELAY.toNanos(), !isForbidden);
    }

    /** Deletes the files of the backups that the source let go before they were complete here, and the notices about such backups. */
    void sweep(Archive source) {
        if (!mayDelete) {
            return;
        }
        copy.eraser()
                .notices()
                .sweep(
                        Notices.Kind.ERASING,
                        () -> source.inventory().snapshot(Scope.ALL).ids());
        List<String> folders = copy.destination().listAfter(Layout.DATA, sweptTo, FOLDERS_PER_SWEEP);
        Set<String> listed = copy.inventory().snapshot(Scope.ALL).ids();
        List<String> unlisted = folders.stream()
                .filter(id -> Layout.isId(id) && !listed.contains(id))
                .limit(UNLISTED_PER_SWEEP)
                .toList();
        sweptTo = unlisted.size() == UNLISTED_PER_SWEEP
                ? unlisted.getLast()
                : folders.size() >= FOLDERS_PER_SWEEP ? folders.getLast() : "";
        // A versioned bucket may go on showing a folder whose files have been deleted.
        List<String> unfinished = unlisted.stream()
                .filter(id -> !copy.destination().listFirst(Layout.folderOf(id)).isEmpty())
                .toList();
        unlistedRounds = unfinished.stream()
                .flatMap(id -> Stream.ofNullable(RoundId.parse(id)))
                .toList();
        if (unfinished.isEmpty()) {
            return;
        }
        // Both after the listing, which then has no job of a new owner, and no backup that is too new for the source's
        // log.
        CopyIdentity.requireCopy(copy.inventory().log().identity());
        Set<String> offered = source.inventory().snapshot(Scope.ALL).ids();
        unlessForbidden(() -> unfinished.stream()
                .filter(id -> !offered.contains(id) && !copy.eraser().hasManifestThatCounts(id))
                .forEach(copy.eraser()::discard));
    }

    private void fold(String clusterId, long now, Evidence evidence) {
        long endedBy = now - FOLD_DELAY.toNanos();
        unlessForbidden(() -> {
            Inventory inventory = copy.inventory();
            long newest = inventory.snapshot(new Scope(_ -> true)).backups().stream()
                    .mapToLong(backup -> backup.asOf())
                    .max()
                    .orElse(0);
            long since = unlistedRounds.stream()
                    .mapToLong(RoundId::from)
                    .reduce(Math.max(0, foldedBy - Scope.RECENT_NANOS), Math::min);
            new FoldedRounds(copy.destination(), inventory.keys(), holds(), copy.eraser(), CopyUpkeep::isCopyOf)
                    .delete(
                            clusterId,
                            since,
                            endedBy,
                            evidence,
                            () -> unlistedRounds.stream().map(RoundId::toString).toList());
            unlistedRounds = evidence.wanted().isEmpty() ? List.of() : unlistedRounds;
            foldedBy = evidence.wanted().isEmpty() ? Math.min(endedBy, newest) : foldedBy;
        });
    }

    private void read(Reading present, long bytes, long now) {
        List<ReadBack.Part> parts = present.parts();
        while (parts.size() < PARTS_AT_ONCE && !present.spans().isEmpty()) {
            parts.add(present.backup().part(present.spans().remove()));
        }
        Parallel<Long> checks = new Parallel<>(executor, _ -> {});
        parts.forEach(part -> checks.submit(() -> part.check(Math.max(1, bytes / PARTS_AT_ONCE))));
        checks.awaitAll();
        parts.removeIf(ReadBack.Part::isDone);
        if (parts.isEmpty() && present.spans().isEmpty()) {
            onReadBack(present.id(), null, now);
        } else {
            reading = present;
        }
    }

    private ReaderHolds holds() {
        return new ReaderHolds(copy.destination());
    }

    /** A copy is safest with a key that may not delete. Only a retention is then in trouble. */
    private static void unlessForbidden(Runnable deletion) {
        try {
            deletion.run();
        } catch (SetupException forbidden) {
            // The files stay, and do no harm.
        }
    }

    private static boolean isCopyOf(CollectionState now, String clusterId) {
        Identity identity = now.entry().identity();
        return identity != null && identity.isCopy() && identity.cluster().equals(clusterId);
    }
}
