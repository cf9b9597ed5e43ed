package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What verifying has found damaged, as an empty file for each backup, so that a listing does not offer it. A restore goes
 * round it if it can. Nothing is deleted in its favour.
 */
record DamageNotes(Destination destination, Inventory inventory) {
    /** A listing reads such a manifest again, and so sees at once that it has been mended. */
    static final String OF_MANIFEST = ".bad-manifest";

    static final String OF_DATA = ".bad-data";

    /** The backup is sound, but its cluster has lost writes that it may hold. So no later state builds on it. */
    static final String OF_LOST_WRITES = ".lost-writes";

    /** Adds notes of one kind, and removes those that are out of date. Says why, if some damage stays without a note. */
    Optional<String> update(String kind, Set<String> damaged, Predicate<String> isSoundOrGone) {
        Set<String> noted = ids(kind);
        List<String> lacking = names(damaged.stream().filter(id -> !noted.contains(id)), kind);
        List<String> outdated = names(noted.stream().filter(isSoundOrGone), kind);
        try {
            lacking.forEach(name -> destination.put(name, List.of(new byte[0])));
            if (!outdated.isEmpty()) {
                destination.deleteIfAllowed(outdated);
            }
            return Optional.empty();
        } catch (ArchiveException failure) {
            // Verifying a sound collection needs no right to write.
            return lacking.isEmpty()
                    ? Optional.empty()
                    : Optional.of("`backup list` will not know of this damage, since it could not be noted: "
                            + failure.getMessage());
        }
    }

    /** Every backup, with the noted ones among the damaged. */
    Contents contents() {
        Contents listed = inventory.view(Scope.ALL, ids(OF_MANIFEST)).contents();
        Set<String> noted = ids(OF_DATA);
        NavigableMap<String, String> damaged = new TreeMap<>(listed.damaged());
        listed.backups().stream()
                .map(BackupSummary::id)
                .filter(noted::contains)
                .forEach(id -> damaged.put(id, describe(id)));
        return new Contents(
                listed.backups().stream()
                        .filter(backup -> !noted.contains(backup.id()))
                        .toList(),
                damaged,
                listed.unreadable(),
                listed.damagedLog());
    }

    /** The note may be newer than the reading on which a deletion rests. */
    void requireNoneAmongHeirs(Collection<BackupSummary> heirs) {
        Set<String> noted = ids(OF_DATA);
        heirs.stream()
                .map(BackupSummary::id)
                .filter(noted::contains)
                .findFirst()
                .ifPresent(id -> {
                    throw ArchiveException.refused(ReadBack.refusal(id, describe(id)));
                });
    }

    private static String describe(String id) {
        return "`backup verify` has found the data of backup " + id + " damaged. Replace it from a copy and"
                + " verify it again, or remove it with `backup delete`";
    }

    /** A chain to the same moment that has no noted data, if there is one. Damage may spare the keys that are wanted. */
    Chooser.Chosen avoid(Chooser.Chosen first, Chooser chooser) {
        Set<String> noted = ids(OF_DATA);
        return Collections.disjoint(noted, first.chain().ids()) ? first : without(noted, first, chooser);
    }

    /** A chain to the same moment that does not lead on from lost writes. Refuses if there is none. */
    Chooser.Chosen avoidLostWrites(Chooser.Chosen first, Chooser chooser) {
        List<String> chain = first.chain().ids();
        Set<String> noted = chain.size() == 1 ? Set.of() : ids(OF_LOST_WRITES);
        if (noted.contains(chain.getLast()) || Collections.disjoint(noted, chain)) {
            return first;
        }
        Chooser.Chosen other = without(noted, first, chooser);
        if (!Collections.disjoint(noted, other.chain().ids())) {
            throw ArchiveException.refused("backup " + chain.getLast()
                    + " builds on writes that `range repair` has lost, so the cluster never had that state."
                    + " Choose a time before the repair, or after the next full backup");
        }
        return other;
    }

    private static Chooser.Chosen without(Set<String> noted, Chooser.Chosen first, Chooser chooser) {
        Route route = first.chain().route();
        BackupSummary full = route.backups().getFirst();
        Chooser.Chosen other = chooser.choose(
                Scope.ALL,
                view -> new RestorableTimes(view.contents().backups())
                        .without(noted)
                        .chainTo(full.clusterId(), full.encrypted(), route.asOf()));
        return other == null
                        || other.contents().incomplete().firstIn(other.chain()).isPresent()
                ? first
                : other;
    }

    private Set<String> ids(String kind) {
        return destination.list(Layout.DAMAGE).stream()
                .filter(name -> name.endsWith(kind))
                .map(name -> name.substring(0, name.length() - kind.length()))
                .collect(Collectors.toSet());
    }

    private static List<String> names(Stream<String> ids, String kind) {
        return ids.map(id -> Layout.DAMAGE + "/" + id + kind).sorted().toList();
    }
}
