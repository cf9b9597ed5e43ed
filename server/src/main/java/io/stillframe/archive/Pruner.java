package io.stillframe.archive;

import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Holds;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the backups that have aged out. They are the only way back if the full that replaces them is damaged, so they
 * go only once all of that has been read back. See journal/safe-deletion.md.
 */
record Pruner(Manifests manifests, Keyring keys, Ownership ownership, Holds holds, Intents intents, Eraser eraser) {
    /** Everything from the newest usable full backup at or before the oldest time that anybody needs stays. */
    List<String> prune(Retention retention, Evidence evidence) {
        if (ownership.wasTakenFrom(retention.clusterId())) {
            return List.of();
        }
        Set<String> going = intents.beingDeleted();
        // One that cannot be read stays. From the base's time on, it needs nothing that the base replaces.
        Contents contents = manifests.readAllButLost();
        if (!Collections.disjoint(contents.unreadable(), retention.inUse())) {
            return List.of();
        }
        List<Manifest> ofCluster = new RestorableTimes(contents.backups()).backupsOf(retention.clusterId());
        long keepFrom = oldestNeeded(ofCluster, retention);
        Map<String, Boolean> locked = new HashMap<>();
        Manifest base = baseAmong(
                ofCluster.reversed().stream()
                        .filter(backup -> backup.asOf() <= keepFrom && !going.contains(backup.id()))
                        .toList(),
                full -> !Configuration.mayLackKeys(full, keys)
                        && mayGo(replacedBy(full, ofCluster, contents, retention), locked),
                evidence);
        if (base == null) {
            return List.of();
        }
        List<String> expired = replacedBy(base, ofCluster, contents, retention);
        boolean erased = eraser.eraseInFavourOf(
                List.of(base),
                expired,
                "prune-" + retention.now(),
                // A reader, or a new owner, may have come meanwhile.
                () -> oldestNeeded(ofCluster, retention) >= base.asOf()
                        && !ownership.wasTakenFrom(retention.clusterId()));
        return erased ? expired : List.of();
    }

    /** The test may cost a pass over the backups, so it is put to as few as can be. */
    static @Nullable Manifest baseAmong(
            List<Manifest> newestFirst, Predicate<Manifest> replacesSome, Evidence evidence) {
        List<Manifest> fulls = newestFirst.stream()
                .filter(backup -> backup.startsChain()
                        && backup.restoreOfAllKeysAt(backup.asOf()).isEmpty())
                .toList();
        evidence.askFor(fulls.stream().filter(replacesSome).limit(1).toList());
        // A newer full may have come of age while this one was being read, and so on for ever.
        return fulls.stream()
                .filter(evidence::has)
                .filter(replacesSome)
                .findFirst()
                .orElse(null);
    }

    /** Whether there is something to delete, and the store's locks allow all of it. The newest is the likeliest to have one. */
    private boolean mayGo(List<String> newestFirst, Map<String, Boolean> locked) {
        return !newestFirst.isEmpty()
                && newestFirst.stream().noneMatch(id -> locked.computeIfAbsent(id, _ -> eraser.whyLocked(id) != null));
    }

    /**
     * Newest first, so that no remaining incremental is ever without the backups it follows. No plain one can follow an
     * encrypted base, so that replaces the plain backups only once it is past them all.
     */
    static List<String> replacedBy(Manifest base, List<Manifest> ofCluster, Contents contents, Retention retention) {
        boolean outlivesPlain = base.encrypted()
                && !contents.mayHeal()
                && ofCluster.stream().allMatch(backup -> backup.encrypted() || backup.asOf() <= base.asOf());
        return ofCluster.reversed().stream()
                .filter(backup -> backup.encrypted() == base.encrypted() || outlivesPlain)
                .filter(backup -> backup.asOf() <= base.asOf() && !backup.equals(base))
                .map(Manifest::id)
                .filter(id -> !retention.inUse().contains(id))
                .toList();
    }

    private long oldestNeeded(List<Manifest> ofCluster, Retention retention) {
        long held = holds.oldest(retention.clusterId(), retention.now())
                .map(Holds.Hold::from)
                .orElse(Long.MAX_VALUE);
        return ofCluster.stream()
                .filter(backup -> retention.inUse().contains(backup.id()))
                .mapToLong(Manifest::asOf)
                .reduce(Math.min(retention.keepFrom(), held), Math::min);
    }
}
