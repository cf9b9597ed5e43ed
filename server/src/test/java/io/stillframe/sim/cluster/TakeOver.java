package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.List;

/** A promoted standby takes over a copy of its collection, so that the source runs on undisturbed, and builds on a borrowed full. */
final class TakeOver {
    /** The source may have pruned the promotion's moment, or the standby may have collected its history since. */
    private static final String EXCUSES = "(?s).*(cannot restore|Take a full backup|the destination is unavailable).*";

    private TakeOver() {}

    static void play(Failback.Site standby) {
        World world = standby.world();
        Simulator simulator = world.simulator();
        world.destination().files().putAll(world.scheduleDestination().files());
        Failback.write(standby);
        JobInfo job;
        try {
            job = standby.terminal()
                    .call(new JobCalls.CreateBackup(
                            simulator.random().nextLong(),
                            Jobs.URI,
                            KeyFiles.of(world.destination()),
                            true,
                            JobCalls.NEWEST,
                            false,
                            true,
                            null,
                            false,
                            true));
        } catch (StillframeException refusal) {
            assertThat(refusal.getMessage()).matches(EXCUSES);
            simulator.count("take-overs without a borrowed full");
            return;
        }
        job = Failback.await(standby, job, shown -> shown.state().isFinal());
        if (job.state() != JobState.COMPLETE) {
            assertThat(job.error()).matches(EXCUSES);
            simulator.count("take-overs without a borrowed full");
            return;
        }
        Archive archive = Backups.openCopyOf(world.destination());
        Chain newest = archive.chain(null);
        assertThat(newest.backups().getLast().id()).isEqualTo(job.id());
        List<Version> rows = new ArrayList<>();
        archive.liveKeys(newest, Span.ALL).forEachRemaining(rows::add);
        assertThat(contentsOf(rows, job.asOf()))
                .as("the state that builds on a borrowed full")
                .isEqualTo(contentsOf(world.ledger().select(Span.ALL, Selection.stateAt(job.asOf())), job.asOf()));
        simulator.count("borrowed fulls");
    }

    private static List<Version> contentsOf(List<Version> rows, long at) {
        return rows.stream()
                .filter(row -> row.seenAt(at).isLive())
                .map(row -> new Version(row.key(), 0, row.value(), row.expires()))
                .toList();
    }
}
