package io.stillframe.archive.prune;

import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Eraser.Deletion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes the rounds that wider incrementals have replaced, once those have been read back. A reader needs no hold against this: every chain to a time
 * gives the same state, so one that has lost a round is simply opened again. Only a reader with an earlier key does. See journal/continuous-backup.md.
 */
public record FoldedRounds(
        Destination destination,
        Keyring keys,
        ReaderHolds holds,
        Eraser eraser,
        BiPredicate<CollectionState, String> mayDelete) {

    /**
     * Uses only the incrementals that end by the time, which gives readers a while to finish. Returns what went. Object Lock
     * keeps no round, since the moments stay in a backup that is locked for longer.
     *
     * @param since rounds before this time are not looked for
     */
    public List<String> delete(String clusterId, long since, long endedBy, Evidence evidence) {
        return delete(
                clusterId, since, endedBy, evidence, () -> destination.listAfter(Layout.DATA, Layout.idAt(since)));
    }

    /** The same, but of the rounds that have files and are not listed, only those among these ids go. */
    public List<String> delete(
            String clusterId, long since, long endedBy, Evidence evidence, Supplier<List<String>> folders) {
        // First, or the rounds that pile up would have their replacements read back again and again.
        destination.requireRightToDelete();
        List<String> stored = folders.get().stream().filter(RoundId::isRound).toList();
        Map<String, Boolean> hasFiles = new HashMap<>();
        return eraser.deleteReplaced(
                        Scope.chainsFrom(clusterId, keys.encrypts(), since),
                        evidence,
                        view -> choose(view, stored, hasFiles, clusterId, endedBy, evidence))
                .reversed();
    }

    private Deletion choose(
            View view,
            List<String> stored,
            Map<String, Boolean> hasFiles,
            String clusterId,
            long endedBy,
            Evidence evidence) {
        if (!mayDelete.test(view.snapshot(), clusterId)) {
            return Deletion.NONE;
        }
        Set<String> listed =
                view.snapshot().backups().stream().map(BackupSummary::id).collect(Collectors.toSet());
        // What a pinned round needs may go, since its replacement holds the same moments.
        Set<String> pinned = eraser.pins().ids(view.snapshot());
        List<String> rounds = Stream.concat(listed.stream(), stored.stream())
                .filter(id -> isRoundSince(id, view.since()) && !pinned.contains(id))
                .filter(id -> !view.contents().unreadable().contains(id))
                .distinct()
                .sorted()
                .toList();
        long heldFrom =
                holds.oldest(clusterId, endedBy).map(ReaderHolds.Hold::from).orElse(Long.MAX_VALUE);
        List<String> folded = new ArrayList<>();
        Set<BackupSummary> replacements = new LinkedHashSet<>();
        // A deletion goes whole or not at all, and one damaged incremental must not keep the rounds of the others.
        replaced(rounds, view.dependable(), keys, clusterId, endedBy, heldFrom).forEach((id, wider) -> {
            if ((listed.contains(id) || hasFiles.computeIfAbsent(id, this::hasFiles))
                    && evidence.askFor(wider)
                    && wider.stream().allMatch(heir -> view.isFit(heir, Purpose.INHERITING))) {
                folded.add(id);
                replacements.addAll(wider);
            }
        });
        return new Deletion(folded.reversed(), replacements);
    }

    /** An earlier one may be listed without the view's knowing. */
    private static boolean isRoundSince(String id, long since) {
        RoundId round = RoundId.parse(id);
        return round != null && round.asOf() >= since;
    }

    /** A versioned bucket may go on showing a folder whose files have been deleted. */
    private boolean hasFiles(String id) {
        return !destination.listFirst(Layout.folderOf(id)).isEmpty();
    }

    /** Those of the ids that are rounds and may go, in the same order, each with the backups that replace it. */
    public static Map<String, List<BackupSummary>> replaced(
            List<String> ids, RestorableTimes timeline, Keyring keys, String clusterId, long endedBy, long heldFrom) {
        RestorableTimes ended = timeline.only(backup -> backup.encrypted() == keys.encrypts()
                && backup.clusterId().equals(clusterId)
                && backup.asOf() <= endedBy);
        // Later plain backups may need a plain round, and nothing encrypted stands in for it. It waits for pruning.
        Set<String> kept = timeline.backupsOf(clusterId).stream()
                .filter(backup -> backup.encrypted() != keys.encrypts()
                        || (backup.asOf() > heldFrom && !Objects.equals(backup.keyId(), keys.givenId())))
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
        Map<String, List<BackupSummary>> replaced = new LinkedHashMap<>();
        for (String id : ids) {
            RoundId round = RoundId.parse(id);
            List<BackupSummary> wider = round == null ? List.of() : ended.replacing(round);
            if (!wider.isEmpty()
                    && !kept.contains(id)
                    && wider.stream().allMatch(keys::opens)
                    && timeline.reaches(wider.getFirst())) {
                replaced.put(id, wider);
            }
        }
        return replaced;
    }
}
