package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.RepairCalls.Source;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Backups are taken by hand, and a full while a survivor is cut off. So no incremental leads from that one to the newest. */
final class GapPlot {
    private final Simulator simulator;
    private final Terminal terminal;
    private long first;
    private long full;
    private long last;

    GapPlot(Simulator simulator, Terminal terminal) {
        this.simulator = simulator;
        this.terminal = terminal;
    }

    void begin() {
        first = backUp(false);
    }

    void leaveGap(boolean withIncrementals) {
        if (withIncrementals && simulator.chance(0.5)) {
            backUp(true);
        }
        full = backUp(false);
        last = withIncrementals && simulator.chance(0.5) ? backUp(true) : full;
    }

    /** The repaired keys agree with the backups after the gap, and before it wherever a survivor was used. */
    void judge(
            RepairReport report,
            BiFunction<Span, Long, @Nullable List<Version>> stateAt,
            LongFunction<List<Version>> savedAt) {
        for (RepairedSpan span : report.spans()) {
            // A span that was repaired twice has the worse of both.
            if (report.spans().stream()
                            .filter(other -> other.span().overlaps(span.span()))
                            .count()
                    > 1) {
                continue;
            }
            boolean bridged = span.source() == Source.BOTH && span.historyFrom() == full;
            if (bridged) {
                simulator.count("survivors compared with a full");
            }
            for (long moment : bridged ? List.of(first, full, last) : List.of(full, last)) {
                List<Version> rows = stateAt.apply(span.span(), moment);
                if (moment == first && rows == null) {
                    simulator.count("survivors from before the first full");
                    continue;
                }
                assertThat(rows)
                        .as("%s as of %d", span, moment)
                        .isEqualTo(savedAt.apply(moment).stream()
                                .filter(row -> span.span().contains(row.key()))
                                .toList());
            }
        }
    }

    private long backUp(boolean incremental) {
        JobInfo job = terminal.call(new JobCalls.CreateBackup(
                simulator.random().nextLong(), Schedules.URI, null, incremental, JobCalls.NEWEST, false));
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        while (job.state() != JobState.COMPLETE) {
            assertThat(simulator.nowNanos()).as("No progress: %s", job).isLessThan(deadline);
            simulator.runFor(Duration.ofMillis(100));
            job = terminal.call(new JobCalls.ShowJob(job.job()));
        }
        return job.asOf();
    }
}
