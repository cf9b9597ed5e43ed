package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupReader;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.ReadAhead;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.inventory.Descent;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Tenure;
import io.stillframe.archive.inventory.View;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Finds one key's versions in all backups of a history, also in those of earlier chains and owners. */
record KeyHistory(Archive archive, Inventory inventory, Manifests manifests, Keyring keys, DataFiles files) {
    private static final ReadAhead READ_AHEAD = new ReadAhead(256 << 10, false);
    private static final BinaryOperator<Version> NEWER =
            BinaryOperator.maxBy(Comparator.comparingLong(Version::timestamp));

    /** See {@link Archive#forEachVersion}. */
    void forEachVersion(Chain chain, Key key, Consumer<Version> action) {
        String clusterId = chain.backups().getFirst().clusterId();
        List<Tenure> tenures = new Descent(inventory.view(Scope.ALL), clusterId)
                .tenures().stream()
                        .dropWhile(tenure -> !tenure.clusterId().equals(clusterId) || tenure.from() > chain.asOf())
                        .toList();
        if (tenures.isEmpty()) {
            // The ledger has forgotten that time.
            tenures = List.of(new Tenure(clusterId, 0, Tenure.NEVER, Tenure.NEVER));
        }
        long asOf = chain.asOf();
        for (int index = 0; index < tenures.size(); index++) {
            if (index > 0) {
                // The timestamps of a clock that was ahead would pass for later ones than the successor's.
                asOf = Math.min(
                        Math.min(asOf, tenures.get(index - 1).from()),
                        tenures.get(index).leftAt());
            }
            readTenure(tenures.get(index), asOf, key, action);
        }
    }

    private void readTenure(Tenure tenure, long asOf, Key key, Consumer<Version> action) {
        List<BackupSummary> backups = backupsUpTo(tenure, asOf);
        while (!backups.isEmpty()) {
            try {
                read(manifests.open(new ChainOutline(backups, asOf)), key, action);
                return;
            } catch (ArchiveException failure) {
                List<BackupSummary> present = backupsUpTo(tenure, asOf);
                // Unless some were folded or pruned meanwhile, another reading would fail too.
                if (Set.copyOf(present).containsAll(backups)) {
                    throw failure;
                }
                backups = present;
            }
        }
    }

    private List<BackupSummary> backupsUpTo(Tenure tenure, long asOf) {
        // An incremental by hand may lead from one tenure into the next.
        Predicate<BackupSummary> wanted = backup -> backup.clusterId().equals(tenure.clusterId())
                && backup.asOf() >= tenure.from()
                && backup.firstRestorable() <= asOf
                && keys.opens(backup);
        View view = inventory.view(Scope.ALL);
        view.contents().damaged().forEach((id, damage) -> {
            BackupSummary listed = view.hidden().get(id);
            if (listed == null || wanted.test(listed)) {
                throw ArchiveException.refused("the key's history may have a gap. " + damage);
            }
        });
        return view.contents().backups().stream().filter(wanted).toList();
    }

    private void read(Chain all, Key key, Consumer<Version> action) {
        NavigableMap<Long, Long> restores = restoresOf(key, all.backups());
        Map<Long, Version> restored = new TreeMap<>();
        // For each restore's first time, the newest version between the restore before and then.
        NavigableMap<Long, Version> before = new TreeMap<>();
        Span span = new Span(key, key.next());
        all.backups().stream()
                .gather(Gatherers.windowFixed(Parallel.UNFINISHED_MAX))
                .forEach(some -> {
                    List<Iterator<Version>> readers = some.stream()
                            .map(backup -> backup.borrows()
                                    ? archive.lentRows(backup, span)
                                    : new BackupReader(files, backup, span, READ_AHEAD, files.fetcher()))
                            .toList();
                    readers.forEach(reader -> reader.forEachRemaining(version -> {
                        Long nextRestore = restores.higherKey(version.timestamp());
                        if (nextRestore != null) {
                            before.merge(nextRestore, version.outline(), NEWER);
                        }
                        Map.Entry<Long, Long> restore = restores.floorEntry(version.timestamp());
                        if (restore == null || restore.getValue() < version.timestamp()) {
                            if (version.timestamp() <= all.asOf()) {
                                action.accept(version);
                            }
                        } else if (restore.getValue() < all.asOf()) {
                            restored.merge(restore.getKey(), version, NEWER);
                        }
                    }));
                });
        // A manifest does not say whether a restore was given up. One that finds and leaves the key absent changed
        // nothing.
        restored.forEach((first, last) -> {
            long end = Objects.requireNonNull(restores.get(first));
            Map.Entry<Long, Version> earlier = before.floorEntry(first);
            if (last.seenAt(end).isLive()
                    || (earlier != null && earlier.getValue().seenAt(end).isLive())) {
                action.accept(last);
            }
        });
    }

    /** The first and last time of each. A backup notes a restore only up to its own time. */
    private NavigableMap<Long, Long> restoresOf(Key key, List<Manifest> backups) {
        NavigableMap<Long, Long> restores = new TreeMap<>();
        for (Manifest backup : backups) {
            for (RestoreNote note : backup.restoresRunning()) {
                if (note.open(backup.id(), keys.keyOf(backup)).span().contains(key)) {
                    restores.merge(note.first(), note.last(), Math::max);
                }
            }
        }
        return restores;
    }
}
