package io.stillframe.archive.verify;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.IncompleteBackups;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Backup;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.RoundReplaced;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.format.Tiling;
import io.stillframe.archive.inventory.BeyondTheLog;
import io.stillframe.archive.inventory.DamageNotes;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.LoanRules;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Traces;
import io.stillframe.archive.inventory.View;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every byte of some backups and collects what is wrong. An outage is not damage, so it is thrown instead. Nor is
 * pruning: a backup is unlisted before its files go, so a backup that is no longer listed at the end is left out.
 */
public final class Verifier {
    private static final int PROBLEMS_MAX = 1_000;

    private record Checked(
            Manifest backup,
            Section section,
            Fingerprint hash,
            @Nullable ArchiveException failure) {}

    private final Inventory inventory;
    private final BeyondTheLog beyondTheLog;
    private final DamageNotes notes;
    private final Keyring keys;
    private final Manifests manifests;
    private final DataFiles files;
    private final Executor executor;
    private final Function<Collection<Manifest>, Prover> provers;
    private final List<Proof> proofs = new ArrayList<>();
    /** Each with its backup's id. */
    private final Map<String, String> problems = new LinkedHashMap<>();

    private final Map<String, Integer> problemsByBackup = new HashMap<>();
    private final Set<String> withSoundData = new HashSet<>();
    private final Set<String> withBadData = new HashSet<>();
    private long fileCount;
    private long versions;
    private long storedBytes;

    public Verifier(
            Inventory inventory,
            BeyondTheLog beyondTheLog,
            DamageNotes notes,
            Keyring keys,
            DataFiles files,
            Executor executor,
            Function<Collection<Manifest>, Prover> provers) {
        this.provers = provers;
        this.beyondTheLog = beyondTheLog;
        this.notes = notes;
        this.keys = keys;
        this.inventory = inventory;
        manifests = inventory.manifests();
        this.files = files;
        this.executor = executor;
    }

    public Verification verifyAll(Predicate<BackupSummary> wanted, Supplier<List<String>> withoutManifest) {
        manifests.forget();
        Contents contents = beyondTheLog.wholeView().contents();
        if (contents.damaged().isEmpty()) {
            // Refuses an empty collection, so that a mistyped location does not pass.
            new RestorableTimes(contents.backups()).newestBackup();
        }
        contents.damaged()
                .forEach((id, damage) -> problems.put(
                        contents.unreadable().contains(id)
                                ? "backup " + id + " could not be checked: " + damage
                                : damage,
                        id));
        List<BackupSummary> backups = contents.backups().stream().filter(wanted).toList();
        read(backups);
        List<String> unfinished = withoutManifest.get();
        List<String> ofLog = Stream.concat(
                        inventory.log().faults().stream()
                                .map(fault -> fault + ". `backup reindex` writes the log anew"),
                        Stream.ofNullable(contents.damagedLog()))
                .toList();
        View atEnd = beyondTheLog.wholeView();
        List<String> ofCollection =
                Stream.concat(ofLog.stream(), lossOfNewest(atEnd).stream()).toList();
        return result(backups, atEnd, atEnd.gaps(), unfinished, ofCollection);
    }

    private Optional<String> lossOfNewest(View all) {
        return Optional.ofNullable(all.snapshot().entry().identity())
                .map(Identity::cluster)
                .flatMap(owner ->
                        new Traces(inventory).lossAfter(owner, all.contents().newestAsOf(owner)));
    }

    /** Checks the backup, and those that a restore of it would read. */
    public Verification verifyOne(BackupSummary backup) {
        RestorableTimes timeline = backup.startsChain() && !backup.borrows()
                ? new RestorableTimes(List.of())
                : inventory.wholeView().fitFor(Purpose.READING);
        ChainOutline chain = backup.startsChain() ? null : timeline.chainTo(backup);
        Set<BackupSummary> backups = new LinkedHashSet<>(chain == null ? List.of() : chain.backups());
        backups.add(backup);
        backups.addAll(timeline.lentToAny(backups));
        read(backups);
        Verification result = result(backups, beyondTheLog.wholeView(), List.of(), List.of(), List.of());
        if (!result.backups().contains(backup.id())) {
            throw ArchiveException.refused("backup " + backup.id() + " was deleted while it was being verified");
        }
        return result;
    }

    private void read(Collection<BackupSummary> listed) {
        List<Manifest> backups =
                manifests.findAll(listed.stream().map(BackupSummary::id).toList());
        Set<String> found = backups.stream().map(Manifest::id).collect(Collectors.toSet());
        listed.stream()
                .filter(backup -> !found.contains(backup.id()))
                .forEach(backup -> report(backup, Manifests.faultOf(backup.id(), null)));
        Prover prover = provers.apply(backups);
        Parallel<Checked> checks = new Parallel<>(executor, checked -> count(checked, prover));
        for (Manifest backup : backups) {
            try {
                checkBackup(backup, prover.wantsHashesOf(backup), checks);
            } catch (ArchiveException e) {
                reportData(backup, e);
            }
        }
        checks.awaitAll();
        Set<String> damaged = Set.copyOf(problems.values());
        backups.stream().filter(backup -> !damaged.contains(backup.id())).forEach(backup -> {
            withSoundData.add(backup.id());
            prove(backup, prover, damaged);
        });
    }

    /** Damage in a witness has been reported already, and one that is pruned meanwhile proves nothing. */
    private void prove(Manifest backup, Prover prover, Set<String> damaged) {
        Set<String> used = new HashSet<>();
        try {
            proofs.addAll(prover.prove(backup, chain -> used.addAll(chain.ids())));
        } catch (ArchiveException e) {
            if (isOutage(e)
                    || (Collections.disjoint(used, damaged)
                            && inventory.snapshot(Scope.ALL).ids().containsAll(used))) {
                report(backup, e);
            }
        }
    }

