package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.Section;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes backups and their files. Stopping at any point leaves every listed backup restorable.
 *
 * <p>Nothing is deleted because something looks absent, since a manifest can on NFS. A whole folder goes only on the
 * word of its job, which knows that it failed, or of a tombstone, which is written before the manifest is deleted. See
 * journal/collection-identity.md.
 */
record Eraser(Destination destination, Manifests manifests, DataFiles files, Intents intents) {
    /**
     * Erases the backups in the given order, unless the last check fails. That comes once others can see the
     * {@linkplain Intents intent}, and is given the backups that others are deleting.
     */
    boolean eraseIf(List<String> ids, String deleter, Predicate<Set<String>> lastCheck) {
        destination.requireRightToDelete();
        List<String> announced = new ArrayList<>();
        boolean passed = false;
        try {
            ids.forEach(id -> announced.add(intents.announceDeleting(id, deleter)));
            passed = lastCheck.test(intents.beingDeletedByOthersThan(deleter));
        } finally {
            if (!passed) {
                intents.withdraw(announced);
            }
        }
        if (passed) {
            erase(ids);
        }
        return passed;
    }

    /**
     * Erases the backups if they are still unwanted, and those that take their place are still there, with every file at its size. Their contents
     * must have been read back, which may be hours ago.
     */
    boolean eraseInFavourOf(
            Collection<Manifest> replacements, List<String> ids, String deleter, BooleanSupplier unwanted) {
        replacements.forEach(this::requireFilesOf);
        return eraseIf(
                ids,
                deleter,
                going -> unwanted.getAsBoolean()
                        && replacements.stream()
                                .allMatch(
                                        backup -> !going.contains(backup.id()) && manifests.find(backup.id()) != null));
    }

    /**
     * Deletes what a complete backup's failed attempts left, and counts it. Without a manifest it deletes nothing. Their
     * intents stay, to tell whoever deletes the backup that a second manifest may come.
     */
    int removeLeftovers(String id) {
        Listing folder = new Listing(destination, Layout.folderOf(id));
        Manifest backup = manifests.find(id);
        if (backup == null) {
            return 0;
        }
        folder.keep(Layout.tombstoneOf(id));
        folder.keep(Layout.fingerprintOf(id));
        folder.keep(backup.catalog().file());
        forEachSectionOf(backup, section -> folder.keep(section.file()));
        return deleteDrafts(id) + folder.deleteRest();
    }

    /** Deletes the files of a job that failed, unless it has a manifest after all. */
    int discard(String id) {
        Listing folder = new Listing(destination, Layout.folderOf(id));
        if (manifests.find(id) != null) {
            return removeLeftovers(id);
        }
        // The catalog comes just before the manifest, which may still be on its way.
        if (folder.hasNameEndingWith(".catalog")) {
            bar(id);
        }
        intents.withdrawPublicationsOf(id);
        return deleteDrafts(id) + folder.deleteRest();
    }

    /** Erases data whose job may still run. A manifest that comes too late for the check goes with the files. */
    void eraseUnfinished(String id, String deleter) {
        destination.requireRightToDelete();
        List<String> intent = List.of(intents.announceDeletingUnfinished(id, deleter));
        if (manifests.ids().contains(id) || manifests.find(id) != null) {
            intents.withdraw(intent);
            throw ArchiveException.refused("backup " + id + " has just got its manifest, and was not deleted");
        }
        erase(List.of(id));
        intents.withdrawPublicationsOf(id);
        deleteDrafts(id);
    }

    /**
     * For a publisher that has just stored the manifest, however long after it checked the files. An erasure that has
     * yet to write its tombstone will delete the manifest itself. Any other shows by its tombstone or, once that is gone,
     * by the missing files.
     */
    Manifest takeBackIfErased(Manifest backup) {
        if (isUntouched(backup)) {
            return backup;
        }
        destination.delete(List.of(Layout.manifestOf(backup.id())));
        throw new BackupRejected("the files of backup " + backup.id() + " were deleted as it was being completed");
    }

    /** Whether no erasure has begun on the backup, or ended. A job that was still preparing may have started anew since. */
    boolean isUntouched(Manifest backup) {
        return !hasBegunOn(backup.id())
                && destination.read(Layout.barOf(backup.id()), 0, 1) == null
                && hasItsFiles(backup);
    }

    private boolean hasItsFiles(Manifest backup) {
        FileCheck present = new FileCheck(destination, backup.id());
        if (present.faultOf(backup.catalog()) != null) {
            return false;
        }
        PieceIndex catalog = new PieceIndex(files, backup, Span.ALL);
        return Stream.iterate(catalog.nextSection(), Objects::nonNull, _ -> catalog.nextSection())
                .allMatch(section -> present.faultOf(Objects.requireNonNull(section)) == null);
    }

