package io.stillframe.console;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.console.ConsoleCalls.Figures;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.history.RoleKind;
import io.stillframe.meta.Admin.Description;
import io.stillframe.meta.NodeStatus;
import io.stillframe.net.Tls;
import io.stillframe.slow.Recorder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** This node's metrics, and the cluster's, in Prometheus's text format. */
final class Metrics {
    final WriteMetrics writes = new WriteMetrics();
    final RequestMetrics requests;

    private final NodeMemory memory;
    private final @Nullable Tls tls;

    Metrics(NodeMemory memory, @Nullable Tls tls, Recorder recorder) {
        requests = new RequestMetrics(writes, recorder);
        this.memory = memory;
        this.tls = tls;
    }

    /** Without figures from the metadata leader, their metrics are left out rather than repeated stale. */
    HttpAnswer scrape(Description node, RoleKind role, long scannedBytes, @Nullable Figures figures) {
        PrometheusRegistry registry = new PrometheusRegistry();
        writes.register(registry);
        requests.register(registry);
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        gauge(registry, "serving", "Whether this node serves requests").set(node.serving() ? 1 : 0);
        Gauge roles = gauge(registry, "role", "1 for the cluster's role, as this node has last heard it", "role");
        for (RoleKind kind : RoleKind.values()) {
            roles.labelValues(kind.toString()).set(kind == role ? 1 : 0);
        }
        gauge(registry, "awaited_nodes", "Missing peers that this node's replicas wait for, as after a reboot")
                .set(node.awaitedNodes().size());
        gauge(registry, "metadata_up", "Whether the metadata leader answered this node")
                .set(figures == null ? 0 : 1);
        Counter.builder()
                .name("stillframe_export_scanned_bytes_total")
                .help("Bytes that exports have scanned on this node, which export.rate limits")
                .register(registry)
                .inc(scannedBytes);
        addBudgets(registry);
        if (tls != null) {
            addCertificates(registry, tls);
        }
        if (figures != null) {
            addCluster(registry, figures);
            addBackups(registry, figures);
            if (figures.node() != null) {
                addNode(registry, figures.node());
            }
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return HttpAnswer.ok(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }

    private void addBudgets(PrometheusRegistry registry) {
        Gauge held = gauge(registry, "memory_held_bytes", "Memory drawn from a budget", "budget");
        Gauge limit = gauge(registry, "memory_limit_bytes", "A budget's share of the node's memory", "budget");
        for (MemoryBudget budget : memory.budgets()) {
            held.labelValues(budget.name()).set((double) budget.heldBytes());
            limit.labelValues(budget.name()).set((double) budget.limitBytes());
        }
    }

    private static void addCertificates(PrometheusRegistry registry, Tls tls) {
        Gauge expiries = gauge(
                registry,
                "certificate_expiry_timestamp_seconds",
                "When this node's certificate expires, or the first of its connected clients' of a role",
                "role");
        tls.expiries()
                .forEach((role, at) -> expiries.labelValues(Tls.nameOf(role)).set((double) at.getEpochSecond()));
    }

    private static void addNode(PrometheusRegistry registry, NodeStatus node) {
        gauge(registry, "node_id", "This node's id").set(node.id());
        gauge(registry, "replicas", "Replicas on this node").set(node.replicas());
        gauge(registry, "leases", "Ranges that this node leads").set(node.leases());
        gauge(registry, "requests_per_second", "Requests that this node serves").set((double) node.requestsPerSecond());
        gauge(registry, "exports_running", "Exports that hold a slot on this node")
                .set(node.exports().running());
        gauge(registry, "exports_queued", "Ranges that wait to export on this node")
                .set(node.exports().queued());
        gauge(registry, "disk_size_bytes", "Size of the data's file system")
                .set((double) node.disk().totalBytes());
        gauge(registry, "disk_free_bytes", "Free space for the data")
                .set((double) node.disk().freeBytes());
        Counter.builder()
                .name("stillframe_collected_versions_total")
                .help("Old versions that this node has deleted")
                .register(registry)
                .inc(node.collectedVersions());
    }

    private static void addCluster(PrometheusRegistry registry, Figures figures) {
        gauge(registry, "cluster_nodes", "Nodes that have not been removed").set(figures.nodes());
        gauge(registry, "cluster_live_nodes", "Nodes that report").set(figures.liveNodes());
        gauge(registry, "cluster_ranges", "Ranges").set(figures.ranges());
        gauge(registry, "cluster_under_replicated_ranges", "Ranges with too few live replicas")
                .set(figures.underReplicatedRanges());
        gauge(registry, "cluster_unavailable_ranges", "Ranges without a live majority")
                .set(figures.unavailableRanges());
        gauge(registry, "cluster_replica_mismatches", "Replicas found to differ in the last day")
                .set(figures.replicaMismatches());
    }

    private static void addBackups(PrometheusRegistry registry, Figures figures) {
        gauge(registry, "export_slots", "Exports allowed at once on a node").set(figures.exportSlots());
        gauge(registry, "cluster_history_held_seconds", "Age of the oldest history that is protected")
                .set(figures.historyHeldSeconds());
        Gauge jobs = gauge(registry, "cluster_jobs", "Jobs on record", "state");
        figures.jobs().forEach(count -> jobs.labelValues(count.state()).set((double) count.count()));
        gauge(registry, "cluster_backups_stopped", "Whether the cluster has stopped being backed up")
                .set(figures.backupsStopped() ? 1 : 0);
        gauge(registry, "cluster_standby_lag_seconds", "Age of the state that a standby holds, or 0")
                .set(figures.standbyLagSeconds());
        gauge(registry, "cluster_standby_needs_key", "Whether a standby lacks its collection's new key")
                .set(figures.standbyNeedsKey() ? 1 : 0);
        gauge(registry, "cluster_standby_loading", "Whether a standby has yet to load its first state")
                .set(figures.standbyLoading() ? 1 : 0);
        gauge(registry, "cluster_standby_failed", "Whether the job that made this cluster a standby has failed")
                .set(figures.standbyFailed() ? 1 : 0);
        gauge(
                        registry,
                        "cluster_last_backup_timestamp_seconds",
                        "The moment that the newest backup on record holds, or 0")
                .set(Unit.nanosToSeconds(figures.schedules().stream()
                        .mapToLong(ConsoleCalls.ScheduleFigures::lastSuccess)
                        .reduce(figures.lastBackup(), Math::max)));
        Gauge overdue = gauge(
                registry,
                "cluster_schedule_overdue_seconds",
                "For how long a schedule's next backup has been due",
                "schedule");
        Gauge warnings =
                gauge(registry, "cluster_schedule_warnings", "Warnings that status has about a schedule", "schedule");
        Gauge missed = gauge(registry, "cluster_schedule_missed", "Whether a due backup was not made", "schedule");
        Gauge lastSuccess = gauge(
                registry,
                "cluster_schedule_last_success_timestamp_seconds",
                "The moment that the schedule's newest backup holds, or 0",
                "schedule");
        Gauge lag = gauge(
                registry,
                "cluster_schedule_lag_seconds",
                "Age of a continuous schedule's newest restorable moment",
                "schedule");
        Gauge unproved = gauge(
                registry,
                "cluster_schedule_unproved_seconds",
                "Age of the oldest span in which a schedule's merged fulls are unproved",
                "schedule");
        Gauge copyLag = gauge(
                registry,
                "cluster_schedule_copy_lag_seconds",
                "How far a schedule's copy is behind its collection",
                "schedule");
        Gauge workers = gauge(registry, "cluster_schedule_workers", "A schedule's live backup workers", "schedule");
        for (ConsoleCalls.ScheduleFigures schedule : figures.schedules()) {
            String id = Long.toString(schedule.schedule());
            lag.labelValues(id).set(Objects.requireNonNullElse(schedule.lagSeconds(), 0.0));
            ScheduleCalls.Merging merge = schedule.merge();
            unproved.labelValues(id).set(merge == null ? 0 : Objects.requireNonNullElse(merge.unprovedSeconds(), 0.0));
            workers.labelValues(id).set(merge == null ? 0 : merge.workers());
            copyLag.labelValues(id).set(schedule.copyLagSeconds());
            overdue.labelValues(id).set(schedule.overdueSeconds());
            warnings.labelValues(id).set(schedule.warnings());
            missed.labelValues(id).set(schedule.missed() ? 1 : 0);
            lastSuccess.labelValues(id).set(Unit.nanosToSeconds(schedule.lastSuccess()));
        }
        addDrills(registry, figures.schedules());
    }

    private static void addDrills(PrometheusRegistry registry, List<ConsoleCalls.ScheduleFigures> schedules) {
        Gauge failed = gauge(registry, "cluster_drill_failed", "Whether a schedule's last drill failed", "schedule");
        Gauge due = gauge(
                registry, "cluster_drill_due_seconds", "For how long a drill has been due without ending", "schedule");
        Gauge ended =
                gauge(registry, "cluster_drill_last_timestamp_seconds", "When the last drill ended, or 0", "schedule");
        Gauge proved =
                gauge(registry, "cluster_drill_proved_ratio", "The share of the backups that it proved", "schedule");
        Gauge estimate = gauge(
                registry,
                "cluster_drill_estimated_restore_seconds",
                "Its estimate of a whole restore, or 0",
                "schedule");
        for (ConsoleCalls.ScheduleFigures schedule : schedules) {
            ConsoleCalls.DrillFigures drill =
                    Objects.requireNonNullElse(schedule.drill(), new ConsoleCalls.DrillFigures(false, 0, 0, 0, 0));
            String id = Long.toString(schedule.schedule());
            failed.labelValues(id).set(drill.failed() ? 1 : 0);
            due.labelValues(id).set((double) drill.dueSeconds());
            ended.labelValues(id).set(Unit.nanosToSeconds(drill.endedAt()));
            proved.labelValues(id).set(drill.provedShare());
            estimate.labelValues(id).set(drill.estimatedSeconds());
        }
    }

    private static Gauge gauge(PrometheusRegistry registry, String name, String help, String... labels) {
        return Gauge.builder()
                .name("stillframe_" + name)
                .help(help)
                .labelNames(labels)
                .register(registry);
    }
}
