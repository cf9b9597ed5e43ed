package io.stillframe.archive;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.CatalogWriter;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.inventory.CatalogNames;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.CollectionState.Source;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.archive.log.Entry;
import io.stillframe.archive.prune.Eraser;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Publishes the rounds of an idle cluster in five requests each, where a {@link Publisher} takes over thirty. They have no data
 * files to check, and a log that nobody else has added to needs no new reading. See journal/idle-rounds.md.
 */
public final class EmptyRounds {
    /** So many replaced rounds go at once, and after as many the chain is checked again. */
    private static final int BATCH = 32;

    /** So many stay, for those who are reading them. */
    private static final int SPARED = 12;

    /**
     * What the last round has left.
     *
     * @param rounds those with its start that may still be listed, oldest first
     */
    private record Run(Entry entry, List<Manifest> rounds, int sinceCheck) {}

    private final Destination destination;
    private final Keyring keys;
    private final Inventory inventory;
    private final DataFiles files;
    private final Eraser eraser;

    /** Calls that race each lose or win their number in the log, so it does not matter whose stays here. */
    private volatile @Nullable Run run;

    EmptyRounds(Destination destination, Keyring keys, Inventory inventory, DataFiles files, Eraser eraser) {
        this.destination = destination;
        this.keys = keys;
        this.inventory = inventory;
        this.files = files;
        this.eraser = eraser;
    }

    /**
     * Lists an incremental without versions. False if anything is unusual, which an ordinary round then reports or mends.
     *
     * @param collectionId null if it is not known
     */
    public boolean publish(BackupSpec spec, @Nullable String collectionId, RandomGenerator random) {
        Run last = run;
        List<Manifest> earlier = last == null
                ? List.of()
                : last.rounds().stream()
                        .filter(round -> round.from() == spec.from() && round.asOf() < spec.asOf())
                        .toList();
        Run unchanged = last != null
                        && !earlier.isEmpty()
                        && last.sinceCheck() < BATCH
                        && inventory.log().seemsNewest(last.entry())
                ? last
                : null;
        Entry basis = unchanged != null ? unchanged.entry() : checkedEntry(spec, collectionId);
        if (basis != null && earlier.size() >= BATCH + SPARED) {
            Entry after = deleteReplaced(earlier.subList(0, BATCH), earlier.getLast(), basis);
            basis = after != null ? after : checkedEntry(spec, collectionId);
            earlier = earlier.subList(BATCH, earlier.size());
        }
        if (basis == null) {
            return false;
        }
        CatalogWriter catalog =
                new CatalogWriter(spec, files.createAlone(spec.id(), CatalogNames.extensionAt(spec.asOf()), random));
        catalog.add(new Piece(Positions.EDGE, Positions.EDGE, null));
        Manifest round =
                inventory.manifests().publish(catalog.finish(keys.given()).inLog());
        Entry entry = inventory.log().appendUnconfirmed(basis, basis.publishing(BackupSummary.of(round, keys)));
        if (entry == null) {
            // Readers would take it for a backup that the log has lost.
            eraser.discard(spec.id());
            return false;
        }
        run = new Run(
                entry,
                Stream.concat(earlier.stream(), Stream.of(round)).toList(),
                unchanged != null ? unchanged.sinceCheck() + 1 : 0);
        return true;
    }

    /** The newest entry, if the round may follow it. Of the chain's manifests it reads the full's, and leaves the rest to jobs. */
    private @Nullable Entry checkedEntry(BackupSpec spec, @Nullable String collectionId) {
        CollectionState now = inventory.snapshot(Scope.chainsFrom(spec.clusterId(), keys.encrypts(), spec.from()));
        Identity identity = now.entry().identity();
        ChainOutline chain = new RestorableTimes(now.backups())
                .without(Set.copyOf(now.entry().suspects()))
                .without(Set.copyOf(now.entry().leaving()))
                .chainTo(spec.clusterId(), keys.encrypts(), spec.from());
        boolean usual = now.source() == Source.LOG
                && identity != null
                && identity.owner().equals(spec.clusterId())
                && Objects.equals(identity.keyId(), keys.givenId())
                && (collectionId == null || collectionId.equals(identity.id()));
        if (!usual || chain == null) {
            return null;
        }
        List<String> full = chain.ids().subList(0, 1);
        inventory.manifests().forget(full);
        return inventory.manifests().read(full).backups().isEmpty() ? null : now.entry();
    }

    /**
     * What it leaves, the next fold takes.
     *
     * @return the entry that is the newest afterwards, or null if that is not known
     */
    private @Nullable Entry deleteReplaced(List<Manifest> rounds, Manifest heir, Entry newest) {
        CollectionLog log = inventory.log();
        try {
            destination.requireRightToDelete();
            CollectionState before = new CollectionState(
                    newest,
                    Source.LOG,
                    log.backups(newest, Scope.since(heir.from()).farEnough()),
                    null);
            Set<String> pinned = eraser.pins().ids(before);
            List<Manifest> going = rounds.stream()
                    .filter(round -> before.lists(round.id()) && !pinned.contains(round.id()))
                    .toList();
            if (going.isEmpty() || !before.lists(heir.id()) || !readsBack(heir)) {
                return null;
            }
            return eraser.eraseEmptyRounds(before, going);
        } catch (ArchiveException failure) {
            LoggerFactory.getLogger(EmptyRounds.class)
                    .info("Empty rounds stay until the next fold: {}", failure.getMessage());
            return null;
        }
    }

    private boolean readsBack(Manifest round) {
        return round.equals(inventory.manifests().find(round.id()))
                && new PieceIndex(files.forChecking(round), round, Span.ALL).nextSection() == null;
    }
}
