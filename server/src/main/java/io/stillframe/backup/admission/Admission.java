package io.stillframe.backup.admission;

import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.RoundNumbers;
import io.stillframe.governor.Governor;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Invariants;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's export queue. A page waits here for a slot and for bytes, and only then runs, on a worker, with the {@link
 * Permit} that lets it open a snapshot. An export that queued while it held a range would block a split, and every
 * write behind that split; here it has no means to get hold of anything before its turn.
 *
 * <p>A slot lasts until the page has been compressed, so slots times the page size bounds the memory in pages. Jobs
 * take turns page by page, so a short job never waits for a long one to end.
 */
public final class Admission implements AutoCloseable {
    /** What is done with one page. It runs on a worker, and may wait for the disk but never for the destination. */
    public interface PageWork<T> {
        T run(Permit permit) throws Exception;
    }

    private record Waiter<T>(int bytesMax, PageWork<T> work, CompletableFuture<T> result) {}

    private record PaidPage<T>(SealedData source, PageWork<T> work, CompletableFuture<T> result) {}

    /** A page that was paid for elsewhere has no job here. */
    private record Running(@Nullable Long job, long sinceNanos) {}

    private final Loop loop;
    private final Executor workers;
    private final SealedData data;
    private final ExportRates rates;
    private final Loop.Timer ticking;

    /** Waiters by job, in the order of the jobs' turns. */
    private final SequencedMap<Long, Deque<Waiter<?>>> turns = new LinkedHashMap<>();

    private final Deque<PaidPage<?>> paid = new ArrayDeque<>();

    /** Oldest first. */
    private final Deque<Running> running = new ArrayDeque<>();

    private ExportLimits limits;
    private Loop.@Nullable Timer wakeUp;
    private boolean paidWentLast;
    private long scannedBytes;
    private long periodStartNanos;
    private Supplier<Stream<Long>> jobsAtWork = Stream::empty;
    private BooleanSupplier memoryIsFull = () -> false;

    public Admission(Loop loop, Executor workers, SealedData data, Governor governor, ExportLimits limits) {
        this.loop = loop;
        this.workers = workers;
        this.data = data;
        this.limits = limits;
        this.rates = new ExportRates(loop, governor);
        this.rates.configure(limits);
        this.periodStartNanos = loop.nanoTime();
        this.ticking = loop.repeat(Governor.PERIOD, this::tick);
    }

    /**
     * Queues one page's work, and completes on the jobs' loop. Only that loop may ask. A snapshot is only ever open
     * on a worker and a range is only ever held on the range loop, so asking while holding either fails at once.
     */
    public <T> CompletableFuture<T> submit(long job, PageWork<T> work) {
        return submit(job, Integer.MAX_VALUE, work);
    }

    /** The same for a page that has room for only so many bytes. */
    public <T> CompletableFuture<T> submit(long job, int bytesMax, PageWork<T> work) {
        return queue(job, false, new Waiter<>(bytesMax, work, new CompletableFuture<>()));
    }

    /**
     * The same for a page that adds to a file. It goes before its job's pages that would begin one, so a job that waits
     * for a rate fills one file at a time, and not one for each slot.
     */
    public <T> CompletableFuture<T> submitFurther(long job, int bytesMax, PageWork<T> work) {
        return queue(job, true, new Waiter<>(bytesMax, work, new CompletableFuture<>()));
    }

    private <T> CompletableFuture<T> queue(long job, boolean first, Waiter<T> waiter) {
        requireHoldingNothing();
        Deque<Waiter<?>> waiters = turns.computeIfAbsent(job, _ -> new ArrayDeque<>());
        if (first) {
            waiters.addFirst(waiter);
        } else {
            waiters.addLast(waiter);
        }
        admit();
        return waiter.result();
    }

