package io.stillframe.cli;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.meta.Admin;
import io.stillframe.net.Addresses;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.StillframeException;
import io.stillframe.workload.Books;
import io.stillframe.workload.Driver;
import io.stillframe.workload.NativeDriver;
import io.stillframe.workload.Part;
import io.stillframe.workload.RecordCheck;
import io.stillframe.workload.RedisDriver;
import io.stillframe.workload.Report;
import io.stillframe.workload.TrafficOptions;
import io.stillframe.workload.Workload;
import io.stillframe.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "workload",
        description = "Generate payments-shaped traffic, and check every answer.",
        subcommands = {
            WorkloadCommands.Split.class,
            WorkloadCommands.Load.class,
            WorkloadCommands.Run.class,
            ReshapeCommand.class,
            WorkloadCommands.Merge.class,
            WorkloadCommands.Check.class,
            WorkloadCommands.Audit.class
        })
final class WorkloadCommands extends Helpful {
    /** A command that sends the workload's requests. */
    abstract static class Driving extends ClusterAction {
        @Option(
                names = "--redis",
                split = Arguments.LIST,
                splitSynopsisLabel = ",",
                converter = Arguments.Address.class,
                paramLabel = "HOST:PORT",
                description = "Use the Redis protocol, at these addresses, and not the Java client.")
        @Nullable
        List<String> redisAddresses;

        final Workload open(WorkloadOptions options) {
            checkUsage(options::check);
            return new Workload(options, certs == null ? null : Tls.load(certs), drivers());
        }

        final void checkUsage(Runnable check) {
            try {
                check.run();
            } catch (IllegalArgumentException | StillframeException e) {
                throw badUsage(String.valueOf(e.getMessage()));
            }
        }

        private Driver.Factory drivers() {
            List<String> redis = redisAddresses;
            if (redis != null) {
                checkUsage(() -> redis.forEach(Addresses::parse));
                return RedisDriver.factory(redis);
            }
            // Where the client would retry for a while, this explains at once why no node serves.
            cluster().call(new Admin.Describe());
            return NativeDriver.factory(Objects.requireNonNull(addresses));
        }
    }

    @Command(name = "split", sortOptions = false, description = "Spread empty ranges over the nodes, before a load.")
    static final class Split extends Driving {
        private static final int RANGES_MAX = 200_000;

        @Mixin
        WorkloadOptions options;

        @Option(names = "--ranges", required = true, paramLabel = "N", description = "How many equal ranges to make.")
        int ranges;

        record SplitResult(int ranges) {}

        @Override
        void run() {
            if (ranges < 1 || ranges > RANGES_MAX) {
                throw badUsage("--ranges must be between 1 and " + RANGES_MAX + ".");
            }
            try (Workload workload = open(options)) {
                cluster().call(new Admin.SpreadRanges(workload.splitKeys(Part.WHOLE, ranges)));
                answer(new SplitResult(ranges), () -> "Made " + Text.count(ranges) + " ranges.");
            }
        }
    }

    @Command(name = "load", sortOptions = false, description = "Write every key once.")
    static final class Load extends Driving {
        private static final int SPLITS_PER_CALL = 256;
        private static final int RANGES_MAX = 1_000_000;

        @Mixin
        WorkloadOptions options;

        @Option(names = "--ranges", paramLabel = "N", description = "First split the keys into N equal ranges.")
        int ranges = 1;

        @Option(names = "--part", paramLabel = "I/N", description = "Load only the I-th of N parts, counted from 1.")
        String part = "1/1";

        record Result(long keys, long bytes, double seconds, long keysPerSecond) {}

        @Override
        void run() throws InterruptedException {
            Part share = parsePart();
            if (ranges < 1 || ranges > RANGES_MAX) {
                throw badUsage("--ranges must be between 1 and " + RANGES_MAX + ".");
            }
            try (Workload workload = open(options)) {
                workload.splitKeys(share, ranges).stream()
                        .gather(Gatherers.<Key>windowFixed(SPLITS_PER_CALL))
                        .forEach(keys -> cluster().call(new Admin.SplitRanges(keys)));
                Result result = load(workload, share);
                answer(
                        result,
                        () -> "Loaded " + Text.count(result.keys()) + " keys (" + Text.bytes(result.bytes())
                                + ") in " + Text.seconds(result.seconds()) + ": " + Text.count(result.keysPerSecond())
                                + " a second.");
            }
        }

        private Result load(Workload workload, Part share) throws InterruptedException {
            long keys = share.sizeOf(options.keys);
            long startNanos = System.nanoTime();
            try (ProgressBar bar = new ProgressBar(err())) {
                workload.load(share, done -> bar.show((double) done / keys, Text.count(done) + " keys"));
            }
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            return new Result(keys, keys * (options.keyBytes + options.valueBytes), seconds, (long) (keys / seconds));
        }

        private Part parsePart() {
            if (part.matches("\\d{1,6}/\\d{1,6}")) {
                int slash = part.indexOf('/');
                int index = Integer.parseInt(part.substring(0, slash));
                int count = Integer.parseInt(part.substring(slash + 1));
                if (index >= 1 && index <= count) {
                    return new Part(index, count);
                }
            }
            throw badUsage("--part must be such as 2/8, with the first number between 1 and the second.");
        }
    }

    @Command(
            name = "run",
            sortOptions = false,
            description = "Run traffic on loaded keys. Fails if any answer is wrong, or if nothing is answered.")
    static final class Run extends Driving {
        @Mixin
        WorkloadOptions options;

