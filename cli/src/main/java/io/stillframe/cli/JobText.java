package io.stillframe.cli;

import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.KeyChanges;
import io.stillframe.protocol.Timestamps;
import java.util.List;

/** Jobs as people read them. */
final class JobText {
    private JobText() {}

    /** The progress of an unfinished job, or the receipt of a finished one. */
    static String details(JobInfo job) {
        Table table = new Table()
                .field("Job", job.job() + " (" + kindOf(job) + ")")
                .field("State", job.state())
                .field("Error", job.error())
                .field(
                        "Warning",
                        job.mayLackKeys()
                                ? "the backups may lack keys or changes, since version 0.4.0 may have written them"
                                : null)
                .field("Collection", job.uri())
                .field("Backup", job.id())
                .field("Schedule", job.schedule())
                .field("From", job.from() == 0 ? null : Timestamps.format(job.from()))
                .field("As of", job.asOf() == 0 ? null : Timestamps.format(job.asOf()))
                .field("Behind by", job.lagSeconds() == null ? null : Text.seconds(job.lagSeconds()))
                .field("Fingerprint", job.fingerprint())
                .field(
                        job.kind() == JobKind.IMPORT ? "Keys" : "Versions",
                        job.kind() == JobKind.MERGE ? null : Text.count(job.versions()))
                .field("Data", sizes(job));
        KeyChanges changes = job.changes();
        if (changes != null) {
            table.field(job.dryRun() ? "Keys to add" : "Keys added", Text.count(changes.added()))
                    .field(job.dryRun() ? "Keys to change" : "Keys changed", Text.count(changes.changed()))
                    .field(job.dryRun() ? "Keys to delete" : "Keys deleted", Text.count(changes.deleted()));
        }
        if (!job.state().isFinal()) {
            table.field("Progress", Text.percent(job.progress()) + ", " + pace(job))
                    .field("Waiting for", job.waitingFor())
                    .field("History held", Text.seconds(job.historyHeldSeconds()));
        }
        return table.field("Elapsed", elapsed(job)).toString();
    }

    private static String kindOf(JobInfo job) {
        return job.kind() + (job.dryRun() ? ", dry run" : "") + (job.serving() ? ", online" : "");
    }

    static String table(List<JobInfo> jobs) {
        Table table = new Table("JOB", "KIND", "STATE", "PROGRESS", "DATA", "STARTED", "COLLECTION", "NOTE");
        for (JobInfo job : jobs) {
            table.row(
                    job.job(),
                    kindOf(job),
                    job.state(),
                    Text.percent(job.progress()),
                    Text.bytes(job.doneBytes()),
                    Text.time(job.startedAt()),
                    job.uri(),
                    job.error() != null ? job.error() : job.waitingFor());
        }
        return table.toString();
    }

    /** What follows the progress bar. */
    static String brief(JobInfo job) {
        String done = Text.bytes(job.doneBytes()) + ", ";
        if (job.state() == JobState.PAUSED) {
            return done + "paused";
        }
        return done + pace(job) + (job.waitingFor() == null ? "" : "; waits for " + job.waitingFor());
    }

    private static String pace(JobInfo job) {
        Long left = job.secondsLeft();
        return Text.bytes(job.bytesPerSecond()) + "/s" + (left == null ? "" : ", " + Text.seconds(left) + " left");
    }

    private static String sizes(JobInfo job) {
        String sizes = Text.bytes(job.doneBytes());
        if (job.kind() == JobKind.MERGE) {
            return sizes + " read from the collection";
        }
        if (job.kind() == JobKind.IMPORT) {
            return sizes;
        }
        if (job.kind() != JobKind.FINGERPRINT) {
            sizes += ", " + Text.bytes(job.bytes()) + " in the collection";
        }
        return job.kind() == JobKind.RESTORE ? sizes : sizes + ", " + Text.bytes(job.scannedBytes()) + " scanned";
    }

    private static String elapsed(JobInfo job) {
        String elapsed = Text.seconds(job.elapsedSeconds());
        if (job.state() != JobState.COMPLETE || job.elapsedSeconds() <= 0) {
            return elapsed;
        }
        return elapsed + ", at " + Text.bytes((long) (job.doneBytes() / job.elapsedSeconds())) + "/s";
    }
}
