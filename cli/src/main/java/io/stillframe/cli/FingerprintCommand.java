package io.stillframe.cli;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.api.JobCalls.StartFingerprint;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamp;
import io.stillframe.protocol.Timestamps;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "fingerprint", description = "Hash the keys and values of the cluster or, given URI, of a collection.")
final class FingerprintCommand extends ClusterAction {
    @Parameters(arity = "0..1", paramLabel = "URI", description = CollectionOptions.URI_HELP)
    @Nullable
    String uri;

    @Mixin
    KeyFileOption key;

    @Option(names = "--as-of", paramLabel = "T", description = "The moment: " + Moment.FORMS + ". Default: the newest.")
    @Nullable
    Moment asOf;

    @Option(names = "--cluster", paramLabel = "ID", description = CollectionOptions.CLUSTER_HELP)
    @Nullable
    String clusterId;

    @Option(
            names = "--expired-by",
            paramLabel = "TS",
            description =
                    "With URI, leave out the keys that have expired by this timestamp: that of a restored cluster's fingerprint.")
    long expiredBy;

    @Mixin
    IncompleteOption incomplete;

    record Result(String fingerprint, long keys, @Timestamp long asOf) {}

    @Override
    void run() throws InterruptedException {
        if (uri == null && clusterId != null) {
            throw badUsage("--cluster chooses among a collection's backups, so it needs URI.");
        }
        if (uri == null && incomplete.accepted) {
            throw badUsage("--accept-incomplete is about a collection's backups, so it needs URI.");
        }
        if (expiredBy < 0 || (uri == null && expiredBy != 0)) {
            throw badUsage("--expired-by needs URI, and takes a timestamp.");
        }
        Result result = uri == null ? ofCluster(cluster(), timestampOf(asOf), err()) : ofCollection(uri);
        answer(
                result,
                () -> new Table()
                        .field("Fingerprint", result.fingerprint())
                        .field("Keys", Text.count(result.keys()))
                        .field("As of", Timestamps.format(result.asOf()))
                        .toString());
    }

    static Result ofCluster(Remote cluster, long timestamp, PrintWriter err) throws InterruptedException {
        JobInfo started = cluster.call(new StartFingerprint(Remote.newRequestId(), timestamp));
        JobInfo job = JobWatch.requireComplete(JobWatch.await(cluster, started, err));
        return new Result(Objects.requireNonNull(job.fingerprint()), Objects.requireNonNull(job.keys()), job.asOf());
    }

    private Result ofCollection(String collection) {
        try (Archive archive = key.open(collection)) {
            Long timestamp = asOf == null ? null : asOf.timestampIn(archive, clusterId);
            Chain chain =
                    archive.state(timestamp, clusterId, incomplete.accepted).chain();
            Fingerprint fingerprint = expiredBy == 0
                    ? archive.fingerprint(chain, Span.ALL, ReadThreads.POOL)
                    : withoutExpired(archive, chain);
            return new Result(fingerprint.hex(), fingerprint.keys(), chain.asOf());
        }
    }

    private Fingerprint withoutExpired(Archive archive, Chain chain) {
        Map<Thread, Fingerprint.Builder> parts = new ConcurrentHashMap<>();
        archive.forEachLiveKey(
                chain,
                ReadThreads.POOL,
                version -> parts.computeIfAbsent(Thread.currentThread(), _ -> new Fingerprint.Builder())
                        .add(version.seenAt(expiredBy)));
        return parts.values().stream().map(Fingerprint.Builder::build).reduce(Fingerprint.EMPTY, Fingerprint::plus);
    }
}
