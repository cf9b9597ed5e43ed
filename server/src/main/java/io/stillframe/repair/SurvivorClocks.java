package io.stillframe.repair;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.calls.ClockCalls.Clocks;
import io.stillframe.meta.calls.ClockCalls.ReadClocks;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The clocks of the remaining nodes. New ranges should not repeat the timestamps that the lost nodes gave out. After a
 * reboot only wall clocks can see to that, so nothing may contradict them. See {@code journal/doubt-after-a-repair.md}.
 */
record SurvivorClocks(List<Integer> nodes, List<Clocks> clocks) {

    static final String BACKUP = "the newest backup";

    private static final long TOLERANCE_NANOS = Duration.ofSeconds(10).toNanos();

    static CompletableFuture<SurvivorClocks> hear(Cluster cluster, List<Integer> nodes) {
        return Futures.all(nodes.stream()
                        .map(node -> cluster.call(node, new ReadClocks(), RepairDesk.CALL_TIMEOUT))
                        .toList())
                .thenApply(clocks -> new SurvivorClocks(nodes, clocks));
    }

    /** Refuses if cluster time is, or may start, well before a time that the witness has seen. */
    void requireAgreement(String witness, long seen) {
        OptionalLong clusterTime = clocks.stream()
                .filter(each -> each.measured() && !each.mayLag())
                .mapToLong(Clocks::clusterTime)
                .max();
        if (clusterTime.isPresent()) {
            requireNotBehind(clusterTime.getAsLong(), witness, seen);
            return;
        }
        requireNoSlowWallClock(witness, seen, "");
        for (int i = 0; i < nodes.size(); i++) {
            requireNoSlowWallClock("that of node " + nodes.get(i), clocks.get(i).wallNanos(), "");
        }
        requireNoSlowWallClock(
                "the last known cluster time",
                clocks.stream().mapToLong(Clocks::clusterTime).max().orElseThrow(),
                ". If cluster time was ahead of right clocks, set them ahead by as much until the repair has ended");
    }

    static void requireNotBehind(long clusterTime, String witness, long seen) {
        if (seen - clusterTime > TOLERANCE_NANOS) {
            throw refusal(
                    "cluster time",
                    seen - clusterTime,
                    witness,
                    ". If they are the nodes', then run `stillframe clock accept`");
        }
    }

    private void requireNoSlowWallClock(String witness, long seen, String advice) {
        IntStream.range(0, nodes.size())
                .filter(i -> seen - clocks.get(i).wallNanos() > TOLERANCE_NANOS)
                .findFirst()
                .ifPresent(i -> {
                    throw refusal(
                            "the wall clock of node " + nodes.get(i),
                            seen - clocks.get(i).wallNanos(),
                            witness,
                            advice);
                });
    }

    private static StillframeException refusal(String clock, long lagNanos, String witness, String advice) {
        return new StillframeException(
                ErrorCode.ERR,
                "%s is %d s behind %s, so the repair cannot tell until when writes were lost. Set the clocks that are wrong%s"
                        .formatted(clock, Duration.ofNanos(lagNanos).toSeconds(), witness, advice));
    }
}
