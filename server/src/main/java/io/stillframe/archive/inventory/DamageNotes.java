package io.stillframe.archive.inventory;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.LostWrites;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What verifying has found damaged, as an empty file for each backup, and which backups hold lost writes. A {@link View}
 * makes standings of these.
 */
public record DamageNotes(Destination destination, Inventory inventory) {
    /** A listing reads such a manifest again, and so sees at once that it has been mended. */
    public static final String OF_MANIFEST = ".bad-manifest";

    public static final String OF_DATA = ".bad-data";

    /** The backup is sound, but its cluster has lost writes that it may hold. So no later state builds on it. */
    static final String OF_LOST_WRITES = ".lost-writes";

    /** The full was merged for such a later state. */
    private static final String OF_MERGED_LOST_WRITES = ".never-was";

    public static final String NEVER_WAS =
            " builds on writes that `range repair` has lost, so the cluster never had that state";

    /** Follows a cluster's id and a time. */
    private static final String OF_GIVEN_UP = ".given-up";

    /** The ids that have each kind of note. */
    public record Noted(Set<String> badManifests, Set<String> badData, LostWrites lost) {}

    public Noted read() {
        List<String> names = destination.list(Layout.DAMAGE);
        return new Noted(
                ids(names, OF_MANIFEST),
                ids(names, OF_DATA),
                new LostWrites(ids(names, OF_LOST_WRITES), ids(names, OF_MERGED_LOST_WRITES)));
    }

    /** Adds notes of one kind, and removes those that are out of date. Says why, if some damage stays without a note. */
    public Optional<String> update(String kind, Set<String> damaged, Predicate<String> isSoundOrGone) {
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
    public boolean noteLostWrites(Set<String> ids) {
        if (update(OF_LOST_WRITES, ids, _ -> false).isPresent()) {
            return false;
        }
        View all = inventory.view(Scope.ALL);
        LostWrites lost = all.lostWrites().withMergesAmong(all.fitFor(Purpose.KEEPING));
        return update(OF_LOST_WRITES, lost.sound(), _ -> false).isEmpty()
                && update(OF_MERGED_LOST_WRITES, lost.merged(), _ -> false).isEmpty();
    }

    /**
     * Records that an operator has deleted this backup, the newest of its cluster. Nothing else tells that from a loss. It
     * is not in the log, so that it outlasts a new one.
     */
    public void noteGivenUp(BackupSummary newest) {
        names(Stream.of(newest.clusterId() + "." + newest.asOf()), OF_GIVEN_UP).forEach(this::put);
    }

    /** The time of the latest such backup, or 0. */
    public long givenUpThrough(String clusterId) {
        return ids(OF_GIVEN_UP).stream()
                .filter(note -> note.matches(Pattern.quote(clusterId) + "\\.\\d{1,19}"))
                .mapToLong(note -> Long.parseUnsignedLong(note.substring(clusterId.length() + 1)))
                .reduce(0, Math::max);
    }

    /** A full that is merged from a backup with lost writes has them too. */
    public void passOnLostWrites(Chain inputs, String fullId) {
        if (!Collections.disjoint(ids(OF_LOST_WRITES), inputs.ids())) {
            names(Stream.of(fullId), OF_LOST_WRITES).forEach(this::put);
        }
    }

    /** Whether the note of this name holds for every copy of the collection. */
    public static boolean isOfHistory(String name) {
        return Stream.of(OF_LOST_WRITES, OF_MERGED_LOST_WRITES, OF_GIVEN_UP).anyMatch(name::endsWith);
    }

    /** For a backup that has been mended and read back whole. */
    public void forgetDamageOf(String id) {
        Stream.of(OF_MANIFEST, OF_DATA).forEach(kind -> update(kind, Set.of(), id::equals));
    }

    public static String describe(String id) {
        return "`backup verify` has found the data of backup " + id + " damaged. Replace it from a copy and"
                + " verify it again, or remove it with `backup delete`";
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