    /**
     * Queues the second reading of a page that has paid its rate on another node, and that keeps nothing. It waits only
     * for a slot, and takes turns with this node's own pages.
     */
    public <T> CompletableFuture<T> submitPaid(SealedData source, PageWork<T> work) {
        requireHoldingNothing();
        PaidPage<T> page = new PaidPage<>(source, work, new CompletableFuture<>());
        paid.add(page);
        admit();
        return page.result();
    }

    /** Takes a page out of the queue, so that it never completes. False if it has already been admitted. */
    public boolean withdraw(long job, CompletableFuture<?> page) {
        boolean found = withdrawKeepingPlace(job, page);
        if (waiting(job) == 0) {
            turns.remove(job);
        }
        return found;
    }

    /** The same for a job that will ask again. Others pass it until then, and it keeps its place until it has had a turn. */
    public boolean withdrawKeepingPlace(long job, CompletableFuture<?> page) {
        Deque<Waiter<?>> waiters = turns.get(job);
        return waiters != null && waiters.removeIf(waiter -> waiter.result() == page);
    }

    /** Takes effect at once, also for pages that are waiting. */
    public void configure(ExportLimits newLimits) {
        limits = newLimits;
        rates.configure(newLimits);
        admit();
    }

    /** Takes effect at the next page. {@link JobRate#USUAL} also lets go of what is kept for the job. */
    public void setRate(long job, JobRate rate) {
        rates.setRate(job, rate);
    }

    /** Says how to tell which jobs have something to export even while no page is queued, and so are losing time. */
    public void watchWork(Supplier<Stream<Long>> jobs) {
        jobsAtWork = jobs;
    }

    /** Says how to tell that pages must wait for memory. Only values larger than their pages can use it all up. */
    public void watchMemory(BooleanSupplier isFull) {
        memoryIsFull = isFull;
    }

    /** Counts bytes that must be sent again against the rate, and says how long it takes to repay them. */
    public Duration chargeRepeat(long job, long bytes) {
        rates.payForRepeat(job, bytes);
        return rates.delayFor(job, 0);
    }

    public ExportLimits limits() {
        return limits;
    }

    /** Slots in use. */
    public int running() {
        return running.size();
    }

    /** For how long the oldest page has held its slot. More than moments means that the disk has stalled. */
    public long longestRunningNanos() {
        return running.isEmpty() ? 0 : loop.nanoTime() - running.getFirst().sinceNanos();
    }

    /** Bytes that exports have read from storage since the node started. */
    public long scannedBytes() {
        return scannedBytes;
    }

    /** The rate in force for jobs without one of their own. */
    public long bytesPerSecond() {
        return rates.usualBytesPerSecond();
    }

    /** The job's pages in the queue. */
    public int waiting(long job) {
        Deque<Waiter<?>> waiters = turns.get(job);
        return waiters == null ? 0 : waiters.size();
    }

    /** What the job's queued pages wait for, in words for an operator. */
    public String reasonToWait(long job) {
        if (running() >= limits.slots()) {
            return "a free export slot (export.slots)";
        }
        return switch (rates.limitOn(job)) {
            case NODE -> "the rate limit (export.rate)";
            case LOADING -> "the rate limit for the rows of a restore or an import (restore.rate)";
            case JOB -> "its own rate limit (--rate)";
            case GOVERNOR -> "the adaptive throttle, which gives way to requests (export.throttle)";
        };
    }

    @Override
    public void close() {
        ticking.cancel();
    }

    private void requireHoldingNothing() {
        Invariants.check(loop.inLoop(), "an export queues on the jobs' loop, holding no snapshot and no range");
    }

    private void tick() {
        double seconds = Math.max(1, loop.nanoTime() - periodStartNanos) / 1e9;
        periodStartNanos = loop.nanoTime();
        boolean hasUsualWork = Stream.of(jobsWaiting(), running.stream().map(Running::job), jobsAtWork.get())
                .flatMap(jobs -> jobs)
                .anyMatch(job -> job != null && !rates.hasDeadline(job));
        rates.endPeriod(seconds, hasUsualWork);
        admit();
    }

