package io.stillframe.cli;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Protection;
import io.stillframe.protocol.StillframeException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Show the cluster's health.")
final class StatusCommand extends ClusterAction {
    @Override
    void run() {
        Admin.Status status = cluster().callBriefly(new Admin.GetStatus());
        answer(status, () -> text(status, notes(status)));
    }

    /** The rest of the status does without them, as for one who may not list jobs and schedules. */
    private List<String> notes(Admin.Status status) {
        List<String> notes = new ArrayList<>();
        try {
            Admin.RoleInfo role = status.role();
            if (role != null && role.note() != null) {
                notes.add(role.note());
            } else {
                notes.addAll(standbys());
            }
            if (status.backupLagSeconds() != null || !status.protections().isEmpty()) {
                notes.addAll(borrowedFulls());
            }
            return notes;
        } catch (StillframeException unanswered) {
            return notes;
        }
    }

    /** One that follows only a prefix changes no role, and a metadata leader of 0.8.0 names none. */
    private List<String> standbys() {
        return cluster().callBriefly(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> job.lagSeconds() != null && !job.state().isFinal())
                .map(job -> "Job %d is a standby of %s. Its keys are closed until `job promote %d`."
                        .formatted(job.job(), job.uri(), job.job()))
                .toList();
    }

    private List<String> borrowedFulls() {
        return cluster().callBriefly(new ScheduleCalls.ListSchedules()).schedules().stream()
                .filter(schedule -> schedule.borrowed() != null)
                .map(schedule -> "Schedule " + schedule.schedule() + " borrows the backups of "
                        + ScheduleText.borrowed(schedule) + ".")
                .toList();
    }

    private static String text(Admin.Status status, List<String> notes) {
        StringJoiner sections = new StringJoiner("\n\n").add(summary(status)).add(nodeTable(status.nodes()));
        if (!status.protections().isEmpty()) {
            sections.add(protectionTable(status.protections()));
        }
        notes.forEach(sections::add);
        status.warnings().forEach(warning -> sections.add("Warning: " + warning));
        return sections.toString();
    }

    private static String summary(Admin.Status status) {
        return new Table()
                .field("Cluster", status.clusterId())
                .field("Role", role(status.role()))
                .field(
                        "Ranges",
                        Text.count(status.ranges()) + " (" + status.underReplicatedRanges() + " under-replicated, "
                                + status.unavailableRanges() + " unavailable"
                                + (status.unknownRanges() == 0
                                        ? ""
                                        : ", " + status.unknownRanges() + " not yet heard of")
                                + ")")
                .field("Metadata", "on nodes " + Text.list(status.metaVoters()) + ", led by " + status.metaLeader())
                .field("History from", Text.time(status.gcThreshold()))
                .field("Backup lag", status.backupLagSeconds() == null ? null : Text.seconds(status.backupLagSeconds()))
                .field(
                        "Oldest unproved span",
                        status.unprovedSeconds() == null ? null : Text.seconds(status.unprovedSeconds()))
                .toString();
    }

    private static @Nullable String role(Admin.@Nullable RoleInfo role) {
        if (role == null) {
            return null;
        }
        return role.lagSeconds() == null
                ? role.name()
                : role.name() + ", " + Text.seconds(role.lagSeconds()) + " behind";
    }

    static String nodeTable(List<NodeStatus> nodes) {
        Table table = new Table(
                "NODE",
                "ADDRESS",
                "ZONE",
                "STATE",
                "REPLICAS",
                "LEASES",
                "REQ/S",
                "WRITE P99",
                "EXPORTS",
                "DISK FREE",
                "VERSION");
        for (NodeStatus node : nodes) {
            table.row(
                    node.id(),
                    node.addr(),
                    node.zone().isEmpty() ? null : node.zone(),
                    (node.live() ? "live" : "DOWN")
                            + (node.state() == NodeStatus.State.ACTIVE ? "" : ", " + node.state()),
                    node.replicas(),
                    node.leases(),
                    Text.count(node.requestsPerSecond()),
                    Text.decimal(node.writeP99Micros() / 1000.0) + " ms",
                    node.exports().running() + " + " + node.exports().queued() + " queued",
                    node.disk().equals(DiskUse.UNKNOWN)
                            ? null
                            : Text.bytes(node.disk().freeBytes()),
                    node.version());
        }
        return table.toString();
    }

    private static String protectionTable(List<Protection> protections) {
        Table table = new Table("HISTORY HELD BY", "FROM", "UNTIL");
        for (Protection protection : protections) {
            table.row(
                    protection.owner(),
                    Text.time(protection.timestamp()),
                    protection.expiresAt() == Protection.NEVER ? "its owner ends" : Text.time(protection.expiresAt()));
        }
        return table.toString();
    }
}
