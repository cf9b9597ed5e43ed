package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Takes backups, and has each compared with the ledger. */
final class Backups {
    private final World world;
    private final Jobs jobs;
    private final List<JobInfo> complete = new ArrayList<>();

    Backups(World world, Jobs jobs) {
        this.world = world;
        this.jobs = jobs;
    }

    List<JobInfo> complete() {
        return complete;
    }

    /** Starts a backup, and returns what waits for its end. */
    Runnable begin(boolean incremental, boolean withHistory, long asOf) {
        LongConsumer chosen = asOf == JobCalls.NEWEST ? world.history().beginNow("A backup", Span.ALL) : _ -> {};
        long requestId = world.simulator().random().nextLong();
        JobInfo started =
                jobs.start(new JobCalls.CreateBackup(requestId, Jobs.URI, null, incremental, asOf, withHistory));
        return () -> {
            JobInfo job = started == null ? null : jobs.finish(started);
            if (job != null && job.state() == JobState.COMPLETE) {
                chosen.accept(job.asOf());
                record(
                        job,
                        incremental || withHistory
                                ? new Selection(job.from(), job.asOf(), withHistory)
                                : Selection.stateAt(job.asOf()));
            }
        };
    }

    /** The collection holds the backups that were reported complete and no others, and each one's chain is exact. */
    void checkCollection() {
        Archive archive = openCopyOf(world.destination());
        assertThat(archive.list().stream().map(BackupSummary::id))
                .as("the collection's backups")
                .containsExactlyInAnyOrderElementsOf(
                        complete.stream().map(JobInfo::id).toList());
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        complete.forEach(backup -> checkChain(world, archive, backup.id(), backup.asOf()));
    }

    /** Reads it at once: a backup must be whole as soon as it is called complete. */
    private void record(JobInfo backup, Selection selection) {
        complete.add(backup);
        checkVersions(world, openCopyOf(world.destination()), backup.id(), selection);
    }

    /** A copy of the destination, out of the faults' reach. */
    static Archive openCopyOf(MemoryDestination destination) {
        MemoryDestination copy = new MemoryDestination();
        copy.files().putAll(destination.files());
        return KeyFiles.open(copy);
    }

    /** Returns the state that the chain gives. */
    static List<Version> checkChain(World world, Archive archive, String id, long asOf) {
        List<Version> state = new ArrayList<>();
        archive.liveKeys(archive.chain(asOf), Span.ALL).forEachRemaining(state::add);
        world.history().backedUp("The chain to " + id, state, Selection.stateAt(asOf));
        return state;
    }

    static void checkVersions(World world, Archive archive, String id, Selection selection) {
        List<Version> versions = new ArrayList<>();
        archive.dump(id).forEachRemaining(versions::add);
        world.history().backedUp("Backup " + id, versions, selection);
    }
}