    private Verification result(
            Collection<BackupSummary> read,
            View atEnd,
            List<Period> gaps,
            List<String> withoutManifest,
            List<String> ofLog) {
        RestorableTimes timeline = atEnd.fitFor(Purpose.READING);
        RestorableTimes backed = timeline.backed();
        read.stream()
                .filter(backup -> backup.borrows() ? !backed.backs(backup) : !backed.reaches(backup))
                .forEach(this::reportCutOff);
        timeline.beforeRecovery().stream().filter(Set.copyOf(read)::contains).forEach(this::reportBeforeRecovery);
        Set<String> listed = atEnd.snapshot().ids();
        // A restore also reads those that the log lacks.
        timeline.all().forEach(backup -> listed.add(backup.id()));
        listed.addAll(atEnd.contents().damaged().keySet());
        problems.values().retainAll(listed);
        List<String> ofNotes = noteDamage(atEnd.contents(), listed);
        IncompleteBackups incomplete = atEnd.incomplete();
        Set<String> proved = proofs.stream().map(Proof::backup).collect(Collectors.toSet());
        return new Verification(
                read.stream().map(BackupSummary::id).filter(listed::contains).toList(),
                fileCount,
                versions,
                storedBytes,
                Stream.of(ofLog, problems.keySet(), ofNotes)
                        .flatMap(Collection::stream)
                        .limit(PROBLEMS_MAX)
                        .toList(),
                proofs,
                gaps,
                withoutManifest,
                read.stream()
                        .filter(backup -> listed.contains(backup.id()) && incomplete.mayLackKeys(backup))
                        .map(BackupSummary::id)
                        .filter(id -> !proved.contains(id))
                        .toList());
    }

    /** Gives a problem if damage could not be noted. */
    private List<String> noteDamage(Contents contents, Set<String> listed) {
        Set<String> withBadManifest = new HashSet<>(contents.damaged().keySet());
        withBadManifest.removeAll(contents.unreadable());
        withBadData.retainAll(listed);
        Predicate<String> isSoundOrGone = id -> withSoundData.contains(id) || !listed.contains(id);
        return Stream.concat(
                        notes.update(DamageNotes.OF_MANIFEST, withBadManifest, isSoundOrGone).stream(),
                        notes.update(DamageNotes.OF_DATA, withBadData, isSoundOrGone).stream())
                .toList();
    }

    /** A missing key or right says nothing about the data. */
    private void reportData(Manifest backup, ArchiveException problem) {
        report(backup, problem);
        if (keys.opens(backup) && !problem.mayPass()) {
            withBadData.add(backup.id());
        }
    }

    private void reportCutOff(Backup backup) {
        problems.put(
                backup.borrows()
                        ? LoanRules.lost(backup)
                        : "backup " + backup.id() + " cannot be restored: no full backup and unbroken run of the same"
                                + " cluster's incrementals reaches its start, "
                                + RestorableTimes.describe(backup.from()),
                backup.id());
    }

    private void reportBeforeRecovery(Backup backup) {
        problems.put(
                "backup " + backup.id() + " is empty: at its time the cluster had yet to be restored. Delete it",
                backup.id());
    }

    private void checkBackup(Manifest backup, boolean hashed, Parallel<Checked> checks) {
        PieceIndex catalog = new PieceIndex(files, backup, Span.ALL);
        Tiling tiling = new Tiling(backup.id());
        Set<String> listedFiles = new HashSet<>();
        long listedVersions = 0;
        for (Piece piece = catalog.next(); piece != null; piece = catalog.next()) {
            tiling.add(piece);
            if (piece.section() != null) {
                submit(checks, backup, piece, piece.section(), hashed);
                listedFiles.add(piece.section().file());
                listedVersions += piece.section().versions();
            }
        }
        tiling.requireComplete();
        if (listedFiles.size() != backup.files() || listedVersions != backup.versions()) {
            throw ArchiveException.damaged(backup.catalog().file(), "it does not add up to its manifest's totals");
        }
        storedBytes += backup.catalog().storedBytes();
        fileCount += backup.files();
    }

    private void submit(Parallel<Checked> checks, Manifest backup, Piece piece, Section section, boolean hashed) {
        checks.submit(() -> {
            try {
                Fingerprint.Builder hash = new Fingerprint.Builder();
                new SectionCheck(manifests, files, backup)
                        .check(piece, hashed ? version -> hash.add(version.seenAt(backup.asOf())) : _ -> {});
                return new Checked(backup, section, hash.build(), null);
            } catch (ArchiveException e) {
                return new Checked(backup, section, Fingerprint.EMPTY, e);
            }
        });
    }

    private void count(Checked checked, Prover prover) {
        if (checked.failure() != null) {
            reportData(checked.backup(), checked.failure());
            return;
        }

        prover.add(checked.backup(), checked.hash());
        versions += checked.section().versions();
        storedBytes += checked.section().storedBytes();
    }

    /** The limit is for each backup, so that a pruned one cannot crowd out another's damage. */
    private void report(Backup backup, ArchiveException problem) {
        if (isOutage(problem)) {
            throw problem;
        }
        if (problemsByBackup.merge(backup.id(), 1, Integer::sum) <= PROBLEMS_MAX) {
            problems.put(String.valueOf(problem.getMessage()), backup.id());
        }
    }

    private static boolean isOutage(ArchiveException failure) {
        return failure.isRetryable() && !(failure instanceof RoundReplaced);
    }
}
