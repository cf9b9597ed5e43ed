package io.stillframe.archive.log;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Identity;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One change of a collection, with the state that it leaves. Each method that makes an entry makes the next one.
 *
 * @param change what it did, for whoever reads the file
 * @param identity null until somebody claims the collection
 * @param identityNumber the name of the identity's own file
 * @param indexedAt the number of the last entry that was made from the manifests
 * @param added the backups that the checkpoint lacks
 * @param removed the checkpoint's backups that have been deleted
 * @param erasing the ids whose files are being deleted. None of them is listed, or may be published
 * @param unread the ids of manifests that could not be read when the log was made from them, so that their times are unknown
 * @param leaving the backups that version 0.6.0 was about to delete then. Nothing new may depend on them
 * @param suspects the listed backups whose manifests were found damaged or missing. Readers check those for themselves
 * @param pinned the backups that may not be deleted. An index has none, and nor has an entry by version 0.7.1
 */
public record Entry(
        int format,
        long number,
        String change,
        @Nullable Identity identity,
        long identityNumber,
        long indexedAt,
        List<Part> checkpoint,
        List<BackupSummary> added,
        List<Removal> removed,
        List<String> erasing,
        List<String> unread,
        List<String> leaving,
        List<String> suspects,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> pinned) {
    static final int FORMAT = 1;

    /** A file of the checkpoint. It has the backups from its {@code firstAsOf} until the next part's. */
    public record Part(
            long number,
            String sha256,
            int bytes,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long firstAsOf) {
        public Part {
            if (!sha256.matches("[0-9a-f]{64}") || bytes < 0 || bytes > Checkpoints.PART_BYTES_MAX) {
                throw new IllegalArgumentException("no part of a checkpoint");
            }
        }
    }

    public record Removal(
            String id,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long asOf) {}

    public Entry {
        checkpoint = List.copyOf(checkpoint);
        added = List.copyOf(added);
        removed = List.copyOf(removed);
        erasing = List.copyOf(erasing);
        unread = List.copyOf(unread);
        leaving = List.copyOf(leaving);
        suspects = List.copyOf(suspects);
        pinned = List.copyOf(pinned);
    }

    /** The entry that begins a log, or begins it anew, with what the manifests say. */
    public static Entry index(
            long number,
            @Nullable Identity identity,
            long identityNumber,
            List<BackupSummary> backups,
            List<String> erasing,
            List<String> unread,
            List<String> leaving) {
        return new Entry(
                FORMAT,
                number,
                "index",
                identity,
                identityNumber,
                number,
                List.of(),
                backups,
                List.of(),
                erasing,
                unread,
                leaving,
                List.of(),
                List.of());
    }

    public Entry publishing(BackupSummary backup) {
        return next("publish " + backup.id(), plus(added, List.of(backup)), removed, erasing, Set.of());
    }

    /** Unlists those of the ids that are among the listed backups, and bars them all until their files have gone. */
    public Entry deleting(List<String> ids, List<BackupSummary> listed) {
        Set<String> going = Set.copyOf(ids);
        Set<String> recent = added.stream().map(BackupSummary::id).collect(Collectors.toSet());
        List<Removal> removals = listed.stream()
                .filter(backup -> going.contains(backup.id()) && !recent.contains(backup.id()))
                .map(backup -> new Removal(backup.id(), backup.asOf()))
                .toList();
        return next(
                "delete",
                added.stream().filter(backup -> !going.contains(backup.id())).toList(),
                plus(removed, removals),
                plus(without(erasing, going), ids),
                going);
    }

    /** Their files have gone. */
    public Entry erased(Collection<String> ids) {
        return next("erased", added, removed, without(erasing, Set.copyOf(ids)), Set.of());
    }

    /** A first claim, a take-over or a change of key. */
    public Entry withIdentity(Identity next) {
        return new Entry(
                FORMAT,
                number + 1,
                "identity",
                next,
                number + 1,
                indexedAt,
                checkpoint,
                added,
                removed,
                erasing,
                unread,
                leaving,
                suspects,
                pinned);
    }

    public Entry suspecting(List<String> ids) {
        return marking("suspects", ids, pinned);
    }

    /** Changes nothing, but takes the number for which another writer's entry may be on its way. */
    public Entry fencing() {
        return marking("fence", suspects, pinned);
    }

    public Entry pinning(String id) {
        return marking("pin " + id, suspects, plus(pinned, List.of(id)));
    }

    public Entry unpinning(String id) {
        return marking("unpin " + id, suspects, without(pinned, Set.of(id)));
    }

    boolean publishes(String id) {
        return change.equals("publish " + id);
    }

    boolean isDeletion() {
        return change.equals("delete");
    }

    /** The same entry, with its recent changes moved into the checkpoint. */
    Entry withCheckpoint(List<Part> parts) {
        return new Entry(
                FORMAT,
                number,
                change,
                identity,
                identityNumber,
                indexedAt,
                parts,
                List.of(),
                List.of(),
                erasing,
                unread,
                leaving,
                suspects,
                pinned);
    }

    /** The next entry, with other backups and nothing barred. */
    Entry relisting(List<Part> parts, List<BackupSummary> plus, List<Removal> minus) {
        return new Entry(
                FORMAT,
                number + 1,
                "unlist",
                identity,
                identityNumber,
                indexedAt,
                parts,
                plus,
                minus,
                erasing,
                unread,
                leaving,
                suspects,
                pinned);
    }

    private Entry marking(String what, List<String> suspected, List<String> pins) {
        return new Entry(
                FORMAT,
                number + 1,
                what,
                identity,
                identityNumber,
                indexedAt,
                checkpoint,
                added,
                removed,
                erasing,
                unread,
                leaving,
                suspected,
                pins);
    }

    private Entry next(
            String what, List<BackupSummary> plus, List<Removal> minus, List<String> barred, Set<String> gone) {
        return new Entry(
                FORMAT,
                number + 1,
                what,
                identity,
                identityNumber,
                indexedAt,
                checkpoint,
                plus,
                minus,
                barred,
                without(unread, gone),
                without(leaving, gone),
                without(suspects, gone),
                pinned);
    }

    private static <T> List<T> plus(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<String> without(List<String> ids, Set<String> gone) {
        return ids.stream().filter(id -> !gone.contains(id)).toList();
    }
}
