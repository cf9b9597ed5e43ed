package io.stillframe.backup.tasks;

import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Location;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Gives a task to a node's {@link TaskHost}, turn after turn. */
record NodeHand(Term term, int node, Location location) implements TaskRunner {
    private static final Duration TIMEOUT = TaskHost.TURN.multipliedBy(6);
    /** These are one step each, which for millions of files takes minutes. */
    private static final Duration TIMEOUT_AT_ENDS_OF_MERGE = Duration.ofMinutes(30);

    @Override
    public String name() {
        return "node " + node;
    }

    @Override
    public int slots() {
        return 1;
    }

    @Override
    public CompletableFuture<Answer> perform(Task task, JobRate rate) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        ask(new TaskHost.TakeTurn(term.random().nextLong(), location, task, rate), answer);
        return answer;
    }

    private void ask(TaskHost.TakeTurn call, CompletableFuture<Answer> answer) {
        boolean isLong = call.task() instanceof Task.PlanMerge || call.task() instanceof Task.CompleteMerge;
        term.cluster()
                .call(node, call, isLong ? TIMEOUT_AT_ENDS_OF_MERGE : TIMEOUT)
                .whenComplete((turn, failure) -> {
                    if (failure != null) {
                        answer.completeExceptionally(failure);
                    } else if (turn.answer() != null) {
                        answer.complete(turn.answer());
                    } else if (!answer.isDone()) {
                        ask(call, answer);
                    }
                });
    }
}
