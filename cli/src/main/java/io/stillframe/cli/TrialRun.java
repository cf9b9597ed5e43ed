package io.stillframe.cli;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.KeyCommand;
import io.stillframe.archive.format.KeySource;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.drill.Drill;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.drill.TrialProcess;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.meta.Admin;
import io.stillframe.node.NodeOptions;
import io.stillframe.node.NodeProcess;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.security.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Carries a {@link Trial} out with nodes in this process, which end with it. Only holders of its new certificates reach them. */
final class TrialRun {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    /** A real restore waits out an outage of its collection, or a full disk, for as long as it takes. */
    private static final Duration STANDSTILL_MAX = Duration.ofMinutes(5);

    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final String RATE_BESIDE_A_NODE = "16MiB";
    private static final int HEAP_BYTES_PER_STORE_BYTE = 4;

    private final TrialProcess.Order order;
    private final Trial trial;
    private final Path folder;
    private final KeySource keys;
    private final LoadCurve curve = new LoadCurve();

    TrialRun(TrialProcess.Order order, Path folder) {
        this.order = order;
        this.trial = order.trial();
        this.folder = folder;
        keys = new KeySource(order.keyCommand() == null ? null : new KeyCommand(order.keyCommand()));
    }

    Trial.Result run(Consumer<String> onHoldTag, DoubleConsumer onProgress) throws IOException, InterruptedException {
        String place = order.keyPlace();
        try (Archive archive = KeyFileOption.open(order.uri(), place == null ? null : keys.read(place));
                Remote cluster = form(onHoldTag)) {
            onProgress.accept(0);
            Chain chain = archive.chain(trial.asOf(), trial.clusterId());
            // A restore refuses a part of the keyspace in which no key is left.
            List<Span> spans = trial.spans().stream()
                    .filter(span ->
                            span.equals(Span.ALL) || archive.scan(chain, span).hasNext())
                    .toList();
            long startNanos = System.nanoTime();
            List<JobInfo> loads = await(
                    cluster,
                    spans.stream().map(span -> startRestore(cluster, span)).toList(),
                    onProgress,
                    bytes -> curve.add((System.nanoTime() - startNanos) / 1e9, bytes));
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            JobInfo hash = await(
                            cluster,
                            List.of(cluster.call(
                                    new JobCalls.StartFingerprint(Remote.newRequestId(), JobCalls.NEWEST))),
                            _ -> onProgress.accept(1),
                            _ -> {})
                    .getFirst();
            Fingerprint found = Drill.fingerprintOf(requireNonNull(hash.fingerprint()), requireNonNull(hash.keys()));
            if (trial.expected() != null && !found.equals(trial.expected())) {
                found = found.plus(expiredBy(hash.asOf(), archive));
            }
            return new Trial.Result(
                    found, bytesOf(loads), seconds, order.besideANode() ? null : (Double) curve.warmSeconds());
        }
    }

    private Remote form(Consumer<String> onHoldTag) throws IOException, InterruptedException {
        Path certs = folder.resolve("certs");
        Certificates.create(certs, List.of());
        // Beside a node, more replicas would only cost more: nothing is timed there.
        int count = order.besideANode() ? 1 : trial.nodes();
        int basePort = LocalPorts.freeBasePort(count);
        List<String> addresses = IntStream.range(0, count)
                .mapToObj(node -> LocalPorts.HOST + ":" + (basePort + node * LocalPlan.PORTS_PER_NODE))
                .toList();
        List<NodeProcess> nodes = new ArrayList<>();
        for (String address : addresses) {
            Path dir = folder.resolve("node" + (nodes.size() + 1));
            nodes.add(NodeProcess.start(
                    new NodeOptions(
                            dir,
                            address,
                            null,
                            count == 1 ? List.of() : addresses,
                            count == 1,
                            "",
                            List.of(),
                            false,
                            certs,
                            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_STORE_BYTE / count,
                            dir.resolve("audit.log"),
                            keys),
                    folder));
        }
        Remote cluster = new Remote(addresses, certs);
        onHoldTag.accept(Job.tagOf(cluster.callAnyNode(new Admin.Init()).clusterId()));
        Polling polling = new Polling();
        while (!nodes.stream().allMatch(node -> node.describe().serving())
                || (count > 2 && cluster.call(new Admin.GetStatus()).underReplicatedRanges() > 0)) {
            if (polling.hasLasted(START_TIMEOUT)) {
                throw new Failure("the drill's nodes did not start in " + START_TIMEOUT.toMinutes() + " minutes");
            }
            polling.pause();
        }
        if (order.besideANode()) {
            cluster.call(new Admin.SetSetting("restore.rate", RATE_BESIDE_A_NODE));
            cluster.call(new Admin.SetSetting("export.rate", RATE_BESIDE_A_NODE));
        } else {
            cluster.call(new Admin.SetSetting("export.throttle", "fixed"));
        }
        return cluster;
    }

    private JobInfo startRestore(Remote cluster, Span span) {
        return cluster.call(new JobCalls.RestoreSpan(
                new JobCalls.StartRestore(
                        Remote.newRequestId(),
                        order.uri(),
                        order.keyPlace(),
                        trial.asOf(),
                        Key.EMPTY,
                        trial.clusterId()),
                span));
    }

    private static List<JobInfo> await(
            Remote cluster, List<JobInfo> started, DoubleConsumer onProgress, LongConsumer onBytes)
            throws InterruptedException {
        List<JobInfo> jobs = started;
        Polling standstill = new Polling();
        while (!jobs.stream().allMatch(job -> job.state() == JobState.COMPLETE)) {
            for (JobInfo job : jobs) {
                if (job.error() != null || (job.state().isFinal() && job.state() != JobState.COMPLETE)) {
                    throw new Failure(Objects.requireNonNullElse(job.error(), "its job is " + job.state()));
                }
                if (job.waitingFor() != null && standstill.hasLasted(STANDSTILL_MAX)) {
                    throw new Failure(
                            "it has waited " + STANDSTILL_MAX.toMinutes() + " minutes for " + job.waitingFor());
                }
            }
            Thread.sleep(LOOK_EVERY);
            long before = bytesOf(jobs);
            jobs = jobs.stream()
                    .map(job -> cluster.call(new JobCalls.ShowJob(job.job())))
                    .toList();
            standstill = bytesOf(jobs) > before ? new Polling() : standstill;
            onBytes.accept(bytesOf(jobs));
            onProgress.accept(
                    jobs.stream().mapToDouble(JobInfo::progress).average().orElseThrow());
        }
        return jobs;
    }

    private static long bytesOf(List<JobInfo> jobs) {
        return jobs.stream().mapToLong(JobInfo::doneBytes).sum();
    }

    /** The keys that were live at the backups' time, and that the restored cluster rightly no longer shows. */
    private Fingerprint expiredBy(long time, Archive archive) {
        Chain chain = archive.chain(trial.asOf(), trial.clusterId());
        Fingerprint.Builder expired = new Fingerprint.Builder();
        for (Span span : trial.spans()) {
            archive.scan(chain, span).forEachRemaining(version -> {
                if (Version.hasExpired(version.expires(), time)) {
                    expired.add(version);
                }
            });
        }
        return expired.build();
    }
}
