package io.stillframe.console;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.backup.api.DrillReport;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Call;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a node asks the metadata leader on behalf of browsers and scrapers. */
final class ConsoleCalls {
    private ConsoleCalls() {}

    record GetOverview() implements Call<Overview> {}

    /**
     * All that the web console shows.
     *
     * @param backups null for a viewer who is not an admin
     */
    record Overview(
            long nowMillis,
            Admin.Status status,
            int exportSlots,
            List<Keyspace.Cell> keyspace,
            List<LatencySample> latency,
            @Nullable Backups backups) {
        Overview withoutBackups() {
            return new Overview(nowMillis, status, exportSlots, keyspace, latency, null);
        }
    }

    /**
     * All unfinished jobs and then the last that ended, each newest first, and all schedules.
     *
     * @param mappedJob the job whose progress the keyspace shows, if any is unfinished
     */
    record Backups(
            List<JobInfo> jobs,
            List<ScheduleInfo> schedules,
            @Nullable Long mappedJob) {}

    /** The write p99 of the slowest and of the median node, and whether any node was exporting. */
    record LatencySample(long atMillis, long worstMicros, long medianMicros, boolean exporting) {}

    record GetFigures(int node) implements Call<Figures> {}

    /** What one scrape needs. Every node is scraped, so this must not grow with the cluster. */
    record Figures(
            @Nullable NodeStatus node,
            int exportSlots,
            int nodes,
            int liveNodes,
            int ranges,
            int underReplicatedRanges,
            int unavailableRanges,
            int replicaMismatches,
            double historyHeldSeconds,
            List<JobCount> jobs,
            List<ScheduleFigures> schedules,
            boolean backupsStopped,
            double standbyLagSeconds,
            boolean standbyNeedsKey,
            boolean standbyLoading,
            boolean standbyFailed,
            long lastBackup) {}

    record JobCount(String state, long count) {}

    /** Without the report's text, which may name a key. */
    record DrillFigures(boolean failed, long dueSeconds, long endedAt, double provedShare, double estimatedSeconds) {
        static @Nullable DrillFigures of(ScheduleCalls.@Nullable Drilling drill) {
            if (drill == null) {
                return null;
            }
            DrillReport last = drill.last();
            return new DrillFigures(
                    last != null && !last.passed(),
                    drill.dueSeconds(),
                    drill.endedAt(),
                    last == null ? 0 : last.provedShare(),
                    last == null ? 0 : Objects.requireNonNullElse(last.estimatedRestoreSeconds(), 0.0));
        }
    }

    record ScheduleFigures(
            long schedule,
            long lastSuccess,
            boolean missed,
            @Nullable Double lagSeconds,
            @JsonInclude(JsonInclude.Include.NON_NULL) ScheduleCalls.@Nullable Merging merge,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            DrillFigures drill,

            double overdueSeconds,
            double copyLagSeconds,
            int warnings) {}
}
