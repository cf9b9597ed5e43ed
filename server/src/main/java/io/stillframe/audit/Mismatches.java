package io.stillframe.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The differences between replicas that were found in the last day, kept by the metadata leader for operators. */
public final class Mismatches {
    private static final Duration SHOWN_FOR = Duration.ofDays(1);
    private static final int ROWS_MAX = 100;

    /**
     * Replicas of a range that differed at a timestamp.
     *
     * @param node the one that a majority contradicted, or {@link RangeDescriptor#NO_NODE} if there was no majority
     * @param backups those that may have been read from a wrong replica, or null if that could not be found out
     */
    public record Mismatch(
            long range, int node, long timestamp, @Nullable List<String> backups) {
        String describe() {
            return difference() + ". " + exposure();
        }

        private String exposure() {
            if (backups == null) {
                return "Any backup may hold the wrong data, so take a full backup";
            }
            return backups.isEmpty()
                    ? "No backup that `job list` shows was read from it"
                    : "These backups may have been read from it, so take a full backup: " + String.join(", ", backups);
        }

        private String difference() {
            String found = "at " + Timestamps.toInstant(timestamp) + ", ";
            return node == RangeDescriptor.NO_NODE
                    ? found + "the replicas of range " + range
                            + " differed with no majority, so none was rebuilt; compare its keys with a backup"
                    : found + "node " + node + "'s replica of range " + range
                            + " differed from the others, and a rebuild was ordered; check that machine";
        }
    }

    /** Asks the metadata leader. */
    public record ListMismatches() implements Call<MismatchList> {}

    /** The answer to {@link ListMismatches}. */
    public record MismatchList(List<Mismatch> mismatches) {}

    record ReportMismatch(Mismatch mismatch) implements Call<Call.Ok> {}

    private final MetaLeader leader;
    private final LongSupplier now;
    private final MetaTable<Mismatch> table;

    private Mismatches(MetaLeader leader, LongSupplier now) {
        this.leader = leader;
        this.now = now;
        this.table = leader.table("mismatches.1", Mismatch.class);
    }

    static void serve(MetaLeader leader, LongSupplier now) {
        Mismatches all = new Mismatches(leader, now);
        leader.handle(ReportMismatch.class, call -> all.add(call.mismatch()));
        leader.handle(ListMismatches.class, _ -> completedFuture(new MismatchList(all.recent())));
        leader.addWarnings(() -> all.recent().stream().map(Mismatch::describe).toList());
    }

    private CompletableFuture<Call.Ok> add(Mismatch found) {
        Changes changes = leader.changes();
        table.rows().values().stream().filter(row -> !isRecent(row)).forEach(row -> changes.delete(table, keyOf(row)));
        if (recent().size() < ROWS_MAX) {
            changes.put(table, keyOf(found), found);
        }
        return changes.commit().thenApply(_ -> new Call.Ok());
    }

    private List<Mismatch> recent() {
        return table.rows().values().stream().filter(this::isRecent).toList();
    }

    private boolean isRecent(Mismatch mismatch) {
        return now.getAsLong() - mismatch.timestamp() < SHOWN_FOR.toNanos();
    }

    private static String keyOf(Mismatch mismatch) {
        return mismatch.range() + "-" + mismatch.node();
    }
}
