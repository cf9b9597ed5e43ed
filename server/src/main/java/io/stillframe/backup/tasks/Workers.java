package io.stillframe.backup.tasks;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.destination.SetupException;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Trouble;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the metadata leader knows of one collection's workers. Each has one file of orders, so all crews there share this. */
final class Workers {
    private static final Logger LOG = LoggerFactory.getLogger(Workers.class);
    private static final Duration FORGET_WORKER_AFTER = Duration.ofMinutes(1);
    /** With a key that may not delete, the reports of all that ever ran stay. */
    private static final Duration RECHECK_FORGOTTEN_EVERY = Duration.ofMinutes(1);

    /** While there is neither a worker nor a task, since a bucket charges for each look. */
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(30);

    private final Term term;
    private final Map<String, WorkerHand> workers = new TreeMap<>();
    /** The last beat of each worker that has been given up, and whose report is still there. */
    private final Map<String, Long> forgotten = new HashMap<>();

    private OpenCollection collection;
    private @Nullable String trouble;
    private boolean knowsWorkers;
    private boolean exchanging;
    /** Whether a task has been waiting since the last look began. */
    private boolean wanted = true;

    private int crews;
    private long exchangedAtNanos;
    private long recheckedAtNanos;

    Workers(Term term, Location location) {
        this.term = term;
        collection = new OpenCollection(term.archives(), location);
        recheckedAtNanos = term.cluster().loop().nanoTime();
        exchangedAtNanos = recheckedAtNanos - Mailboxes.HEARTBEAT.toNanos();
    }

    int liveWorkers() {
        return (int) workers.values().stream().filter(WorkerHand::isLive).count();
    }

    List<String> troubles() {
        return Stream.concat(
                        Stream.ofNullable(trouble), workers.values().stream().map(WorkerHand::trouble))
                .filter(Objects::nonNull)
                .toList();
    }

    void exchangeIfDue(Location location) {
        if (exchanging || nowNanos() - exchangedAtNanos < period().toNanos()) {
            return;
        }
        exchanging = true;
        wanted = false;
        boolean expectsNone = workers.isEmpty();
        Map<String, List<Mailboxes.Order>> orders = new TreeMap<>();
        workers.forEach((name, worker) -> orders.compute(name, (_, _) -> worker.newOrders()));
        List<String> silent = workers.entrySet().stream()
                .filter(worker -> worker.getValue().isSilentFor(FORGET_WORKER_AFTER))
                .map(Map.Entry::getKey)
                .toList();
        boolean rechecks = nowNanos() - recheckedAtNanos >= RECHECK_FORGOTTEN_EVERY.toNanos();
        recheckedAtNanos = rechecks ? nowNanos() : recheckedAtNanos;
        Set<String> skipped = rechecks ? Set.of() : Set.copyOf(forgotten.keySet());
        if (!collection.location().equals(location)) {
            collection.close();
            collection = new OpenCollection(term.archives(), location);
        }
        String clusterId = term.cluster().clusterId();
        // The workers of a collection that has been taken over are its new owner's.
        collection
                .call(archive -> (expectsNone && Mailboxes.of(archive).workers().isEmpty())
                                || archive.ownership().successorOf(clusterId).isPresent()
                        ? Map.<String, Optional<Mailboxes.Report>>of()
                        : exchange(Mailboxes.of(archive), orders, silent, skipped))
                .whenComplete((reports, failure) -> {
                    exchanging = false;
                    knowsWorkers = true;
                    trouble = failure != null && Futures.unwrap(failure) instanceof SetupException
                            ? Trouble.of(failure).reason()
                            : null;
                    exchangedAtNanos = nowNanos();
                    if (failure == null) {
                        silent.forEach(name -> forgotten.put(
                                name, requireNonNull(workers.remove(name)).beat()));
                        onReports(reports);
                    }
                });
    }

    void join() {
        crews++;
    }

    void leave() {
        if (--crews == 0) {
            collection.close();
        }
    }

    boolean areKnown() {
        return knowsWorkers;
    }

    List<TaskRunner> runners() {
        wanted = true;
        boolean anyIsSure = workers.values().stream().anyMatch(worker -> worker.isLive() && worker.hasBeaten());
        return workers.values().stream()
                .filter(worker -> worker.isLive() && (worker.hasBeaten() || !anyIsSure))
                .map(TaskRunner.class::cast)
                .toList();
    }

    private Duration period() {
        if (workers.values().stream().anyMatch(WorkerHand::isBusy)) {
            return Mailboxes.PERIOD;
        }
        return workers.isEmpty() && !wanted ? IDLE_PERIOD : Mailboxes.HEARTBEAT;
    }

    /** Runs on a worker thread. Gives every worker that has a file, with its report if that was read. */
    private static Map<String, Optional<Mailboxes.Report>> exchange(
            Mailboxes mailboxes, Map<String, List<Mailboxes.Order>> orders, List<String> silent, Set<String> skipped) {
        orders.forEach(mailboxes::order);
        silent.forEach(mailboxes::remove);
        Map<String, Optional<Mailboxes.Report>> reports = new TreeMap<>();
        for (String worker : mailboxes.workers()) {
            reports.put(worker, Optional.ofNullable(skipped.contains(worker) ? null : mailboxes.reportOf(worker)));
        }
        return reports;
    }

    private void onReports(Map<String, Optional<Mailboxes.Report>> reports) {
        workers.keySet().retainAll(reports.keySet());
        forgotten.keySet().retainAll(reports.keySet());
        reports.forEach((name, read) -> read.ifPresent(report -> {
            WorkerHand known = workers.get(name);
            if (known != null) {
                known.onReport(report);
            } else if (!Objects.equals(forgotten.get(name), report.beat())) {
                LOG.info("Worker {} serves {}", name, collection.location().uri());
                forgotten.remove(name);
                workers.put(name, new WorkerHand(term, name, report));
            }
        }));
    }

    private long nowNanos() {
        return term.cluster().loop().nanoTime();
    }
}
