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

    /** The full was merged for such a later state. */
    private static final String OF_MERGED_LOST_WRITES = ".never-was";

    private static final String NEVER_WAS =
            " builds on writes that `range repair` has lost, so the cluster never had that state";

    /** Adds notes of one kind, and removes those that are out of date. Says why, if some damage stays without a note. */
    Optional<String> update(String kind, Set<String> damaged, Predicate<String> isSoundOrGone) {
        Set<String> noted = ids(kind);
        List<String> lacking = names(damaged.stream().filter(id -> !noted.contains(id)), kind);
        List<String> outdated = names(noted.stream().filter(isSoundOrGone), kind);
        try {
            lacking.forEach(this::put);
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

    /** Notes these backups, and the fulls that were merged from them. Says whether it could. */
    boolean noteLostWrites(Set<String> ids) {
        if (update(OF_LOST_WRITES, ids, _ -> false).isPresent()) {
            return false;
        }
        LostWrites lost = lostWrites().withMergesAmong(inventory.view(Scope.ALL).possiblySound());
        return update(OF_LOST_WRITES, lost.sound(), _ -> false).isEmpty()
                && update(OF_MERGED_LOST_WRITES, lost.merged(), _ -> false).isEmpty();
    }

    /** A full that is merged from a backup with lost writes has them too. */
    void passOnLostWrites(Chain inputs, String fullId) {
        if (!Collections.disjoint(ids(OF_LOST_WRITES), inputs.ids())) {
            names(Stream.of(fullId), OF_LOST_WRITES).forEach(this::put);
        }
    }

    LostWrites lostWrites() {
        List<String> names = destination.list(Layout.DAMAGE);
        return new LostWrites(ids(names, OF_LOST_WRITES), ids(names, OF_MERGED_LOST_WRITES));
    }

    /** The backups that give no right state, though their manifests are sound. */
    Set<String> unusable() {
        List<String> names = destination.list(Layout.DAMAGE);
        return Stream.of(OF_DATA, OF_MERGED_LOST_WRITES)
                .flatMap(kind -> ids(names, kind).stream())
                .collect(Collectors.toSet());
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
        List<BackupSummary> sound = listed.backups().stream()
                .filter(backup -> !noted.contains(backup.id()))
                .toList();
        return new Contents(
                sound,
                damaged,
                listed.unreadable(),
                listed.damagedLog(),
                lostWrites().spoiltAmong(sound));
    }

    /** The note may be newer than the reading on which a deletion rests. */
    void requireNoneAmongHeirs(Collection<BackupSummary> heirs) {
        Set<String> noted = unusable();
        heirs.stream()
                .map(BackupSummary::id)
                .filter(noted::contains)
                .findFirst()
                .ifPresent(id -> {
                    throw ArchiveException.refused(
                            ReadBack.refusal(id, ids(OF_DATA).contains(id) ? describe(id) : "it" + NEVER_WAS));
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
        LostWrites lost = lostWrites();
        if (!lost.spoil(chain)) {
            return first;
        }
        Chooser.Chosen other = without(lost.all(), first, chooser);
        if (lost.spoil(other.chain().ids())) {
            throw ArchiveException.refused("backup " + chain.getLast() + NEVER_WAS
                    + ". Choose a time before the repair, or after the next full backup");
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

    private void put(String name) {
        destination.put(name, List.of(new byte[0]));
    }

    private Set<String> ids(String kind) {
        return ids(destination.list(Layout.DAMAGE), kind);
    }

    private static Set<String> ids(List<String> names, String kind) {
        return names.stream()
                .filter(name -> name.endsWith(kind))
                .map(name -> name.substring(0, name.length() - kind.length()))
                .collect(Collectors.toSet());
    }

    private static List<String> names(Stream<String> ids, String kind) {
        return ids.map(id -> Layout.DAMAGE + "/" + id + kind).sorted().toList();
    }
}
