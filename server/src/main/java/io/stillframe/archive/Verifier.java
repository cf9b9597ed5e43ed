package io.stillframe.archive;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads every byte of some backups and collects what is wrong. An outage is not damage, so it is thrown instead. */
final class Verifier {
    private static final int PROBLEMS_MAX = 1_000;

    private record Checked(Section section, @Nullable ArchiveException failure) {}

    private final Manifests manifests;
    private final DataFiles files;
    private final Executor executor;
    private final Set<String> problems = new LinkedHashSet<>();
    private long fileCount;
    private long versions;
    private long storedBytes;

    Verifier(Manifests manifests, DataFiles files, Executor executor) {
        this.manifests = manifests;
        this.files = files;
        this.executor = executor;
    }

    Verification verifyAll() {
        List<Manifest> backups = new ArrayList<>();
        for (String id : manifests.ids()) {
            collectProblem(() -> backups.add(manifests.get(id)));
        }
        backups.sort(Manifests.OLDEST_FIRST);
        Timeline timeline = new Timeline(backups);
        if (problems.isEmpty()) {
            // Refuses an empty collection, so that a mistyped location does not pass.
            timeline.newestBackup();
        }
        backups.forEach(backup -> checkChain(timeline, backup));
        return verify(backups);
    }

    /** Checks the backup, and those that a restore of it would read. */
    Verification verifyOne(Manifest backup, Timeline timeline) {
        Chain chain = backup.startsChain() ? null : checkChain(timeline, backup);
        List<Manifest> backups = new ArrayList<>(chain == null ? List.of() : chain.backups());
        if (!backups.contains(backup)) {
            backups.add(backup);
        }
        return verify(backups);
    }

    private @Nullable Chain checkChain(Timeline timeline, Manifest backup) {
        Chain chain = timeline.chainTo(backup);
        if (chain == null) {
            problems.add("backup " + backup.id() + " cannot be restored: no full backup and unbroken run of the same"
                    + " cluster's incrementals reaches its start, " + Timeline.describe(backup.from()));
        }
        return chain;
    }

    private Verification verify(List<Manifest> backups) {
        Parallel<Checked> checks = new Parallel<>(executor, this::count);
        for (Manifest backup : backups) {
            collectProblem(() -> checkBackup(backup, checks));
        }
        checks.awaitAll();
        return new Verification(
                backups.stream().map(Manifest::id).toList(), fileCount, versions, storedBytes, List.copyOf(problems));
    }

    private void checkBackup(Manifest backup, Parallel<Checked> checks) {
        manifests.requireKey(backup);
        Catalog catalog = new Catalog(files, backup, Span.ALL);
        Tiling tiling = new Tiling(backup.id());
        Set<String> listedFiles = new HashSet<>();
        long listedVersions = 0;
        for (Piece piece = catalog.next(); piece != null; piece = catalog.next()) {
            tiling.add(piece);
            if (piece.section() != null) {
                submit(checks, backup, piece, piece.section());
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

    private void submit(Parallel<Checked> checks, Manifest backup, Piece piece, Section section) {
        checks.submit(() -> {
            try {
                checkSection(backup, piece, section);
                return new Checked(section, null);
            } catch (ArchiveException e) {
                return new Checked(section, e);
            }
        });
    }

    private void checkSection(Manifest backup, Piece piece, Section section) {
        VersionSource source = files.read(section, Span.ALL, DataFiles.READ_AHEAD_BYTES_MAX);
        Key previous = piece.start().afterTimestamp() > 0 ? piece.start().key() : Key.EMPTY;
        List<Span> withBase =
                backup.startsChain() ? List.of(Span.ALL) : manifests.spansBeingRestored(backup, backup.from());
        long count = 0;
        long logicalBytes = 0;
        while (source.hasNext()) {
            Version version = source.next();
            if (!piece.covers(Positions.justAfter(version))
                    || version.key().isEmpty()
                    || version.key().length() > Limits.KEY_BYTES_MAX) {
                throw ArchiveException.damaged(section.file(), "key '" + version.key() + "' is outside its bounds");
            }
            if (!belongsIn(backup, withBase, version, !version.key().equals(previous))) {
                throw ArchiveException.damaged(
                        section.file(),
                        "key '" + version.key() + "' at " + version.timestamp() + " does not belong in this backup");
            }
            previous = version.key();
            count++;
            logicalBytes += version.logicalBytes();
        }
        if (count != section.versions() || logicalBytes != section.logicalBytes()) {
            throw ArchiveException.damaged(section.file(), "it does not hold as many versions as were written");
        }
    }

    private static boolean belongsIn(Manifest backup, List<Span> withBase, Version version, boolean firstOfKey) {
        if (version.timestamp() <= 0 || version.timestamp() > backup.asOf()) {
            return false;
        }
        boolean isChange = version.timestamp() > backup.firstRestorable();
        return isChange || (firstOfKey && version.isLive() && isIn(withBase, version.key()));
    }

    private static boolean isIn(List<Span> spans, Key key) {
        return spans.stream().anyMatch(span -> span.contains(key));
    }

    private void count(Checked checked) {
        if (checked.failure() != null) {
            report(checked.failure());
            return;
        }

        versions += checked.section().versions();
        storedBytes += checked.section().storedBytes();
    }

    private void collectProblem(Runnable check) {
        try {
            check.run();
        } catch (ArchiveException e) {
            report(e);
        }
    }

    private void report(ArchiveException problem) {
        if (problem.isRetryable()) {
            throw problem;
        }
        if (problems.size() < PROBLEMS_MAX) {
            problems.add(String.valueOf(problem.getMessage()));
        }
    }
}
