package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.LostMoments;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Backup;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.CatalogWriter;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.inventory.CatalogNames;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.LoanRules;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.log.Entry;
import io.stillframe.history.Birth;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Makes {@linkplain BorrowedId borrowed fulls}, and keeps what they need. One is listed only by an entry of the log that follows
 * a reading in which its lender's moment can be restored, and so is any deletion. See journal/borrowed-full.md.
 */
public final class Loans {
    private static final Piece EVERYTHING = new Piece(Positions.EDGE, Positions.EDGE, null);

    private final Archive archive;

    Loans(Archive archive) {
        this.archive = archive;
    }

    /**
     * Gives the owner a full as of its birth, without reading or writing a key. It may be repeated. It refuses if the former
     * cluster's backups do not surely give that state.
     *
     * @return false if there is no call for one: the former cluster has no backups here, or this one has its own since
     */
    public boolean borrow(String clusterId, Birth birth, Configuration configuration, RandomGenerator random) {
        String id = BorrowedId.of(birth).toString();
        View view = archive.freshView(Scope.ALL);
        if (view.dependable().all().stream().anyMatch(backup -> backup.id().equals(id))) {
            return true;
        }
        if (view.contents().newestAsOf(birth.source()) == 0 || view.contents().newestAsOf(clusterId) >= birth.at()) {
            return false;
        }
        Chain lent = archive.inventory()
                .manifests()
                .open(view.completed(view.route(Purpose.RESTORING, birth.asOf(), birth.source(), true)));
        view.incomplete().requireNoneIn(lent);
        LostMoments.requireNoneAt(lent, archive.inventory().keys());
        LoanRules.requireBacked(
                view, BorrowedId.of(birth), archive.inventory().keys().encrypts());
        if (lent.withLent().stream().filter(Backup::borrows).count() >= ChainOutline.LOANS_MAX) {
            throw ArchiveException.refused("that state rests on " + ChainOutline.LOANS_MAX + " borrowed fulls already");
        }
        BackupSpec spec =
                new BackupSpec(id, clusterId, Kind.FULL, 0, birth.at(), List.of(), configuration.withSoundPast(true));
        if (!tryListing(spec, view.snapshot(), random)) {
            archive.marks().markInExisting(clusterId, id, random);
            archive.publishInChain(spec, List.of(), List.of(EVERYTHING), random);
        }
        return true;
    }

    /** The cluster's newest full, if that is borrowed. */
    public Optional<BorrowedId> newestOf(String clusterId) {
        return archive.inventory().snapshot(archive.chainsFrom(clusterId, Long.MAX_VALUE)).backups().reversed().stream()
                .filter(full -> full.startsChain() && full.clusterId().equals(clusterId))
                .findFirst()
                .filter(Backup::borrows)
                .map(Backup::loan);
    }

    /**
     * In a third of a {@link Publisher}'s requests, since new writes wait for it. Its files are written after the reading, so
     * whatever erases one takes the entry's number. False if anything else has changed the collection, or is unusual.
     */
    private boolean tryListing(BackupSpec spec, CollectionState basis, RandomGenerator random) {
        Inventory inventory = archive.inventory();
        if (basis.source() != CollectionState.Source.LOG
                || basis.lists(spec.id())
                || basis.entry().erasing().contains(spec.id())) {
            return false;
        }
        archive.ownership().requireMayPublish(basis.entry().identity(), spec.clusterId());
        CatalogWriter catalog = new CatalogWriter(
                spec, archive.files().createAlone(spec.id(), CatalogNames.extensionAt(spec.asOf()), random));
        catalog.add(EVERYTHING);
        Manifest fresh = catalog.finish(inventory.keys().given()).inLog();
        if (!fresh.equals(inventory.manifests().publish(fresh))) {
            return false;
        }
        Entry entry = inventory
                .log()
                .appendUnconfirmed(
                        basis.entry(),
                        basis.entry().publishing(inventory.manifests().summaryOf(fresh)));
        return entry != null && inventory.log().newestNumber() == entry.number();
    }
}
