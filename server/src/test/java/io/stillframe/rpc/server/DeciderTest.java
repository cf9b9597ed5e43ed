package io.stillframe.rpc.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.NullNode;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RunOnce;
import io.stillframe.protocol.RunOnce.Outcome;
import io.stillframe.protocol.TakePermit.Permit;
import io.stillframe.rpc.server.Decider.Receipt;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeciderTest {
    private static final Outcome DONE = Outcome.of("done");
    private static final Outcome REFUSED = Outcome.refused(ErrorCode.ERR, "no");

    private final Map<String, Receipt> book = new HashMap<>();
    private long lastNumber;
    private long nowNanos;
    private long term;
    private int runs;
    private Decider decider = elect();

    @Test
    void aRepeatGetsTheFirstOutcomeAlsoFromTheNextLeader() {
        RunOnce first = attempt("a");
        run(first, DONE);
        decider = elect();

        assertThat(run(repeat(first), REFUSED)).isEqualTo(DONE);
        assertThat(runs).isOne();
    }

    @Test
    void aFirstCopyIsLateAfterALaterCommandOnItsSubjectOrTooLongOrTheNextElection() {
        RunOnce overtaken = attempt("a");
        run(attempt("a"), DONE);
        assertThat(run(overtaken, DONE).refusal()).isEqualTo(ErrorCode.ISSUED_TOO_LONG_AGO);

        RunOnce expired = attempt("b");
        nowNanos += Decider.PERMIT_LIFE.plusSeconds(1).toNanos();
        assertThat(run(expired, DONE).refusal()).isEqualTo(ErrorCode.ISSUED_TOO_LONG_AGO);

        RunOnce ofTheLastTerm = attempt("c");
        decider = elect();
        assertThat(run(ofTheLastTerm, DONE).refusal()).isEqualTo(ErrorCode.ISSUED_TOO_LONG_AGO);
        assertThat(runs).isOne();
    }

    @Test
    void noCopyOfARefusedCommandRunsLater() {
        RunOnce first = attempt("a");
        RunOnce second = repeat(first);
        assertThat(run(second, REFUSED)).isEqualTo(REFUSED);

        run(first, DONE);
        run(second, DONE);
        assertThat(runs).isOne();
    }

    @Test
    void interruptedWorkIsTakenUpAgainAndIsNeverPlainlyRefused() {
        RunOnce first = interrupted();

        assertThat(run(repeat(first), REFUSED).refusal()).isEqualTo(ErrorCode.UNKNOWN);
        assertThat(run(repeat(first), DONE)).isEqualTo(DONE);
    }

    @Test
    void interruptedWorkIsNotTakenUpAgainOnceItMayHaveBeenUndone() {
        RunOnce first = interrupted();
        run(attempt("a"), DONE);
        decider = elect();

        assertThat(run(repeat(first), DONE).refusal()).isEqualTo(ErrorCode.UNKNOWN);
        assertThat(runs).isOne();
    }

    @Test
    void aCommandWaitsForAnEarlierOneOnItsSubject() {
        CompletableFuture<Outcome> slow = new CompletableFuture<>();
        decider.run(attempt("a"), _ -> slow);
        CompletableFuture<Outcome> next = decider.run(attempt("a"), _ -> completedFuture(DONE));
        assertThat(run(attempt("b"), DONE)).isEqualTo(DONE);
        assertThat(next).isNotDone();

        slow.complete(REFUSED);
        assertThat(next).isCompletedWithValue(DONE);
    }

    @Test
    void aCommandWhoseTurnComesTooLateRunsOnlyIfItsSenderAsksAgain() {
        CompletableFuture<Outcome> slow = new CompletableFuture<>();
        decider.run(attempt("a"), _ -> slow);
        RunOnce queued = attempt("a");
        CompletableFuture<Outcome> answer = decider.run(queued, _ -> completedFuture(DONE));
        nowNanos += Decider.PERMIT_LIFE.plusSeconds(1).toNanos();
        slow.complete(REFUSED);

        assertThat(answer.resultNow().refusal()).isEqualTo(ErrorCode.ISSUED_TOO_LONG_AGO);
        assertThat(run(repeat(queued), DONE)).isEqualTo(DONE);
        assertThat(runs).isOne();
    }

    @Test
    void aCommandWhoseReceiptIsGoneDoesNotRunAgain() {
        RunOnce first = attempt("a");
        run(first, DONE);
        for (int i = 0; i < Decider.RECEIPTS_MAX; i++) {
            run(attempt("b"), DONE);
        }

        assertThat(book).hasSize(Decider.RECEIPTS_MAX);
        assertThat(run(repeat(first), DONE).refusal()).isEqualTo(ErrorCode.UNKNOWN);
    }

    private RunOnce interrupted() {
        RunOnce first = attempt("a");
        decider.run(first, _ -> new CompletableFuture<>());
        decider = elect();
        return first;
    }

    private Decider elect() {
        return new Decider(++term, () -> nowNanos, book, lastNumber, (id, receipt) -> {
            book.compute(id, (_, _) -> receipt);
            lastNumber = Math.max(lastNumber, receipt == null ? 0 : receipt.number());
            return CompletableFuture.allOf();
        });
    }

    private RunOnce attempt(String subject) {
        Permit permit = decider.issue();
        return attempt(permit, permit, subject);
    }

    private static RunOnce attempt(Permit first, Permit permit, String subject) {
        return new RunOnce(first, permit, Directive.LEADER, subject, true, "Test", NullNode.instance);
    }

    private RunOnce repeat(RunOnce earlier) {
        return attempt(earlier.first(), decider.issue(), earlier.subject());
    }

    private Outcome run(RunOnce attempt, Outcome outcome) {
        return decider.run(attempt, _ -> {
                    runs++;
                    return completedFuture(outcome);
                })
                .resultNow();
    }
}
