package io.stillframe.cli;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.api.DrillReport;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.drill.Drill;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.drill.TrialProcess;
import io.stillframe.backup.drill.Trials;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "drill",
        description = "Restore into throw-away nodes on this machine, and compare them with the cluster.",
        footer = {"", "STILLFRAME_HEAP sets the Java heap of those nodes, such as 8g."})
final class DrillCommand extends ClusterAction {
    static final String SCRATCH_HELP =
            "Where a drill's nodes keep up to three decrypted replicas while it runs. Default: TMPDIR.";

    @Mixin
    CollectionOptions collection;

    @Option(names = "--as-of", paramLabel = "T", description = RestoreCommand.AS_OF_HELP)
    @Nullable
    Moment asOf;

    @Option(
            names = "--sample",
            paramLabel = "SIZE",
            converter = Arguments.Size.class,
            description = "Restore only about this much, such as 20GiB, from spans chosen at random.")
    long sampleBytes = Long.MAX_VALUE;

    @Option(names = "--scratch", paramLabel = "DIR", description = SCRATCH_HELP)
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    void run() {
        if (sampleBytes < 1) {
            throw badUsage("--sample needs a size above 0, such as 20GiB.");
        }
        Trials trials = TrialProcess.of(collection.uri(), collection.keyFile(), collection.source(), scratch, false);
        Admin.Status status = cluster().call(new Admin.GetStatus());
        long savedThrough = cluster().call(new ScheduleCalls.ListSchedules()).schedules().stream()
                .filter(schedule -> schedule.uri().equals(collection.uri()))
                .mapToLong(ScheduleCalls.ScheduleInfo::lastSuccess)
                .max()
                .orElse(0);
        Long timestamp = asOf == null ? null : timestampOf(asOf);
        try (Archive archive = collection.open()) {
            DrillReport report = Futures.await(new Drill(new Host(status, archive, trials), null)
                    .run(timestamp, savedThrough, sampleBytes, new SecureRandom().nextLong()));
            if (json || report.restoreSeconds() > 0) {
                answer(report, () -> describe(report));
            }
            if (!report.passed()) {
                throw new Failure("the drill failed: " + report.error());
            }
        }
    }

    private static String describe(DrillReport report) {
        Double estimate = report.estimatedRestoreSeconds();
        return new Table()
                .field("Drill", report.passed() ? "passed" : "failed")
                .field("As of", Timestamps.format(report.asOf()))
                .field(
                        "Restored",
                        Text.count(report.keys()) + " keys, " + Text.bytes(report.bytes()) + ", in "
                                + Text.seconds(report.restoreSeconds()))
                .field("Proved", share(report) + " of the backups")
                .field(
                        "A whole restore",
                        estimate == null
                                ? null
                                : "about " + Text.seconds(estimate) + " on " + report.machines()
                                        + (report.machines() == 1 ? " machine" : " machines") + " like this one")
                .toString();
    }

    static String share(DrillReport report) {
        return report.provedShare() > 0 && report.provedShare() < 0.01
                ? "%.2g%%".formatted(100 * report.provedShare())
                : Text.percent(report.provedShare());
    }

    /** One thread does all that blocks, since a {@link Remote} is for one. */
    private final class Host implements Drill.Host {
        private final Executor thread =
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
        private final Admin.Status status;
        private final Archive archive;
        private final Trials trials;

        Host(Admin.Status status, Archive archive, Trials trials) {
            this.status = status;
            this.archive = archive;
            this.trials = trials;
        }

        @Override
        public String clusterId() {
            return status.clusterId();
        }

        @Override
        public List<NodeStatus> nodes() {
            return status.nodes();
        }

        @Override
        public CompletableFuture<Response> send(Request.Scan scan) {
            return CompletableFuture.supplyAsync(
                    () -> Futures.await(cluster().client().send(scan)), thread);
        }

        @Override
        public <T> CompletableFuture<T> inCollection(Function<Archive, T> work) {
            return CompletableFuture.supplyAsync(() -> work.apply(archive), thread);
        }

        /** In two steps, so that all spans' jobs hold the history before any is waited for. */
        @Override
        public CompletableFuture<Fingerprint> fingerprint(Span span, long timestamp) {
            JobCalls.Start start = span.equals(Span.ALL)
                    ? new JobCalls.StartFingerprint(Remote.newRequestId(), timestamp)
                    : new JobCalls.FingerprintSpan(Remote.newRequestId(), timestamp, span);
            return CompletableFuture.supplyAsync(() -> cluster().call(start), thread)
                    .thenApplyAsync(this::awaitFingerprint, thread);
        }

        private Fingerprint awaitFingerprint(JobInfo started) {
            try {
                JobInfo job = JobWatch.requireComplete(JobWatch.await(cluster(), started, err()));
                return Drill.fingerprintOf(requireNonNull(job.fingerprint()), requireNonNull(job.keys()));
            } catch (InterruptedException _) {
                throw new Failure("interrupted");
            }
        }

        @Override
        public CompletableFuture<Trial.Result> restore(Trial trial) {
            return CompletableFuture.supplyAsync(() -> awaitTrial(trials.start(trial)), thread);
        }

        private Trial.Result awaitTrial(Trials.Running running) {
            Runtime.getRuntime().addShutdownHook(new Thread(running::close));
            try (ProgressBar bar = new ProgressBar(err())) {
                Trial.Result result;
                while ((result = running.poll()) == null) {
                    bar.show(running.progress(), running.progress() < 1 ? "restoring" : "comparing");
                }
                return result;
            }
        }
    }
}
