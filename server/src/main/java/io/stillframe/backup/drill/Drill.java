package io.stillframe.backup.drill;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.api.DrillReport;
import io.stillframe.meta.NodeStatus;
import io.stillframe.net.Addresses;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One drill: choose spans, hash them in the cluster, restore them, and compare. The cluster goes first, since its history ends. */
public final class Drill {
    /** The most replicas that a drill makes, and what a cluster has by default. */
    private static final int REPLICAS = 3;

    private static final int HEX_DIGITS = 16;

    /** What a drill needs of the one who runs it. */
    public interface Host extends Sides {
        /** The live cluster's. */
        List<NodeStatus> nodes();

        /** Runs a fingerprint job in the live cluster. */
        CompletableFuture<Fingerprint> fingerprint(Span span, long asOf);

        CompletableFuture<Trial.Result> restore(Trial trial);
    }

    private record Plan(
            long asOf, Sampling sampling, @Nullable Fingerprint recorded) {}

    /** What the spans held in the cluster or, failing that, why it does not say. */
    private record Witness(
            @Nullable Fingerprint fingerprint, @Nullable String refusal) {}

    private final Host host;
    private volatile long chosenAsOf;

    private volatile @Nullable Sampling sampling;

    /** Given an earlier drill's sampling, it restores the same spans. */
    public Drill(Host host, @Nullable Sampling again) {
        this.host = host;
        sampling = again;
    }

    /** Null until it has chosen. */
    public @Nullable Sampling sampling() {
        return sampling;
    }

    /** That of a complete fingerprint job. */
    public static Fingerprint fingerprintOf(String hex, long keys) {
        return new Fingerprint(
                HexFormat.fromHexDigitsToLong(hex, 0, HEX_DIGITS),
                HexFormat.fromHexDigitsToLong(hex, HEX_DIGITS, 2 * HEX_DIGITS),
                keys);
    }

    /** Without the name of its class, unless it has nothing else to say. */
    public static String causeOf(Throwable failure) {
        Throwable cause = Futures.unwrap(failure);
        return cause instanceof IOException || cause.getMessage() == null ? cause.toString() : cause.getMessage();
    }

    /**
     * Whatever goes wrong ends up in the report.
     *
     * @param asOf null for the newest moment
     * @param savedThrough the newest moment that the cluster knows it has saved there, or 0
     */
    public CompletableFuture<DrillReport> run(@Nullable Long asOf, long savedThrough, long sampleBytes, long seed) {
        return host.inCollection(archive -> plan(archive, asOf, savedThrough, sampleBytes, seed))
                .thenCompose(plan -> witness(plan).thenCompose(witness -> restore(plan, witness)))
                .exceptionally(failure -> DrillReport.failed(chosenAsOf, causeOf(failure)));
    }

    private Plan plan(Archive archive, @Nullable Long asOf, long savedThrough, long sampleBytes, long seed) {
        archive.requireExists();
        Chain chain = archive.states().toDrill(asOf, host.clusterId());
        chosenAsOf = chain.asOf();
        if (asOf == null) {
            archive.requireNoneLost(chain, savedThrough);
        }
        Sampling again = sampling;
        // All keys may have become more than the sample since.
        Sampling chosen = again != null && !again.isWhole()
                ? again
                : Sampling.of(archive, chain, sampleBytes, new SplittableRandom(seed));
        sampling = chosen;
        return new Plan(
                chain.asOf(), chosen, chosen.isWhole() ? archive.states().recordedFor(chain) : null);
    }

    private CompletableFuture<Witness> witness(Plan plan) {
        return Futures.all(plan.sampling().spans().stream()
                        .map(span -> Futures.attempt(() -> host.fingerprint(span, plan.asOf())))
                        .toList())
                .thenApply(parts -> new Witness(parts.stream().reduce(Fingerprint.EMPTY, Fingerprint::plus), null))
                .exceptionallyCompose(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD
                        ? completedFuture(new Witness(plan.recorded(), causeOf(failure)))
                        : Futures.failed(ErrorCode.ERR, "the live cluster gave no fingerprint: " + causeOf(failure)));
    }

    private CompletableFuture<DrillReport> restore(Plan plan, Witness witness) {
        List<NodeStatus> nodes = host.nodes().stream()
                .filter(node -> node.state() == NodeStatus.State.ACTIVE)
                .toList();
        int machines = Math.max(1, (int) nodes.stream()
                .map(node -> Addresses.parse(node.addr()).getHostString())
                .map(name -> name.startsWith("127.") ? "localhost" : name)
                .distinct()
                .count());
        Trial trial = new Trial(
                host.clusterId(),
                plan.asOf(),
                plan.sampling().spans(),
                plan.sampling().bytes(),
                Math.clamp(nodes.size(), 1, REPLICAS),
                witness.fingerprint());
        double share = plan.sampling().share();
        return host.restore(trial)
                .thenCompose(result -> fault(trial, witness, result)
                        .thenApply(fault -> new DrillReport(
                                plan.asOf(),
                                fault.isEmpty() ? share : 0,
                                result.fingerprint().keys(),
                                result.bytes(),
                                result.seconds(),
                                machines,
                                estimate(result, share, machines),
                                fault.orElse(null))));
    }

    /**
     * The drill's machine did the work of every replica, which a real restore spreads over all machines. Warming up,
     * splitting and fencing happen once, whatever the size.
     */
    static @Nullable Double estimate(Trial.Result result, double share, int machines) {
        Double warm = result.warmSeconds();
        return warm == null || share == 0
                ? null
                : (Double) (Math.round(10 * (result.seconds() - warm + warm / share / machines)) / 10.0);
    }

    private CompletableFuture<Optional<String>> fault(Trial trial, Witness witness, Trial.Result result) {
        Fingerprint expected = witness.fingerprint();
        if (expected == null) {
            return completedFuture(Optional.of("the restore worked, but nothing is left to compare it with: "
                    + witness.refusal()
                    + ". A backup that was taken with --fingerprint can be drilled whole at any later time"));
        }
        if (expected.equals(result.fingerprint())) {
            return completedFuture(Optional.empty());
        }
        String found = "as of %s the cluster had %,d keys with the fingerprint %s, but the restore gave %,d with %s"
                .formatted(
                        Timestamps.format(trial.asOf()),
                        expected.keys(),
                        expected.hex(),
                        result.fingerprint().keys(),
                        result.fingerprint().hex());
        CompletableFuture<Optional<String>> culprit = completedFuture(Optional.empty());
        for (Span span : trial.spans()) {
            culprit = culprit.thenCompose(
                    what -> what.isPresent() ? completedFuture(what) : new Culprit(host).find(span, trial.asOf()));
        }
        return culprit.handle((what, failure) -> Optional.of(found + ". "
                + (failure != null
                        ? "The key could not be found: " + causeOf(failure)
                        : what.map(key -> "The backups are wrong: " + key + ". Take a new full backup")
                                .orElse("The backups equal the cluster, so the restore itself went wrong"))));
    }
}
