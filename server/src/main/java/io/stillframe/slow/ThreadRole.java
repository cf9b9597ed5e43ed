package io.stillframe.slow;

import java.util.List;
import java.util.stream.Stream;

/** What a thread works for, by how its name begins. Linux keeps 15 characters of that. */
enum ThreadRole {
    SERVING(
            Usage.Figure.SERVING_NANOS,
            "network",
            "ranges",
            "redis",
            "transactions",
            "wal-write",
            "wal-read",
            "writer",
            "read-",
            "large-"),
    /** Restores, imports, fingerprints and feeds use some of these too. */
    BACKUP(Usage.Figure.BACKUP_NANOS, "export", "backup-", "sdk-", "aws-"),
    /** It works for backups while there are any, and for the audit and the console. */
    JOBS(Usage.Figure.JOBS_NANOS, "jobs"),
    COLLECTOR(Usage.Figure.COLLECTOR_NANOS, "ZWorker", "ZDriver", "ZDirector", "ZUn", "GC Thread", "G1 ", "Shenandoah"),
    UPKEEP(Usage.Figure.UPKEEP_NANOS, "");

    final Usage.Figure figure;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> prefixes;

    ThreadRole(Usage.Figure figure, String... prefixes) {
        this.figure = figure;
        this.prefixes = List.of(prefixes);
    }

    static ThreadRole of(String name) {
        return Stream.of(values())
                .filter(role -> role.prefixes.stream().anyMatch(name::startsWith))
                .findFirst()
                .orElseThrow();
    }
}
