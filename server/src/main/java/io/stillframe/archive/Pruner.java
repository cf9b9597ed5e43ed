package io.stillframe.archive;

import io.stillframe.protocol.Span;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Deletes what no restore needs. Stopping at any point leaves every listed backup restorable. */
final class Pruner {
    private final Destination destination;
    private final Manifests manifests;
    private final DataFiles files;

    Pruner(Destination destination, Manifests manifests, DataFiles files) {
        this.destination = destination;
        this.manifests = manifests;
        this.files = files;
    }

    /** Everything from the newest usable full backup at or before {@code keepFrom} stays. Backups come oldest first. */
    List<String> prune(List<Manifest> ofCluster, long keepFrom) {
        Manifest base = ofCluster.reversed().stream()
                .filter(backup -> backup.startsChain() && backup.asOf() <= keepFrom)
                .filter(backup -> backup.restoreOfAllKeysAt(backup.asOf()).isEmpty())
                .findFirst()
                .orElse(null);
        if (base == null) {
            return List.of();
        }
        List<Manifest> expired = ofCluster.reversed().stream()
                .filter(backup -> backup.asOf() <= base.asOf() && !backup.equals(base))
                .toList();
        if (!expired.isEmpty()) {
            requireAllFiles(base);
        }
        // Newest first, so that no remaining incremental is ever without the backups it follows.
        for (Manifest backup : expired) {
            destination.delete(List.of(Layout.manifestOf(backup.id())));
            new Listing(destination, Layout.folderOf(backup.id())).deleteRest();
        }
        return expired.stream().map(Manifest::id).toList();
    }

    int removeLeftovers(String id) {
        Listing folder = new Listing(destination, Layout.folderOf(id));
        List<String> drafts = destination.list(Layout.MANIFESTS).stream()
                .map(name -> Layout.MANIFESTS + "/" + name)
                .filter(name -> Layout.isManifestDraft(id, name))
                .toList();
        Manifest backup = manifests.find(id);
        if (backup != null) {
            forEachFileOf(backup, folder::keep);
        }
        int deleted = folder.deleteRest();
        destination.delete(drafts);
        return deleted + drafts.size();
    }

    List<String> unfinished() {
        List<String> folders = destination.list(Layout.DATA);
        Set<String> complete = new HashSet<>(manifests.ids());
        return folders.stream()
                .filter(id -> Layout.isId(id) && !complete.contains(id))
                .toList();
    }

    /** Older backups are the only way back if the one that replaces them has lost a file. */
    private void requireAllFiles(Manifest backup) {
        Listing folder = new Listing(destination, Layout.folderOf(backup.id()));
        forEachFileOf(backup, name -> {
            if (!folder.contains(name)) {
                throw ArchiveException.refused("nothing was pruned, because " + name + " is missing");
            }
        });
    }

    private void forEachFileOf(Manifest backup, Consumer<String> action) {
        manifests.requireKey(backup);
        Catalog catalog = new Catalog(files, backup, Span.ALL);
        action.accept(backup.catalog().file());
        for (Piece piece = catalog.next(); piece != null; piece = catalog.next()) {
            if (piece.section() != null) {
                action.accept(piece.section().file());
            }
        }
    }
}
