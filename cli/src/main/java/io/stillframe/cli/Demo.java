package io.stillframe.cli;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.workload.Books;
import io.stillframe.workload.NativeDriver;
import io.stillframe.workload.Part;
import io.stillframe.workload.Report;
import io.stillframe.workload.Workload;
import io.stillframe.workload.WorkloadOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The main job, told step by step: backups under traffic and splits, then a restore into a second cluster. */
final class Demo {
    static final int RANGES_AFTER = 128;

    private static final int RANGES_BEFORE = 64;
    private static final int NODES = 3;
    private static final int QUIET_WINDOWS = 2;
    private static final int FULL_BACKUP_SECONDS = 12;
    private static final long EXPORT_RATE_MIN = 64 << 10;
    private static final Duration SPLIT_PAUSE = Duration.ofMillis(100);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final String SOURCE = "source";
    private static final String TARGET = "restored";

    private final Path dir;
    private final WorkloadOptions data = new WorkloadOptions();
    private final int rate;
    private final PrintWriter err;

    record Phase(double worstWindowWriteP99Ms, double longestStallMs) {
        static Phase of(List<Report.Window> windows) {
            return new Phase(
                    windows.stream().mapToDouble(w -> w.writes().p99Ms()).max().orElse(0),
                    windows.stream()
                            .mapToDouble(
                                    w -> Math.max(w.reads().maxMs(), w.writes().maxMs()))
                            .max()
                            .orElse(0));
        }
    }

    record Result(
            Phase withoutBackup,
            Phase withBackup,
            long operations,
            long errors,
            long wrongAnswers,
            FingerprintCommand.Result source,
            FingerprintCommand.Result restored,
            boolean fingerprintsMatch,
            Books books) {
        boolean isExact() {
            return fingerprintsMatch && books.addUp() && wrongAnswers == 0;
        }
    }

    private record BackedUp(Report traffic, FingerprintCommand.Result fingerprint) {}

    private record Restored(FingerprintCommand.Result fingerprint, Books books) {}

    Demo(Path dir, int keys, int rate, PrintWriter err) {
        this.dir = dir;
        this.rate = rate;
        this.err = err;
        data.keys = keys;
    }

    static void stopClusters(Path dir) throws IOException, InterruptedException {
        for (String name : List.of(SOURCE, TARGET)) {
            try (LocalCluster cluster = LocalCluster.lock(dir.resolve(name))) {
                cluster.stop();
            }
        }
    }

    Result run() throws IOException, InterruptedException {
        BackedUp source = backUpUnderTraffic();
        Restored restored = restore();
        Report traffic = source.traffic();
        List<Report.Window> windows = traffic.windows();
        return new Result(
                Phase.of(windows.subList(0, QUIET_WINDOWS)),
                Phase.of(windows.subList(QUIET_WINDOWS, windows.size())),
                traffic.operations(),
                traffic.errors(),
                traffic.wrongAnswers(),
                source.fingerprint(),
                restored.fingerprint(),
                source.fingerprint().fingerprint().equals(restored.fingerprint().fingerprint()),
                restored.books());
    }

    private BackedUp backUpUnderTraffic() throws IOException, InterruptedException {
        err.println("Starting three nodes in " + dir);
        List<String> addresses = start(SOURCE);
        try (Remote cluster = new Remote(addresses, null);
                Workload workload = new Workload(data, null, NativeDriver.factory(addresses))) {
            load(cluster, workload);
            err.println("Running " + Text.count(rate)
                    + " operations a second, checking each answer: 17% are puts, and 5% move money between accounts");
            try (DemoTraffic traffic = new DemoTraffic(workload, rate)) {
                traffic.awaitWindows(QUIET_WINDOWS);
                takeFullBackup(cluster, workload);
                err.println("Taking an incremental backup");
                JobInfo incremental = finish(cluster, cluster.call(backup(/* incremental= */ true)));
                Report report = traffic.stop();
                cluster.call(new Admin.SetSetting("export.rate", "unlimited")); // Fingerprints are throttled too.
                return new BackedUp(report, FingerprintCommand.ofCluster(cluster, incremental.asOf(), err));
            }
        }
    }