    private void admit() {
        if (wakeUp != null) {
            wakeUp.cancel();
            wakeUp = null;
        }
        boolean started = true;
        while (started && running() < limits.slots()) {
            started = paidWentLast ? tryStartOwn() || tryStartPaid() : tryStartPaid() || tryStartOwn();
        }
    }

    private boolean tryStartOwn() {
        if (wakeUp != null || jobsWaiting().findAny().isEmpty() || memoryIsFull.getAsBoolean()) {
            return false;
        }
        Duration delay = startNext();
        if (delay.isPositive()) {
            wakeUp = loop.schedule(delay, this::admit);
            return false;
        }
        paidWentLast = false;
        return true;
    }

    private boolean tryStartPaid() {
        PaidPage<?> page = paid.poll();
        if (page == null) {
            return false;
        }
        start(page);
        paidWentLast = true;
        return true;
    }

    /** Starts a page of the first job whose rates allow it, and gives zero. Otherwise it says how long to wait. */
    private Duration startNext() {
        Duration shortest = Governor.PERIOD;
        for (long job : jobsInTurn()) {
            int bytesMax = Objects.requireNonNull(turns.get(job)).element().bytesMax();
            int budgetBytes = rates.pageBytes(job, Math.min(limits.pageBytes(), bytesMax));
            Duration delay = rates.delayFor(job, RoundNumbers.isUrgent(job) ? 0 : budgetBytes);
            if (delay.isZero()) {
                start(job, takeTurn(job), budgetBytes);
                return delay;
            }
            shortest = delay.compareTo(shortest) < 0 ? delay : shortest;
            if (rates.isNodeBound(job, budgetBytes)) {
                // Its turn is kept, or jobs with smaller pages would always get in first.
                break;
            }
        }
        return shortest;
    }

    /**
     * A round of continuous backup reads a tiny page from each of hundreds of ranges. If each waited for a large page of
     * another job, the round would take seconds. So it goes first, whenever the rate is not in debt, and pays afterwards.
     */
    private List<Long> jobsInTurn() {
        return jobsWaiting()
                .sorted(Comparator.comparing((Long job) -> !RoundNumbers.isOfLoadedRows(job))
                        .thenComparing(job -> !RoundNumbers.isUrgent(job)))
                .toList();
    }

    private Stream<Long> jobsWaiting() {
        return turns.keySet().stream().filter(job -> waiting(job) > 0);
    }

    private Waiter<?> takeTurn(long job) {
        Deque<Waiter<?>> waiters = Objects.requireNonNull(turns.remove(job));
        Waiter<?> waiter = waiters.remove();
        if (!waiters.isEmpty()) {
            turns.putLast(job, waiters);
        }
        return waiter;
    }

    private <T> void start(long job, Waiter<T> waiter, int budgetBytes) {
        ExportRates.Advance advance = rates.payForPage(job, budgetBytes);
        Permit permit = new Permit(data, budgetBytes);
        runInSlot(job, permit, waiter.work(), waiter.result(), scanned -> {
            scannedBytes += scanned;
            rates.settle(advance, scanned, permit.savedBytes());
        });
    }

    private <T> void start(PaidPage<T> page) {
        runInSlot(null, new Permit(page.source(), limits.pageBytes()), page.work(), page.result(), _ -> {});
    }

    private <T> void runInSlot(
            @Nullable Long job, Permit permit, PageWork<T> work, CompletableFuture<T> result, LongConsumer onScanned) {
        Running page = new Running(job, loop.nanoTime());
        running.add(page);
        workers.execute(() -> {
            Runnable answer = Blocking.outcomeOf(() -> work.run(permit), result);
            long scanned = permit.expire();
            loop.execute(() -> {
                running.remove(page);
                onScanned.accept(scanned);
                answer.run();
                admit();
            });
        });
    }
}
