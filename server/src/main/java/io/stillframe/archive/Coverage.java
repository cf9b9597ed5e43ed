package io.stillframe.archive;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Cover;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.Parents;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.inventory.DamageNotes;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.View;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Which times a cluster's backups cover, and so where its next one starts. The rules of {@link Archive} apply. */
public final class Coverage {

    private final Archive archive;
    private final Keyring keys;
    private final Inventory inventory;
    private final Manifests manifests;

    Coverage(Archive archive, Keyring keys, Inventory inventory, Manifests manifests) {
        this.archive = archive;
        this.keys = keys;
        this.inventory = inventory;
        this.manifests = manifests;
    }

    /** The backup that an incremental made by hand follows: the cluster's one with the highest {@code asOf}. */
    public BackupSummary parentForIncremental(String clusterId) {
        View view = archive.freshView(archive.chainsFrom(clusterId, Long.MAX_VALUE));
        List<BackupSummary> own = view.fitFor(Purpose.READING).backupsOf(clusterId);
        if (!own.isEmpty() && own.stream().map(BackupSummary::id).allMatch(view.leaving()::contains)) {
            throw ArchiveException.refused("the cluster's backups in this collection are being deleted, so take a full"
                    + " backup first. If `backup delete` was interrupted, repeat it to finish");
        }
        BackupSummary parent = new Parents(view.dependable(), keys, 0).newest(clusterId);
        if (newestFitFor(Purpose.VOUCHING.tolerating(Standing.HOLDS_LOST_WRITES), clusterId, parent.asOf())
                < parent.asOf()) {
            throw ArchiveException.refused("this incremental could not be restored, since it would build on a backup"
                    + " that is noted as damaged. Take a full backup first, or mend that one and verify it again");
        }
        return parent;
    }

    /**
     * Where a schedule's incremental starts, so as to leave no gap that the retained history can fill.
     *
     * @param heldFrom where the schedule believes its backups to end, or 0. It counts while a manifest is unreadable
     */
    public long startForSchedule(String clusterId, long oldestRetained, long heldFrom) {
        return parents(clusterId, oldestRetained, heldFrom).startOfFirstGap(clusterId, oldestRetained);
    }

    public Cover cover(String clusterId, long oldestRetained) {
        return cover(clusterId, oldestRetained, 0);
    }

    /** What is left for the cluster's schedule to save with this key. The times are as in {@link #startForSchedule}. */
    public Cover cover(String clusterId, long oldestRetained, long heldFrom) {
        return parents(clusterId, oldestRetained, heldFrom).cover(clusterId, oldestRetained);
    }

    /** The newest moment, up to this covered one, that needs no backup which is noted for damage or lost writes; or 0. */
    public long newestSound(String clusterId, long covered) {
        return newestFitFor(Purpose.VOUCHING, clusterId, covered);
    }

    /** As a rule nothing is noted, and then the log need not be read. */
    private long newestFitFor(Purpose purpose, String clusterId, long covered) {
        DamageNotes.Noted notes = inventory.notes().read();
        Set<String> noted = notes.lost().all();
        noted.addAll(notes.badData());
        return noted.isEmpty()
                ? covered
                : inventory
                        .view(archive.chainsFrom(clusterId, covered).past(noted))
                        .fitFor(purpose)
                        .line(clusterId, keys.encrypts())
                        .covered()
                        .lastBy(covered)
                        .orElse(0);
    }

    /**
     * The first retained time from which a schedule is to leave no gap. Before the full that its kept moments start from,
     * pruning leaves one after each locked backup.
     */
    public long firstWanted(String clusterId, long oldestRetained, long keptFrom) {
        return keptFrom <= oldestRetained
                ? oldestRetained
                : inventory
                        .view(archive.chainsFrom(clusterId, oldestRetained))
                        .dependable()
                        .uncovered(clusterId)
                        .stream()
                        .mapToLong(Period::to)
                        .filter(end -> end <= keptFrom)
                        .reduce(oldestRetained, Math::max);
    }

    /** The backups of at least the last days before the time, at a cost that does not grow with the collection. */
    public Contents recentContents(String clusterId, long time) {
        return archive.freshView(archive.chainsFrom(clusterId, time - Scope.RECENT_NANOS))
                .contents();
    }

    /** Whether the cluster has a chain to the time that this key can extend. It reads its newest manifests anew. */
    public boolean covers(String clusterId, long timestamp) {
        Supplier<@Nullable ChainOutline> search = () -> inventory
                .view(archive.chainsFrom(clusterId, timestamp))
                .fitFor(Purpose.READING)
                .chainTo(clusterId, keys.encrypts(), timestamp);
        ChainOutline remembered = search.get();
        if (remembered == null) {
            return false;
        }
        manifests.forget(remembered.ids());
        return search.get() != null;
    }

    /** Checks the manifests of a few backups that are later than the time or, if there are none, of the oldest. */
    public ManifestScrub scrub(String clusterId, long after) {
        return ManifestScrub.step(inventory, archive.chainsFrom(clusterId, Long.MAX_VALUE), clusterId, after);
    }

    private Parents parents(String clusterId, long oldestRetained, long heldFrom) {
        View view = archive.freshView(archive.chainsFrom(clusterId, oldestRetained - Scope.RECENT_NANOS));
        return new Parents(view.dependable(), keys, view.contents().mayHeal() ? heldFrom : 0);
    }
}
