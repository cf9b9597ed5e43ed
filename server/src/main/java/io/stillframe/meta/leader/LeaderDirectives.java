package io.stillframe.meta.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.meta.Admin;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.RunOnce;
import io.stillframe.protocol.RunOnce.Outcome;
import io.stillframe.protocol.TakePermit;
import io.stillframe.rpc.server.Decider;
import io.stillframe.rpc.server.Decider.Receipt;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The metadata leader as a {@link Decider}. Its permits end with its term, and its receipts are rows. */
public final class LeaderDirectives {
    private static final String LAST_NUMBER = "receipts";

    private final Leader leader;
    private final MetaTable<Receipt> table;

    private LeaderDirectives(Leader leader) {
        this.leader = leader;
        table = leader.rows.table("meta.receipts", Receipt.class);
    }

    /** {@code issuer} is random. */
    public static void serve(Leader leader, Loop loop, long issuer) {
        LeaderDirectives directives = new LeaderDirectives(leader);
        Decider decider = new Decider(
                issuer, loop::nanoTime, directives.table.rows(), leader.rows.number(LAST_NUMBER), directives::save);
        leader.handle(TakePermit.class, _ -> completedFuture(new TakePermit.Reply(decider.issue())));
        leader.handle(
                RunOnce.class,
                attempt -> decider.run(attempt, resumed -> Futures.on(loop, directives.run(attempt, resumed))));
    }

    private CompletableFuture<Void> save(String id, @Nullable Receipt receipt) {
        Rows.Batch batch = leader.rows.changes();
        if (receipt == null) {
            return batch.delete(table, id).commit();
        }
        if (receipt.number() > leader.rows.number(LAST_NUMBER)) {
            batch.set(LAST_NUMBER, receipt.number());
        }
        return batch.put(table, id, receipt).commit();
    }

    /** Fails only if this node stops leading, which leaves the work to be taken up again. */
    private CompletableFuture<Outcome> run(RunOnce attempt, boolean resumed) {
        return (resumed ? CompletableFuture.allOf() : checkFirstRun(attempt))
                .thenCompose(_ -> leader.carryOut(new Internal.AskLeader(attempt.kind(), attempt.call())))
                .handle((answer, failure) -> failure == null
                        ? new Outcome(answer.reply(), answer.refusal())
                        : Outcome.refused(Futures.codeOf(failure), Futures.messageOf(failure)))
                .thenCompose(outcome -> outcome.refusal() == ErrorCode.NOT_HERE
                        ? Futures.failed(ErrorCode.UNKNOWN, outcome.reply().asText())
                        : completedFuture(outcome));
    }

    private CompletableFuture<Void> checkFirstRun(RunOnce attempt) {
        return attempt.kind().equals(Admin.MergeRanges.class.getSimpleName())
                ? LeaderCalls.requireBoundary(
                        Json.MAPPER.convertValue(attempt.call(), Admin.MergeRanges.class), leader::decide)
                : CompletableFuture.allOf();
    }
}
