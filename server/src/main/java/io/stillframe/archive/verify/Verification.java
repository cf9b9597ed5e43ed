package io.stillframe.archive.verify;

import io.stillframe.archive.chain.Period;
import java.util.List;
import java.util.stream.Stream;

/**
 * What was read, and what is wrong with it. The backups are sound only if there are no problems.
 *
 * @param proofs the backups that were shown to equal a second reading of the cluster
 * @param gaps the times between backups that cannot be restored, as between two fulls taken by hand
 * @param withoutManifest ids that have data but are no backup: of running or failed jobs, or whose manifest is lost
 * @param mayLackKeys the backups that version 0.4.0 may have written, and that nothing has proved
 */
public record Verification(
        List<String> backups,
        long files,
        long versions,
        long storedBytes,
        List<String> problems,
        List<Proof> proofs,
        List<Period> gaps,
        List<String> withoutManifest,
        List<String> mayLackKeys) {
    /** With a later reading of the same collection's other backups, which has the last word on what is missing. */
    public Verification followedBy(Verification later) {
        return new Verification(
                union(backups, later.backups),
                files + later.files,
                versions + later.versions,
                storedBytes + later.storedBytes,
                union(problems, later.problems),
                union(proofs, later.proofs),
                later.gaps,
                later.withoutManifest,
                union(mayLackKeys, later.mayLackKeys));
    }

    private static <T> List<T> union(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
