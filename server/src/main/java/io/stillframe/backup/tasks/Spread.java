package io.stillframe.backup.tasks;

import io.stillframe.archive.format.MergeId;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Trouble;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has a {@link Crew} do some tasks, roughly in order. Anyone can do any of them, so one who fails only loses a turn. */
public final class Spread {
    private static final Duration TICK = Duration.ofSeconds(2);
    /** Ticks in a row in which tasks failed and none ended. It then gives up, to say why, and is started again later. */
    private static final int FAILED_TICKS_MAX = 15;

    private record Given(String runner, CompletableFuture<Answer> answer) {}

    private final Crew crew;
    private final List<? extends Task> tasks;
    private final JobRate rate;
    private final ObjIntConsumer<Answer> onAnswer;
    private final NavigableSet<Integer> waiting = new TreeSet<>();
    private final NavigableMap<Integer, Given> given = new TreeMap<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private @Nullable String trouble;
    private int failedTicks;

    /** The listener gets each answer with its task's index. */
    public Spread(Crew crew, List<? extends Task> tasks, JobRate rate, ObjIntConsumer<Answer> onAnswer) {
        this.crew = crew;
        this.tasks = tasks;
        this.rate = rate;
        this.onAnswer = onAnswer;
        IntStream.range(0, tasks.size()).forEach(waiting::add);
    }

    /** Fails {@linkplain Trouble#fatal fatally} only if a task did. Completing the future from outside stops the work. */
    public CompletableFuture<Void> start() {
        Loop.Timer ticking = crew.term().cluster().loop().repeat(TICK, this::tick);
        finished.whenComplete((_, _) -> {
            ticking.cancel();
            List.copyOf(given.values()).forEach(task -> task.answer().cancel(false));
        });
        if (tasks.isEmpty()) {
            finished.complete(null);
        }
        handOut(_ -> true);
        return finished;
    }

    /** The index before which every task has been answered. */
    public int firstUnanswered() {
        return Math.min(
                waiting.isEmpty() ? tasks.size() : waiting.first(), given.isEmpty() ? tasks.size() : given.firstKey());
    }

    private void tick() {
        if (crew.term().leader().ended().isDone()) {
            finished.cancel(false);
        } else if (trouble != null && ++failedTicks > FAILED_TICKS_MAX && given.isEmpty()) {
            finished.completeExceptionally(new StillframeException(ErrorCode.UNAVAILABLE, trouble));
        } else {
            takeBack();
            handOut(_ -> true);
        }
    }

    /** From those that have died, and from nodes while there is a worker again. A drill stays, since it would begin anew. */
    private void takeBack() {
        Set<String> present = namesOf(crew.runners());
        new TreeMap<>(given).forEach((index, task) -> {
            boolean stays = present.contains(task.runner())
                    || (tasks.get(index) instanceof Task.Restore
                            && namesOf(crew.liveNodes()).contains(task.runner()));
            if (!stays) {
                task.answer().cancel(false);
            }
        });
    }

    private static Set<String> namesOf(List<TaskRunner> runners) {
        return runners.stream().map(TaskRunner::name).collect(Collectors.toSet());
    }

    /** In a random order, so that few tasks are spread too, and nobody who fails is always the first. */
    private void handOut(Predicate<String> mayGet) {
        List<TaskRunner> runners = crew.runners().stream()
                .filter(runner -> mayGet.test(runner.name()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(runners, crew.term().random());
        Map<String, Integer> counts = new HashMap<>();
        given.values().forEach(task -> counts.merge(task.runner(), 1, Integer::sum));
        Deque<TaskRunner> turns = new ArrayDeque<>(runners);
        while (!turns.isEmpty() && !waiting.isEmpty() && !finished.isDone()) {
            TaskRunner runner = turns.remove();
            if (counts.merge(runner.name(), 1, Integer::sum) <= runner.slots()) {
                give(runner, waiting.removeFirst());
                turns.add(runner);
            }
        }
    }

    private void give(TaskRunner runner, int index) {
        CompletableFuture<Answer> coming = runner.perform(tasks.get(index), rate);
        given.put(index, new Given(runner.name(), coming));
        coming.whenComplete((answer, failure) -> {
            given.remove(index);
            Trouble why = failure != null
                    ? Trouble.passing(Futures.messageOf(failure))
                    : answer instanceof Answer.Failed failed ? failed.trouble() : null;
            if (isUncompared(tasks.get(index), answer)) {
                waiting.add(index);
                finished.completeExceptionally(new StillframeException(
                        ErrorCode.UNAVAILABLE,
                        runner.name() + " must be upgraded to compare a merged full with its inputs"));
                return;
            }
            if (why == null) {
                onDone(runner, index, answer);
                return;
            }
            waiting.add(index);
            if (why.fatal()) {
                finished.completeExceptionally(new StillframeException(ErrorCode.ERR, why.reason()));
            } else if (!coming.isCancelled()) {
                trouble = runner.name() + ": " + why.reason();
            }
        });
    }

    private static boolean isUncompared(Task task, @Nullable Answer answer) {
        return task instanceof Task.ReadBack read
                && MergeId.isMerged(read.backupId())
                && answer instanceof Answer.Done done
                && !done.comparedInputs();
    }

    private void onDone(TaskRunner runner, int index, Answer answer) {
        trouble = null;
        failedTicks = 0;
        if (crew.term().leader().ended().isDone()) {
            finished.cancel(false);
            return;
        }
        onAnswer.accept(answer, index);
        if (waiting.isEmpty() && given.isEmpty()) {
            finished.complete(null);
        }
        handOut(runner.name()::equals);
    }
}
