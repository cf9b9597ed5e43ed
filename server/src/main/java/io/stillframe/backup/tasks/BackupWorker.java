package io.stillframe.backup.tasks;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.MergeSlice;
import io.stillframe.backup.drill.Trials;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Does a schedule's tasks outside the cluster. One thread calls {@link #exchange}, and the tasks run on the executor. */
public final class BackupWorker {
    public static final Duration PERIOD = Mailboxes.PERIOD;

    private final String name;
    private final Archive archive;
    private final Mailboxes mailboxes;
    private final Performer performer;
    private final Executor executor;
    private final int threads;
    private final RandomGenerator random;
    private final BiConsumer<Task, Answer> listener;

    // Guarded by this.
    private final SequencedMap<Long, Task> waiting = new LinkedHashMap<>();
    private final Map<Long, Task> running = new HashMap<>();
    private final Map<Long, Answer> answers = new TreeMap<>();
    private Set<Long> wanted = Set.of();
    private long steps;

    private Mailboxes.@Nullable Report reported;
    private long beat;

    /**
     * The name must be new.
     *
     * @param readAheadBytes for each of the threads
     * @param listener hears of each task that ends, on its thread
     */
    public BackupWorker(
            String name,
            Archive archive,
            Trials trials,
            Executor executor,
            int threads,
            long readAheadBytes,
            RandomGenerator random,
            BiConsumer<Task, Answer> listener) {
        this.name = name;
        this.archive = archive;
        this.executor = executor;
        this.threads = threads;
        this.random = random;
        this.listener = listener;
        mailboxes = Mailboxes.of(archive);
        performer = new Performer(archive, readAheadBytes, trials);
    }

    /** Reads its orders, and reports if it has tasks or news, or a heartbeat is due. Call it once a {@link #PERIOD}, also after a failure. */
    public void exchange(long timeOfDay) {
        Mailboxes.Report report = accept(mailboxes.ordersFor(name), timeOfDay);
        if (reported == null
                || !report.unanswered().isEmpty()
                || !report.answers().keySet().equals(reported.answers().keySet())
                || !report.unanswered().equals(reported.unanswered())
                || report.beat() - reported.beat() >= Mailboxes.HEARTBEAT.dividedBy(PERIOD)) {
            mailboxes.report(name, report);
            reported = report;
        }
    }

    /** Drops its tasks, and tells the cluster, which then need not wait to miss it. */
    public void leave() {
        accept(List.of(), 0);
        mailboxes.remove(name);
    }

    private synchronized Mailboxes.Report accept(List<Mailboxes.Order> orders, long timeOfDay) {
        wanted = orders.stream().map(Mailboxes.Order::attempt).collect(Collectors.toSet());
        waiting.keySet().retainAll(wanted);
        answers.keySet().retainAll(wanted);
        List<Mailboxes.Order> open = orders.stream()
                .filter(order -> !answers.containsKey(order.attempt()))
                .toList();
        open.stream()
                .filter(order -> !running.containsKey(order.attempt()))
                .forEach(order -> waiting.putIfAbsent(order.attempt(), order.task()));
        Mailboxes.Report report = new Mailboxes.Report(
                ++beat,
                timeOfDay,
                threads,
                steps + archive.bytesRead(),
                open.stream().map(Mailboxes.Order::attempt).toList(),
                new TreeMap<>(answers));
        startWaiting();
        return report;
    }

    /** The work that has the fewest threads goes first, or a fold's short reading would wait behind a merge's many slices. */
    private synchronized void startWaiting() {
        while (running.size() < threads && !waiting.isEmpty()) {
            Map<Object, Long> threadsOf = running.values().stream()
                    .collect(Collectors.groupingBy(BackupWorker::workOf, Collectors.counting()));
            long attempt = Collections.min(
                            waiting.entrySet(),
                            Comparator.comparing(order -> threadsOf.getOrDefault(workOf(order.getValue()), 0L)))
                    .getKey();
            Task task = requireNonNull(waiting.remove(attempt));
            running.put(attempt, task);
            Performer.Run run = performer.start(task, random.nextLong());
            executor.execute(() -> step(attempt, task, run));
        }
    }

    private static Object workOf(Task task) {
        return task instanceof Task.ReadBack read ? read.backupId() : task.getClass();
    }

    private void step(long attempt, Task task, Performer.Run run) {
        run.advance(MergeSlice.FILE_BYTES);
        Answer answer = run.answer();
        if (goesOn(attempt, answer)) {
            executor.execute(() -> step(attempt, task, run));
        } else if (answer != null) {
            listener.accept(task, answer);
        } else {
            run.abandon();
        }
    }

    private synchronized boolean goesOn(long attempt, @Nullable Answer answer) {
        steps++;
        if (answer == null && wanted.contains(attempt)) {
            return true;
        }
        if (answer != null) {
            answers.put(attempt, answer);
        }
        running.remove(attempt);
        startWaiting();
        return false;
    }
}
