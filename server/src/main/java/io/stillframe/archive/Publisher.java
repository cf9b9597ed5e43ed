package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.CatalogWriter;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceLists;
import io.stillframe.archive.format.Section;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Completes backups: checks their files, and stores the catalog and then the manifest. */
record Publisher(
        Destination destination,
        Manifests manifests,
        DataFiles files,
        Keyring keys,
        Ownership ownership,
        Intents intents,
        Eraser eraser) {

    Manifest publish(BackupSpec spec, List<Section> lists, List<Piece> unlisted, RandomGenerator random) {
        return complete(spec, lists, unlisted, random, manifests::publish);
    }

    Manifest publishInChain(BackupSpec spec, List<Section> lists, List<Piece> unlisted, RandomGenerator random) {
        return complete(
                spec,
                lists,
                unlisted,
                random,
                manifest -> eraser.takeBackIfErased(announceAndPublish(spec, manifest, random)));
    }

    private Manifest complete(
            BackupSpec spec,
            List<Section> lists,
            List<Piece> unlisted,
            RandomGenerator random,
            UnaryOperator<Manifest> publish) {
        Manifest published = manifests.find(spec.id());
        if (published == null) {
            // An earlier attempt may have succeeded. A deleter removes the manifest first, and its tombstone last.
            if (eraser.hasBegunOn(spec.id())) {
                throw new BackupRejected("it is being deleted from the collection. Run the backup again");
            }
            Manifest manifest = storeCatalog(spec, lists, unlisted, random);
            ownership.requireMayPublish(spec.clusterId());
            published = publish.apply(manifest);
        }
        if (!published.clusterId().equals(spec.clusterId()) || published.asOf() != spec.asOf()) {
            throw ArchiveException.refused("the collection already has a different backup with the id " + spec.id());
        }
        return published;
    }

    /** After any other failure the intent stays, since the manifest may still be on its way. */
    private Manifest announceAndPublish(BackupSpec spec, Manifest manifest, RandomGenerator random) {
        List<String> intent = List.of(intents.announce(spec, random));
        Set<String> going = intents.beingDeleted();
        if (!manifest.startsChain() && !followsChain(manifest, going)) {
            destination.deleteIfAllowed(intent);
            throw new ChainBroken();
        }
        if (going.contains(spec.id()) || !eraser.isUntouched(manifest)) {
            destination.deleteIfAllowed(intent);
            // A take-over bars a backup too, and is the better reason.
            manifests.requireNotShutOut(spec.id());
            throw new BackupRejected("the files of backup " + spec.id() + " were deleted as it was being completed");
        }
        Manifest published = manifests.publish(manifest);
        destination.deleteIfAllowed(intent);
        return published;
    }

    private boolean followsChain(Manifest incremental, Set<String> going) {
        Predicate<List<Manifest>> leadToIt = backups -> new RestorableTimes(backups)
                .without(going)
                .coversPartOf(incremental.clusterId(), incremental.encrypted(), incremental.from(), incremental.asOf());
        // Only a reading of every manifest can show that none does.
        return leadToIt.test(manifests.readNewButLost().backups()) || leadToIt.test(manifests.readNew());
    }

    private Manifest storeCatalog(BackupSpec spec, List<Section> lists, List<Piece> unlisted, RandomGenerator random) {
        FileCheck stored = new FileCheck(destination, spec.id());
        CatalogWriter catalog =
                new CatalogWriter(spec, files.create(spec.id(), CatalogNames.extensionAt(spec.asOf()), random));
        lists.forEach(list -> requireStored(stored, list));
        new PieceLists(files, spec.id()).merge(lists, unlisted, piece -> {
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