        @Mixin
        TrafficOptions traffic;

        @Option(names = "--until-file", paramLabel = "FILE", description = "Stop early, and report, once FILE exists.")
        @Nullable
        Path untilFile;

        @Override
        void run() throws IOException, InterruptedException {
            checkUsage(() -> traffic.check(options));
            try (Workload workload = open(options)) {
                Report report = workload.run(
                        traffic,
                        () -> untilFile != null && Files.exists(untilFile),
                        window -> note(WorkloadText.window(window)));
                conclude(this, report);
            }
        }
    }

    @Command(name = "merge", description = "Combine the reports of runs, as if one process had made them all.")
    static final class Merge extends Action {
        @Parameters(arity = "1..*", paramLabel = "FILE", description = "The output of 'workload run --json'.")
        List<Path> files;

        @Override
        void run() throws IOException {
            List<Report> reports = new ArrayList<>();
            for (Path file : files) {
                reports.add(read(file));
            }
            conclude(this, Report.merge(reports));
        }

        private static Report read(Path file) throws IOException {
            String refusal = file + " is not a report that this version's 'workload run --json' printed";
            try {
                Report report = Json.fromBytes(Files.readAllBytes(file), Report.class);
                if (report.format() != Report.FORMAT) {
                    throw new Failure(refusal + ".");
                }
                return report;
            } catch (StillframeException e) {
                throw new Failure(refusal + ": " + e.getMessage());
            }
        }
    }

    @Command(
            name = "check",
            description =
                    "Compare the cluster or, given URI, a collection of backups with the writes that runs recorded.")
    static final class Check extends Driving {
        @Parameters(arity = "0..1", paramLabel = "URI", description = CollectionOptions.URI_HELP)
        @Nullable
        String uri;

        @Mixin
        KeyFileOption key;

        @Option(
                names = "--record",
                required = true,
                split = "\\s*,\\s*",
                splitSynopsisLabel = ",",
                paramLabel = "FILE",
                description = "The records of all runs that wrote since the first of them began.")
        List<Path> records;

        @Option(
                names = "--as-of",
                paramLabel = "T",
                description = "The moment: " + Moment.FORMS + ". Default: the newest.")
        @Nullable
        Moment asOf;

        @Option(names = "--restored", description = "The cluster now holds a restore of the state at --as-of.")
        boolean restored;

        @Override
        void run() throws IOException, InterruptedException {
            if (restored && (uri != null || asOf == null || asOf instanceof Moment.Ago)) {
                throw badUsage("--restored needs the backup's exact time as --as-of, and no URI.");
            }
            RecordCheck.Result result = (uri == null ? readCluster() : readCollection(uri)).finish();
            answer(result, () -> WorkloadText.check(result));
            requireNoWrongAnswers(result.wrongAnswers(), result.wrongExamples());
        }

        private RecordCheck readCluster() throws IOException, InterruptedException {
            // A restore's time is the backup's own, and none of this cluster's.
            long timestamp = asOf == null ? Long.MAX_VALUE : restored ? asOf.timestamp(() -> 0) : timestampOf(asOf);
            RecordCheck check = new RecordCheck(records, timestamp);
            try (Workload workload = open(new WorkloadOptions());
                    ProgressBar bar = new ProgressBar(err())) {
                workload.readInto(
                        check,
                        asOf == null || restored ? Request.LATEST : timestamp,
                        done -> bar.show((double) done / check.keyCount(), Text.count(done) + " keys"));
            }
            return check;
        }

        private RecordCheck readCollection(String collection) throws IOException {
            try (Archive archive = key.open(collection)) {
                Chain chain = archive.chain(asOf == null ? null : asOf.timestampIn(archive, null));
                RecordCheck check = new RecordCheck(records, chain.asOf());
                archive.forEachLiveKey(chain, ReadThreads.POOL, check::accept);
                return check;
            }
        }
    }

    @Command(
            name = "audit",
            sortOptions = false,
            description = "Add up the balances that pay and charge have left. Fails if money is missing or overdrawn.")
    static final class Audit extends Driving {
        @Mixin
        WorkloadOptions options;

        @Option(names = "--as-of", paramLabel = "T", description = "The moment: " + Moment.FORMS + ". Default: now.")
        @Nullable
        Moment asOf;

        @Override
        void run() throws InterruptedException {
            Books books;
            try (Workload workload = open(options);
                    ProgressBar bar = new ProgressBar(err())) {
                books = workload.audit(
                        asOf == null ? workload.now() : timestampOf(asOf),
                        done -> bar.show(done / (options.keys + 1.0), Text.count(done) + " accounts"));
            }
            answer(books, () -> WorkloadText.books(books));
            if (!books.addUp()) {
                throw new Failure("the balances do not add up. Did every run have the same --keys and --key-bytes?");
            }
        }
    }

    private static void conclude(Action command, Report report) {
        command.answer(report, () -> WorkloadText.report(report));
        requireNoWrongAnswers(report.wrongAnswers(), report.wrongExamples());
        if (report.operations() == 0 && report.errors() > 0) {
            throw new Failure("every operation failed. The first: "
                    + report.errorExamples().getFirst());
        }
    }

    private static void requireNoWrongAnswers(long count, List<String> examples) {
        if (count > 0) {
            throw new Failure(Text.count(count) + " answers were wrong. The first: " + examples.getFirst());
        }
    }
}