    /** Finishes deletions that were cut short. */
    void finishDeleting() {
        erase(unfinished().stream().filter(this::hasBegunOn).toList());
    }

    /**
     * If a deletion of these backups was cut short, gives those that it has left, listed or half erased. Otherwise gives
     * them all, so that an unknown id is refused.
     */
    Set<String> leftOf(Set<String> named) {
        Set<String> announced = intents.beingDeleted();
        Set<String> present = new HashSet<>(manifests.ids());
        present.addAll(destination.foldersWithFiles(Layout.DATA, id -> named.contains(id) && !present.contains(id)));
        Set<String> left = new TreeSet<>(named);
        left.retainAll(present);
        return !left.isEmpty() && left.stream().allMatch(id -> announced.contains(id) || hasBegunOn(id)) ? left : named;
    }

    /** Those of the backups that have lost their manifests to a deletion, but not yet all of their files. */
    List<String> halfErased(Set<String> ids) {
        return unfinished().stream()
                .filter(ids::contains)
                .filter(this::hasBegunOn)
                .toList();
    }

    boolean hasBegunOn(String id) {
        return destination.read(Layout.tombstoneOf(id), 0, 1) != null;
    }

    List<String> unfinished() {
        Set<String> complete = new HashSet<>(manifests.ids());
        List<String> folders =
                destination.foldersWithFiles(Layout.DATA, id -> Layout.isId(id) && !complete.contains(id));
        if (!folders.isEmpty()) {
            // One may have been completed meanwhile.
            complete.addAll(manifests.ids());
        }
        return folders.stream().filter(id -> !complete.contains(id)).toList();
    }

    /** Why the store wants the backup kept; null if it does not. The manifest is written last, so its lock ends last. */
    @Nullable
    String whyLocked(String id) {
        return destination.whyLocked(Layout.manifestOf(id));
    }

    private void requireFilesOf(Manifest backup) {
        ReadBack.require(backup.id(), () -> {
            FileCheck present = new FileCheck(destination, backup.id());
            forEachSectionOf(backup, section -> {
                String fault = present.faultOf(section);
                if (fault != null) {
                    throw ArchiveException.refused(fault + ". Replace it from a copy, or take a full backup");
                }
            });
        });
    }

    void erase(List<String> ids) {
        Map<String, List<String>> intentsOf = intents.byBackup();
        Set<String> complete = Set.copyOf(manifests.ids());
        for (String id : ids) {
            String tombstone = Layout.tombstoneOf(id);
            Listing folder = new Listing(destination, Layout.folderOf(id));
            if (!folder.isEmpty()) {
                // Empty, so that a full disk takes it.
                destination.putInExistingFolder(tombstone, List.of(), UploadLimits.patient(0));
                if (!complete.contains(id) && mayGetManifest(id)) {
                    bar(id);
                }
            }
            List<String> announced = intentsOf.getOrDefault(id, List.of());
            // A deposed coordinator's copy would take the manifest's place. One that is announced later gives up.
            if (complete.contains(id) && announced.stream().anyMatch(Intents::isPublication)) {
                bar(id);
            }
            destination.delete(List.of(Layout.manifestOf(id)));
            intents.withdraw(announced);
            folder.keep(tombstone);
            folder.deleteRest();
            destination.delete(List.of(tombstone));
        }
    }

    /**
     * Ask once the tombstone is there. A bar stays for good, and abandoned rounds are many, so those get one only if they
     * have been announced. One that is announced later finds that it is being erased.
     */
    private boolean mayGetManifest(String id) {
        return RoundId.parse(id) == null
                || intents.publications().stream().anyMatch(next -> next.id().equals(id));
    }

    private void bar(String id) {
        destination.putIfAbsent(Layout.barOf(id), new byte[0], Layout.DATA);
    }

    private int deleteDrafts(String id) {
        List<String> drafts = destination.list(Layout.MANIFESTS).stream()
                .map(name -> Layout.MANIFESTS + "/" + name)
                .filter(name -> Layout.isManifestDraft(id, name))
                .toList();
        destination.delete(drafts);
        return drafts.size();
    }

    private void forEachSectionOf(Manifest backup, Consumer<Section> action) {
        PieceIndex catalog = new PieceIndex(files.forChecking(backup), backup, Span.ALL);
        for (Section section = catalog.nextSection(); section != null; section = catalog.nextSection()) {
            action.accept(section);
        }
    }
}
