package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RecordedFingerprints;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.inventory.BeyondTheLog;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.read.LiveKeys;
import io.stillframe.archive.read.ReadAheadShares;
import io.stillframe.archive.verify.Prover;
import io.stillframe.archive.verify.Verification;
import io.stillframe.archive.verify.Verifier;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Verifies backups, and keeps the fingerprints that it compares them with. */
final class BackupChecks {
    private final Archive archive;
    private final Destination destination;
    private final Keyring keys;
    private final Inventory inventory;

    BackupChecks(Archive archive, Destination destination, Keyring keys, Inventory inventory) {
        this.archive = archive;
        this.destination = destination;
        this.keys = keys;
        this.inventory = inventory;
    }

    Verification verify(@Nullable String id, Executor executor) {
        if (id != null) {
            return verifier(executor).verifyOne(archive.listed(id));
        }
        Set<String> plain = plainBeforeKey();
        Verification rest =
                verifier(executor).verifyAll(backup -> !plain.contains(backup.id()), archive.deletions()::unfinished);
        if (plain.isEmpty()) {
            return rest;
        }
        return new Archive(destination, null)
                .checks()
                .verifier(executor)
                .verifyAll(backup -> plain.contains(backup.id()), List::of)
                .followedBy(rest);
    }

    void recordFingerprint(String clusterId, long asOf, Fingerprint fingerprint) {
        List<BackupSummary> backups = new RestorableTimes(
                        archive.freshView(Scope.since(asOf)).contents().backups())
                .backupsOf(clusterId).stream()
                        .filter(backup -> backup.asOf() == asOf)
                        .toList();
        if (backups.isEmpty()) {
            archive.requireMounted();
            throw ArchiveException.refused("the backup was deleted before its fingerprint could be recorded");
        }
        backups.forEach(backup -> new RecordedFingerprints(destination, keys)
                .put(inventory.manifests().open(backup), fingerprint));
    }

    private Verifier verifier(Executor executor) {
        // Not this archive's own files, whose remembered indexes would hide later damage.
        return new Verifier(
                inventory,
                new BeyondTheLog(destination, inventory),
                archive.notes(),
                keys,
                new DataFiles(destination, keys),
                executor,
                backups -> new Prover(
                        new RecordedFingerprints(destination, keys),
                        chain -> archive.fingerprint(chain, Span.ALL, executor),
                        this::expiredDuringRollbacks,
                        backups,
                        archive.notes().read().lost(),
                        keys));
    }

    /** Of the keys that were live when a rollback began which still runs at the chain's time, and have expired since. */
    private Fingerprint expiredDuringRollbacks(Chain chain) {
        DataFiles files = new DataFiles(destination, keys);
        LiveKeys.Fetching fetching = new LiveKeys.Fetching(
                ReadAheadShares.bytesLeast(chain.withLent().size()), files.fetcher());
        Fingerprint.Builder expired = new Fingerprint.Builder();
        for (RunningRestore restore :
                inventory.manifests().restoresAt(chain.backups().getLast(), chain.asOf())) {
            long before = restore.window().first() - 1;
            new LiveKeys(
                            files,
                            chain,
                            restore.span(),
                            List.of(restore),
                            fetching,
                            version -> version.isLiveAt(before) && !version.isLiveAt(chain.asOf()))
                    .forEachRemaining(expired::add);
        }
        return expired.build();
    }

    /** The plain backups from before encryption began. A later one may stand in for an encrypted one, and is left out. */
    private Set<String> plainBeforeKey() {
        List<BackupSummary> backups = keys.given() == null
                ? List.of()
                : inventory.wholeView().contents().backups();
        if (backups.stream().noneMatch(keys::opens)) {
            return Set.of();
        }
        List<BackupSummary> encrypted =
                backups.stream().filter(BackupSummary::encrypted).toList();
        // A merged full's id tells its moment, and not when it was made.
        List<BackupSummary> exported = encrypted.stream()
                .filter(backup -> !MergeId.isMerged(backup.id()))
                .toList();
        List<BackupSummary> witnesses = exported.isEmpty() ? encrypted : exported;
        // An encrypted backup may have been taken as of an earlier time than plain ones that were made before it.
        return backups.subList(0, backups.indexOf(encrypted.getLast())).stream()
                .filter(backup -> !backup.encrypted())
                .filter(plain -> plain.asOf() <= witnesses.getFirst().asOf()
                        || witnesses.stream().noneMatch(other -> Layout.startedBefore(other.id(), plain.id())))
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
    }
}
