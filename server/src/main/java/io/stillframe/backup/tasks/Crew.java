package io.stillframe.backup.tasks;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.destination.SetupException;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Trouble;
import io.stillframe.environment.Release;
import io.stillframe.meta.NodeStatus;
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

/** Those who do one schedule's tasks during a term: its collection's live workers or, if it has none, the live nodes. */
public final class Crew {
    private static final Logger LOG = LoggerFactory.getLogger(Crew.class);
    private static final Duration FORGET_WORKER_AFTER = Duration.ofMinutes(1);
    /** With a key that may not delete, the reports of all that ever ran stay. */
    private static final Duration RECHECK_FORGOTTEN_EVERY = Duration.ofMinutes(1);

    private final Term term;
    private final Map<String, WorkerHand> workers = new TreeMap<>();
    /** The last beat of each worker that has been given up, and whose report is still there. */
    private final Map<String, Long> forgotten = new HashMap<>();

    private Location location;
    private OpenCollection collection;
    private @Nullable String trouble;
    private boolean knowsWorkers;
    private boolean exchanging;
    private long exchangedAtNanos;
    private long recheckedAtNanos;

    /** If it is to use workers, it has nobody until it has {@linkplain #exchangeIfDue looked} for them. */
    public Crew(Term term, Location location, boolean usesWorkers) {
        this.term = term;
        this.location = location;
        collection = new OpenCollection(term.archives(), location);
        knowsWorkers = !usesWorkers;
        recheckedAtNanos = term.cluster().loop().nanoTime();
        exchangedAtNanos = recheckedAtNanos - Mailboxes.HEARTBEAT.toNanos();
    }

    public Location location() {
        return location;
    }

    public void moveTo(Location next) {
        location = next;
    }

    public int liveWorkers() {
        return (int) workers.values().stream().filter(WorkerHand::isLive).count();
    }

    public List<String> troubles() {
        return Stream.concat(
                        Stream.ofNullable(trouble), workers.values().stream().map(WorkerHand::trouble))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Writes the workers' orders and reads their reports. Call it several times a second. */
    public void exchangeIfDue() {
        Duration period =
                workers.values().stream().anyMatch(WorkerHand::isBusy) ? Mailboxes.PERIOD : Mailboxes.HEARTBEAT;
        if (exchanging || nowNanos() - exchangedAtNanos < period.toNanos()) {
            return;
        }
        exchanging = true;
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
                .call(archive -> archive.ownership().successorOf(clusterId).isPresent()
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

    public void close() {
        collection.close();
    }

    /** An earlier release knows no tasks, and its collections have no use for any. */
    List<Hand> hands() {
        if (!knowsWorkers || !term.cluster().hasReached(Release.V0_7_0)) {
            return List.of();
        }
        boolean anyIsSure = workers.values().stream().anyMatch(worker -> worker.isLive() && worker.hasBeaten());
        List<Hand> live = workers.values().stream()
                .filter(worker -> worker.isLive() && (worker.hasBeaten() || !anyIsSure))
                .map(Hand.class::cast)
                .toList();
        return !live.isEmpty()
                ? live
                : term.leader().nodes().stream()
                        .filter(NodeStatus::live)
                        .<Hand>map(node -> new NodeHand(term, node.id(), location))
                        .toList();
    }

    Term term() {
        return term;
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
                LOG.info("Worker {} serves {}", name, location.uri());
                forgotten.remove(name);
                workers.put(name, new WorkerHand(term, name, report));
            }
        }));
    }

    private long nowNanos() {
        return term.cluster().loop().nanoTime();
    }
}