    private void load(Remote cluster, Workload workload) throws InterruptedException {
        err.println("Loading " + Text.count(data.keys) + " keys into " + RANGES_BEFORE + " ranges");
        cluster.call(new Admin.SplitRanges(workload.splitKeys(Part.WHOLE, RANGES_BEFORE)));
        try (ProgressBar bar = new ProgressBar(err)) {
            workload.load(Part.WHOLE, done -> bar.show((double) done / data.keys, Text.count(done) + " keys"));
        }
    }

    private void takeFullBackup(Remote cluster, Workload workload) throws InterruptedException {
        long bytes = (long) data.keys * (data.keyBytes + data.valueBytes);
        long bytesPerSecond = Math.max(EXPORT_RATE_MIN, bytes / NODES / FULL_BACKUP_SECONDS);
        err.println("Taking a full backup, throttled to " + Text.bytes(bytesPerSecond)
                + "/s a node, while every range splits");
        cluster.call(new Admin.SetSetting("export.page-size", "64KiB"));
        cluster.call(new Admin.SetSetting("export.throttle", "fixed"));
        cluster.call(new Admin.SetSetting("export.rate", bytesPerSecond + "B"));
        JobInfo started = cluster.call(backup(/* incremental= */ false));
        List<Key> before = workload.splitKeys(Part.WHOLE, RANGES_BEFORE);
        long slowestNanos = 0;
        for (Key key : workload.splitKeys(Part.WHOLE, RANGES_AFTER)) {
            if (!before.contains(key)) {
                long startNanos = System.nanoTime();
                cluster.call(new Admin.SplitRanges(List.of(key)));
                slowestNanos = Math.max(slowestNanos, System.nanoTime() - startNanos);
                Thread.sleep(SPLIT_PAUSE);
            }
        }
        err.println("  " + (RANGES_AFTER - RANGES_BEFORE) + " splits; the slowest took " + slowestNanos / 1_000_000
                + " ms");
        finish(cluster, started);
    }

    private Restored restore() throws IOException, InterruptedException {
        err.println("Restoring both backups into three new nodes");
        List<String> addresses = start(TARGET);
        try (Remote cluster = new Remote(addresses, null);
                Workload workload = new Workload(data, null, NativeDriver.factory(addresses))) {
            finish(
                    cluster,
                    cluster.call(
                            new JobCalls.StartRestore(Remote.newRequestId(), uri(), null, JobCalls.NEWEST, Key.EMPTY)));
            return new Restored(
                    FingerprintCommand.ofCluster(cluster, JobCalls.NEWEST, err),
                    workload.audit(Request.LATEST, _ -> {}));
        }
    }

    private List<String> start(String name) throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.lock(dir.resolve(name))) {
            LocalPlan plan = LocalPlan.of(NODES, LocalPorts.freeBasePort(NODES), /* tls= */ false);
            LocalCluster.Started started = cluster.start(plan, START_TIMEOUT, err::println);
            err.println("  Console: " + started.console());
            return started.nodes().stream().map(LocalCluster.Node::addr).toList();
        }
    }

    private Call<JobInfo> backup(boolean incremental) {
        return new JobCalls.CreateBackup(
                Remote.newRequestId(), uri(), null, incremental, JobCalls.NEWEST, /* withHistory= */ false);
    }

    private JobInfo finish(Remote cluster, JobInfo started) throws InterruptedException {
        JobInfo job = JobWatch.requireComplete(JobWatch.await(cluster, started, err));
        err.println("  " + Text.count(job.versions()) + " versions, " + Text.bytes(job.doneBytes()) + ", in "
                + Text.seconds(job.elapsedSeconds()));
        return job;
    }

    private String uri() {
        return dir.resolve("backups").toString();
    }
}
