package io.stillframe.archive;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.Holds;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes the rounds that wider incrementals have replaced, once those have been read back. A reader needs no hold against this: every chain to a time
 * gives the same state, so one that has lost a round is simply opened again. Only a reader with an earlier key does. See journal/continuous-backup.md.
 */
record FoldedRounds(
        Destination destination, Manifests manifests, Keyring keys, Holds holds, Intents intents, Eraser eraser) {

    /** Uses only the incrementals that end by the time, which gives readers a while to finish. Returns what went.
     * Object Lock keeps no round, since the moments stay in a backup that is locked for longer. */
    List<String> delete(String clusterId, long endedBy, Evidence evidence) {
        // First, or the rounds that pile up would have their replacements read back again and again.
        destination.requireRightToDelete();
        Set<String> going = intents.beingDeleted();
        Contents contents = manifests.readNewButLost();
        long heldFrom = holds.oldest(clusterId, endedBy).map(Holds.Hold::from).orElse(Long.MAX_VALUE);
        List<String> folded = new ArrayList<>();
        Set<Manifest> replacements = new LinkedHashSet<>();
        Set<String> complete = contents.backups().stream().map(Manifest::id).collect(Collectors.toSet());
        List<String> unfinished =
                destination.foldersWithFiles(Layout.DATA, id -> RoundId.isRound(id) && !complete.contains(id));
        List<String> stored = Stream.concat(complete.stream(), unfinished.stream())
                .sorted()
                .filter(id -> !contents.unreadable().contains(id))
                .toList();
        RestorableTimes timeline = new RestorableTimes(contents.backups()).without(going);
        replaced(stored, timeline, keys, clusterId, endedBy, heldFrom).forEach((id, wider) -> {
            if (evidence.askFor(wider)) {
                folded.add(id);
                replacements.addAll(wider);
            }
        });
        boolean erased = !folded.isEmpty()
                && eraser.eraseInFavourOf(replacements, folded.reversed(), "fold-" + endedBy, () -> true);
        return erased ? folded : List.of();
    }

    /** Those of the ids that are rounds and may go, in the same order, each with the backups that replace it. */
    static Map<String, List<Manifest>> replaced(
            List<String> ids, RestorableTimes timeline, Keyring keys, String clusterId, long endedBy, long heldFrom) {
        RestorableTimes ended = timeline.only(backup -> backup.encrypted() == keys.encrypts()
                && backup.clusterId().equals(clusterId)
                && backup.asOf() <= endedBy);
        // Later plain backups may need a plain round, and nothing encrypted stands in for it. It waits for pruning.
        Set<String> kept = timeline.backupsOf(clusterId).stream()
                .filter(backup -> backup.encrypted() != keys.encrypts()
                        || (backup.asOf() > heldFrom && !Objects.equals(backup.keyId(), keys.givenId())))
                .map(Manifest::id)
                .collect(Collectors.toSet());
        Map<String, List<Manifest>> replaced = new LinkedHashMap<>();
        for (String id : ids) {
            RoundId round = RoundId.parse(id);
            List<Manifest> wider = round == null ? List.of() : ended.replacing(round);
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
