package io.stillframe.archive;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.Holds;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Deletes the rounds that wider incrementals have replaced, once those have been read back. A reader needs no hold against this: every chain to a time
 * gives the same state, so one that has lost a round is simply opened again. Only a reader with an earlier key does. See journal/continuous-backup.md.
 */
record FoldedRounds(
        Destination destination, Manifests manifests, Keyring keys, Holds holds, Intents intents, Eraser eraser) {

    /** Uses only the incrementals that end by the time, which gives readers a while to finish. Returns what went. */
    List<String> delete(String clusterId, long endedBy, Evidence evidence) {
        Set<String> going = intents.beingDeleted();
        Contents contents = manifests.readNewButLost();
        RestorableTimes timeline = new RestorableTimes(contents.backups()).without(going);
        RestorableTimes ended = timeline.encrypted(keys.encrypts())
                .only(backup -> backup.clusterId().equals(clusterId) && backup.asOf() <= endedBy);
        Set<String> ofOtherLine = timeline.encrypted(!keys.encrypts()).backupsOf(clusterId).stream()
                .map(Manifest::id)
                .collect(Collectors.toSet());
        long heldFrom = holds.oldest(clusterId, endedBy).map(Holds.Hold::from).orElse(Long.MAX_VALUE);
        Set<String> heldUnderEarlierKey = timeline.backupsOf(clusterId).stream()
                .filter(backup -> backup.asOf() > heldFrom && !Objects.equals(backup.keyId(), keys.givenId()))
                .map(Manifest::id)
                .collect(Collectors.toSet());
        List<String> folded = new ArrayList<>();
        Set<Manifest> replacements = new LinkedHashSet<>();
        for (String id : destination.list(Layout.DATA)) {
            RoundId round = RoundId.parse(id);
            List<Manifest> wider = round == null ? List.of() : ended.replacing(round);
            // Later plain backups may need a plain round, and nothing encrypted stands in for it. It waits for pruning.
            if (!wider.isEmpty()
                    && !contents.unreadable().contains(id)
                    && !ofOtherLine.contains(id)
                    && !heldUnderEarlierKey.contains(id)
                    && wider.stream().allMatch(keys::opens)
                    && timeline.chainTo(wider.getFirst()) != null
                    && evidence.askFor(wider)) {
                folded.add(id);
                replacements.addAll(wider);
            }
        }
        boolean erased = !folded.isEmpty()
                && eraser.eraseInFavourOf(replacements, folded.reversed(), "fold-" + endedBy, () -> true);
        return erased ? folded : List.of();
    }
}
