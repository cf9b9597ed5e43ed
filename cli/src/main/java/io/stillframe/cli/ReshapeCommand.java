package io.stillframe.cli;

import io.stillframe.meta.Admin;
import io.stillframe.meta.Admin.RangeInfo;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "reshape",
        description = "Split random ranges, merge them again and move their leases, and time each change.")
final class ReshapeCommand extends ClusterAction {
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final double NANOS_PER_MILLI = 1e6;

    @Option(names = "--duration", paramLabel = "TIME", description = "It ends sooner after every range. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    private final LongStream.Builder splitNanos = LongStream.builder();
    private final LongStream.Builder mergeNanos = LongStream.builder();
    private final LongStream.Builder leaseMoveNanos = LongStream.builder();
    private final List<String> failures = new ArrayList<>();

    record Times(int count, double medianMs, double slowestMs) {
        static Times of(LongStream.Builder nanos) {
            long[] sorted = nanos.build().sorted().toArray();
            int count = sorted.length;
            return count == 0
                    ? new Times(0, 0, 0)
                    : new Times(count, sorted[count / 2] / NANOS_PER_MILLI, sorted[count - 1] / NANOS_PER_MILLI);
        }

        @Override
        public String toString() {
            return Text.count(count) + ", median " + WorkloadText.millis(medianMs) + ", slowest "
                    + WorkloadText.millis(slowestMs);
        }
    }

    record Result(Times splits, Times merges, Times leaseMoves, List<String> failures) {}

    @Override
    void run() throws InterruptedException {
        List<RangeInfo> ranges = RangeCommands.allPages(cluster(), new Admin.ListRanges());
        Collections.shuffle(ranges);
        Polling polling = new Polling();
        for (int i = 0; i < ranges.size() && !polling.hasLasted(duration); i++) {
            reshape(ranges.get(i));
            Thread.sleep(PAUSE);
        }
        Result result = new Result(Times.of(splitNanos), Times.of(mergeNanos), Times.of(leaseMoveNanos), failures);
        answer(result, () -> describe(result));
    }

    private void reshape(RangeInfo range) {
        Key boundary = range.start().next();
        try {
            time(splitNanos, new Admin.SplitRanges(List.of(boundary)));
            time(mergeNanos, new Admin.MergeRanges(boundary));
            range.replicas().stream()
                    .filter(node -> node != range.leader())
                    .findFirst()
                    .ifPresent(node -> time(leaseMoveNanos, new Admin.MoveLease(range.start(), node)));
        } catch (StillframeException e) {
            failures.add("range " + range.id() + ": " + e.getMessage());
        }
    }

    /** A change that fails is timed too, so that a timeout shows as the slowest. */
    private void time(LongStream.Builder nanos, Call<?> change) {
        long startNanos = System.nanoTime();
        try {
            cluster().call(change);
        } finally {
            nanos.add(System.nanoTime() - startNanos);
        }
    }

    private static String describe(Result result) {
        Table table = new Table()
                .field("Splits", result.splits())
                .field("Merges", result.merges())
                .field("Lease moves", result.leaseMoves())
                .field("Failures", Text.count(result.failures().size()));
        result.failures().forEach(failure -> table.row("", failure));
        return table.toString();
    }
}
