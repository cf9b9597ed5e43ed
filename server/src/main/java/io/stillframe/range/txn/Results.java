package io.stillframe.range.txn;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.range.state.WriteEvaluator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Puts a committed transaction's reply together. No range stores it: what the votes did not settle follows from the keys'
 * history, which is also how a retry gets the same reply.
 */
final class Results {
    private final Coordinator coordinator;
    private final Transaction transaction;
    private final StepResult[] results;

    /** The commit, and each part whose results are still to come. */
    private int awaited = 1;

    Results(Coordinator coordinator, Transaction transaction) {
        this.coordinator = coordinator;
        this.transaction = transaction;
        this.results = new StepResult[transaction.attempt.write().steps().size()];
    }

    void take(Part part, List<StepResult> own) {
        part.place(own, results);
    }

    /** Every part must have voted. */
    Response.Failure firstFailure() {
        for (StepResult result : results) {
            String error = WriteEvaluator.errorOf(result);
            if (error != null) {
                return new Response.Failure(ErrorCode.ERR, error);
            }
        }
        throw new IllegalStateException("no step has failed");
    }

    /** Gives what takes the answer to the part's resolve. */
    Consumer<Response> expectSums(Part part, long commit) {
        awaited++;
        return answer -> {
            if (answer instanceof Response.Values values) {
                part.correctSums(values.versions(), results);
            } else {
                rebuild(part, commit);
            }
            answerOnceKnown(commit);
        };
    }

    /** Works the part's results out from the versions before the commit. Each may be large, so it reads one at a time. */
    void rebuild(Part part, long commit) {
        awaited++;
        rebuildRest(part.cut(key -> key).iterator(), commit);
    }

    private void rebuildRest(Iterator<Part> keys, long commit) {
        while (keys.hasNext()) {
            Part next = keys.next();
            if (!WriteEvaluator.keysRead(next.write().withConditions(List.of())).isEmpty()) {
                coordinator.send(Request.Get.ofResults(List.of(next.firstKey()), commit - 1), before -> {
                    if (before instanceof Response.Values values) {
                        evaluate(next, commit, values.versions().getFirst());
                        rebuildRest(keys, commit);
                    } else {
                        transaction.answer(new Response.Failure(
                                ErrorCode.UNKNOWN,
                                "the write was applied, but what it found in '" + next.firstKey()
                                        + "' cannot be read"));
                    }
                });
                return;
            }
            evaluate(next, commit, Version.absent(next.firstKey()));
        }
        answerOnceKnown(commit);
    }

    private void evaluate(Part ofOneKey, long commit, Version before) {
        take(ofOneKey, ((Response.Written) WriteEvaluator.replyOf(ofOneKey.write(), commit, _ -> before)).results());
    }

    void answerOnceKnown(long commit) {
        if (--awaited == 0) {
            transaction.answer(new Response.Written(commit, true, List.of(results)));
        }
    }
}
