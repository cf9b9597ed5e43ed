package io.stillframe.backup.tasks;

import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Trouble;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the metadata leader knows of one {@link BackupWorker}, and the tasks that it has given it. */
final class WorkerHand implements TaskRunner {
    private static final Duration SILENCE_MAX = Mailboxes.HEARTBEAT.multipliedBy(5);
    /** With tasks it reports in every period, and they wait for as long as it is taken for live. */
    private static final Duration SILENCE_WITH_TASKS_MAX = Mailboxes.PERIOD.multipliedBy(6);

    /** Checking the millions of files of a large merge reads nothing for minutes. */
    private static final Duration STANDSTILL_MAX = Duration.ofMinutes(30);

    private static final Duration REST_AFTER_FAILURES = Duration.ofMinutes(1);
    private static final int FAILED_REPORTS_MAX = 3;
    /** An answer takes some seconds to bring the next task, and a slice can take a tenth of one. */
    private static final int TASKS_PER_THREAD = 16;

    private static final int TASKS_MAX = 512;

    private record Given(Task task, CompletableFuture<Answer> answer) {}

    private final Term term;
    private final String worker;
    private final SequencedMap<Long, Given> given = new LinkedHashMap<>();
    private Mailboxes.Report report;
    private long heardAtNanos;
    private long movedAtNanos;
    private long busySinceNanos;
    private boolean missing;
    private long restsUntilNanos;
    private boolean hasBeaten;
    private int failedReports;
    private @Nullable String trouble;

    /** A new leader neither waits for a worker that died long ago, nor gives the nodes the work of a live one. */
    WorkerHand(Term term, String worker, Mailboxes.Report first) {
        this.term = term;
        this.worker = worker;
        report = first;
        movedAtNanos = term.cluster().loop().nanoTime();
        restsUntilNanos = movedAtNanos;
        heardAtNanos = movedAtNanos - Math.clamp(term.time() - first.at(), 0, SILENCE_MAX.toNanos());
    }

    @Override
    public String name() {
        return "worker " + worker;
    }

    @Override
    public int slots() {
        return Math.clamp((long) TASKS_PER_THREAD * report.threads(), 1, TASKS_MAX);
    }

    @Override
    public CompletableFuture<Answer> perform(Task task, JobRate rate) {
        busySinceNanos = isBusy() ? busySinceNanos : nowNanos();
        long attempt = term.random().nextLong();
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        given.put(attempt, new Given(task, answer));
        answer.whenComplete((_, _) -> given.remove(attempt));
        return answer;
    }

    boolean isLive() {
        return !isSilent() && nowNanos() - restsUntilNanos >= 0;
    }

    /** If not, its report may be that of a worker which died before this term. */
    boolean hasBeaten() {
        return hasBeaten;
    }

    boolean isSilentFor(Duration time) {
        return nowNanos() - heardAtNanos > time.toNanos();
    }

    long beat() {
        return report.beat();
    }

    boolean isBusy() {
        return !given.isEmpty();
    }

    /** Why it gets no tasks although it reports. */
    @Nullable
    String trouble() {
        return isLive() || isSilent() ? null : name() + " " + trouble;
    }

    /** Null if its report shows that it has just these. So orders that an earlier leader wrote late are replaced too. */
    @Nullable
    List<Mailboxes.Order> newOrders() {
        Set<Long> known = new HashSet<>(report.unanswered());
        known.addAll(report.answers().keySet());
        return known.equals(given.keySet()) || isSilentFor(SILENCE_MAX)
                ? null
                : given.entrySet().stream()
                        .map(entry -> new Mailboxes.Order(
                                entry.getKey(), entry.getValue().task()))
                        .toList();
    }

    void onReport(Mailboxes.Report next) {
        if (next.beat() != report.beat()) {
            heardAtNanos = nowNanos();
            hasBeaten = true;
            missing = false;
        } else if (isBusy() && isSilentFor(SILENCE_WITH_TASKS_MAX)) {
            missing |= nowNanos() - busySinceNanos > SILENCE_WITH_TASKS_MAX.toNanos();
        }
        movedAtNanos = next.progress() == report.progress() && isBusy() ? movedAtNanos : nowNanos();
        report = next;
        Map<Long, Answer> news = new TreeMap<>(next.answers());
        news.keySet().retainAll(given.keySet());
        judge(news.values());
        news.forEach((attempt, answer) -> {
            Given task = given.get(attempt);
            if (task != null) {
                task.answer().complete(answer);
            }
        });
    }

    /** One that can report but not work must not keep the work from others. */
    private void judge(Collection<Answer> news) {
        if (nowNanos() - movedAtNanos > STANDSTILL_MAX.toNanos()) {
            rest("has stood still for " + STANDSTILL_MAX.toMinutes() + " minutes", STANDSTILL_MAX);
        } else if (!news.stream().allMatch(Answer.Failed.class::isInstance)) {
            failedReports = 0;
        } else if (!news.isEmpty()
                && news.iterator().next() instanceof Answer.Failed(Trouble why)
                && !why.fatal()
                && ++failedReports >= FAILED_REPORTS_MAX) {
            rest("fails: " + why.reason(), REST_AFTER_FAILURES);
        }
    }

    private boolean isSilent() {
        return missing || isSilentFor(SILENCE_MAX);
    }

    private void rest(String why, Duration time) {
        trouble = why;
        restsUntilNanos = nowNanos() + time.toNanos();
    }

    private long nowNanos() {
        return term.cluster().loop().nanoTime();
    }
}
