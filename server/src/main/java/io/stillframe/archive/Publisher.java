package io.stillframe.archive;

import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Mounts;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.CatalogWriter;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceLists;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.inventory.CatalogNames;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.CollectionState.Source;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.LoanRules;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.log.Entry;
import io.stillframe.archive.prune.Eraser;
import io.stillframe.archive.prune.FileCheck;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Completes one backup: checks its files, and stores its catalog, its manifest and then its entry in the log.
 *
 * @param inChain whether it is a job's, which has left its mark, and as an incremental must have something to follow
 * @param base the full that this one was merged from, if it was
 */
record Publisher(
        Destination destination,
        Inventory inventory,
        Manifests manifests,
        DataFiles files,
        Keyring keys,
        Ownership ownership,
        Eraser eraser,
        BackupSpec spec,
        boolean inChain,
        @Nullable Manifest base) {

    /** Gives a backup's pieces in order. */
    interface Pieces {
        void forEach(Consumer<Piece> action);
    }

    Publisher mergedFrom(Manifest full) {
        return new Publisher(destination, inventory, manifests, files, keys, ownership, eraser, spec, inChain, full);
    }

    Manifest publish(List<Section> lists, List<Piece> unlisted, RandomGenerator random) {
        return publish(lists, action -> new PieceLists(files, spec.id()).merge(lists, unlisted, action), random);
    }

    Manifest publish(Pieces pieces, RandomGenerator random) {
        return publish(List.of(), pieces, random);
    }

    private Manifest publish(List<Section> lists, Pieces pieces, RandomGenerator random) {
        // An earlier attempt may have got this far, or further.
        Manifest manifest = manifests.findUnexpected(spec.id());
        if (manifest == null) {
            manifest = storeManifest(storeCatalog(lists, pieces, random), random);
        }
        if (!manifest.clusterId().equals(spec.clusterId()) || manifest.asOf() != spec.asOf()) {
            throw ArchiveException.refused("the collection already has a different backup with the id " + spec.id());
        }
        enter(manifest);
        return manifest;
    }

    /** Gives the manifest that won. The check here only spares the collection one that will never count. */
    private Manifest storeManifest(Manifest manifest, RandomGenerator random) {
        CollectionState before = allowing();
        if (inChain && manifest.files() == 0) {
            requireMark(manifest);
        }
        Entry entry = before.entry();
        if (before.source() != Source.NO_LOG_YET) {
            return manifests.publish(manifest.inLog());
        }
        if (entry.identity() == null
                && entry.added().isEmpty()
                && entry.unread().isEmpty()) {
            // No earlier release has a part in it.
            inventory.importer().beginLog(entry);
            return manifests.publish(manifest.inLog());
        }
        return storeAsEarlierReleasesDo(manifest, random);
    }

    /**
     * A backup without data has no file but its job's mark by which an erasure that has ended would show. One that has not
     * ended is in the reading of the log before this, or takes the catalog. The mark also goes once the backup is complete.
     */
    private void requireMark(Manifest manifest) {
        if (Downloads.expected(destination, Layout.markOf(spec.id()), 0, 1) == null
                && manifests.find(spec.id()) == null) {
            destination.deleteIfAllowed(List.of(manifest.catalog().file()));
            throw deleted();
        }
    }

    /**
     * For a cluster that still has nodes of version 0.6.0, where the manifest itself makes the backup exist. A deleter of
     * that version leaves a file and then looks for publishers' files, so this does the same the other way round. After a
     * failure the file stays, since the manifest may still be on its way.
     */
    private Manifest storeAsEarlierReleasesDo(Manifest manifest, RandomGenerator random) {
        String window = spec.kind() == Kind.INCREMENTAL ? spec.from() + "-" + spec.asOf() + "." : "";
        String intent = Layout.MANIFESTS + "/" + spec.id() + "." + window + Long.toHexString(random.nextLong())
                + Layout.PUBLISHING_SUFFIX;
        destination.putIfAbsent(intent, new byte[0], Layout.folderOf(spec.id()));
        try {
            allowing();
            if (destination.listAfter(Layout.MANIFESTS, spec.id()).stream().anyMatch(this::barsIt)
                    || destination.read(Layout.tombstoneOf(spec.id()), 0, 1) != null
                    || !eraser.hasItsFiles(manifest)) {
                throw deleted();
            }
        } catch (BackupRejected rejection) {
            destination.deleteIfAllowed(List.of(intent));
            throw rejection;
        }
        Manifest stored = manifests.publish(manifest);
        destination.deleteIfAllowed(List.of(intent));
        return stored;
    }

    private boolean barsIt(String name) {
        return name.startsWith(spec.id() + ".")
                && (name.endsWith(Layout.BAR_SUFFIX) || name.endsWith(Layout.DELETING_SUFFIX));
    }

    /**
     * The files are checked after the log has been read. An erasure that is not in that reading has either ended, and so
     * taken some, or is yet to come, and then takes the number. Checking millions of files takes longer than a round, so
     * later attempts check only the manifest and the catalog, which any erasure since has taken.
     */
    private void enter(Manifest manifest) {
        boolean checked = false;
        for (int attempts = 0; ; attempts++) {
            Inventory.requirePatience(attempts);
            CollectionState now = allowing();
            Entry next = null;
            if (!now.lists(spec.id())) {
                boolean whole = now.source() != Source.NO_LOG_YET
                        && manifest.equals(manifests.find(spec.id()))
                        && (checked
                                ? Downloads.expected(
                                                destination, manifest.catalog().file(), 0, 1)
                                        != null
                                : eraser.hasItsFiles(manifest));
                if (!whole) {
                    throw deleted();
                }
                checked = true;
                next = now.entry().publishing(BackupSummary.of(manifest, keys));
            }
            if (inventory.offer(now, next)) {
                return;
            }
        }
    }

    /** Reads the collection, and refuses unless the backup is listed there or may be. */
    private CollectionState allowing() {
        BorrowedId loan = BorrowedId.parse(spec.id());
        View view = loan != null
                ? inventory.view(Scope.ALL)
                : inChain && spec.kind() == Kind.INCREMENTAL
                        ? inventory.view(Scope.chainsFrom(spec.clusterId(), keys.encrypts(), spec.from()))
                        : null;
        CollectionState now = view == null ? inventory.snapshot(Scope.since(spec.asOf())) : view.snapshot();
        if (now.lists(spec.id())) {
            return now;
        }
        ownership.requireMayPublish(
                now.source() == Source.LOG
                        ? now.entry().identity()
                        : inventory.log().identity(),
                spec.clusterId());
        if (now.entry().erasing().contains(spec.id())) {
            throw deleted();
        }
        if (view != null && loan != null) {
            LoanRules.requireBacked(view, loan, keys.encrypts());
        } else if (view != null
                && !view.dependable().coversPartOf(spec.clusterId(), keys.encrypts(), spec.from(), spec.asOf())) {
            // One that the store cannot read for now may be what it follows.
            view.contents().requireNoneUnreadable();
            throw new ChainBroken();
        }
        if (base != null) {
            requireBase(base);
        }
        return now;
    }

    /** This reading is later than the one that the entry follows. If they differ, the entry loses its number. */
    private void requireBase(Manifest full) {
        Contents contents =
                inventory.view(Scope.since(full.asOf()), Set.of(full.id())).contents();
        String objection = MergedFulls.objection(full.id(), spec.asOf(), contents.backups());
        if (objection != null) {
            Mounts.requireMounted(destination);
            contents.requireNoneUnreadable();
            throw new BackupRejected(objection + ". Run the merge again");
        }
    }

    private BackupRejected deleted() {
        return new BackupRejected("the files of backup " + spec.id() + " were deleted as it was being completed");
    }

    private Manifest storeCatalog(List<Section> lists, Pieces pieces, RandomGenerator random) {
        FileCheck stored = new FileCheck(destination, spec.id());
        CatalogWriter catalog =
                new CatalogWriter(spec, files.create(spec.id(), CatalogNames.extensionAt(spec.asOf()), random));
        lists.forEach(list -> requireStored(stored, list));
        pieces.forEach(piece -> {
            catalog.add(piece);
            requireStored(stored, piece.section());
        });
        Manifest manifest = catalog.finish(keys.given());
        requireStored(stored, manifest.catalog());
        return manifest;
    }

    private static void requireStored(FileCheck stored, @Nullable Section section) {
        String fault = section == null ? null : stored.faultOf(section);
        if (fault != null) {
            throw new BackupRejected(fault + ". See what else writes to the destination, and run the backup again");
        }
    }
}
