package io.stillframe.cli;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Merge;
import io.stillframe.archive.MergeRun;
import io.stillframe.archive.MergedFulls;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.MergeId;
import io.stillframe.protocol.Timestamp;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Typed;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "merge",
        description =
                "Make a full backup out of the collection's own backups. If it is interrupted, repeat it. Needs no cluster.")
final class MergeCommand extends BackupCommands.OnCollection {
    private static final Pattern PART = Pattern.compile("(\\d{1,4})\\s*/\\s*(\\d{1,4})");
    private static final Duration OUTAGE_MAX = Duration.ofSeconds(30);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(30);

    /**
     * What became of the full.
     *
     * @param merged false if the cluster had exported one at that very time
     * @param slicesLeft for other parts
     */
    private record Result(String id, @Timestamp long asOf, boolean merged, boolean complete, int slicesLeft) {}

    @Option(
            names = "--as-of",
            paramLabel = "T",
            description = "The moment to hold: " + Moment.FORMS + ". Default: the newest.")
    @Nullable
    Moment asOf;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Do only part I of N, such as 2/8. The part that ends last completes the backup.")
    @Nullable
    String partText;

    private Instant progressAt = Instant.now();
    private Instant notedAt = Instant.now();

    @Override
    void run(Archive archive) throws InterruptedException {
        MergeRun.Part part = part();
        Long time = asOf == null ? null : (Long) asOf.timestampIn(archive, null);
        MergeThreads threads = MergeThreads.ofThisProcess();
        Executor executor = threads.start();
        RandomGenerator random = new SecureRandom();
        String owner = null;
        while (true) {
            try {
                MergedFulls.Start start = archive.merges().beginFor(owner, time, part.count(), now(), random);
                time = start.asOf();
                owner = start.clusterId();
                Merge merge = start.merge();
                int left = merge == null
                        ? 0
                        : new MergeRun(archive.merges(), noteIfBegun(merge), MergeCommand::now)
                                .run(part, executor, threads.readAheadBytes(), random, this::onSlice);
                Result result = new Result(start.id(), start.asOf(), MergeId.isMerged(start.id()), left == 0, left);
                answer(result, () -> describe(result, merge == null));
                return;
            } catch (ArchiveException failure) {
                if (!failure.isRetryable() || Instant.now().isAfter(progressAt.plus(OUTAGE_MAX))) {
                    throw failure;
                }
                note("Trying again: " + failure.getMessage());
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    private MergeRun.Part part() {
        if (partText == null) {
            return MergeRun.Part.WHOLE;
        }
        Matcher numbers = PART.matcher(Typed.strip(partText));
        MergeRun.Part part = numbers.matches()
                ? new MergeRun.Part(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)))
                : null;
        if (part == null || part.number() < 1 || part.number() > part.count()) {
            throw badUsage(
                    "--part must be like 2/8, with parts that count from 1 to at most 9999, not '" + partText + "'");
        }
        if (asOf == null || asOf instanceof Moment.Ago) {
            throw badUsage(
                    "--part needs --as-of with a timestamp or a time of day, so that all parts merge the same moment");
        }
        return part;
    }

    private Merge noteIfBegun(Merge merge) {
        int done = merge.slices() - merge.slicesLeft().size();
        if (done > 0) {
            note("Going on with the merge as of " + Timestamps.format(merge.asOf()) + ": " + done + " of "
                    + merge.slices() + " slices are done.");
        }
        return merge;
    }

    private void onSlice(int left) {
        progressAt = Instant.now();
        if (progressAt.isAfter(notedAt.plus(PROGRESS_EVERY))) {
            notedAt = progressAt;
            note("Slices left: " + left + ".");
        }
    }

    private static String describe(Result result, boolean existed) {
        String full = result.id() + ", as of " + Timestamps.format(result.asOf());
        if (existed) {
            return "The collection already has the full backup " + full + ".";
        }
        return result.complete()
                ? "Merged the full backup " + full + "."
                : "This part of " + full + ", is done. Slices left for other parts: " + result.slicesLeft() + ".";
    }

    private static long now() {
        return Moment.nanosOf(Instant.now());
    }
}
