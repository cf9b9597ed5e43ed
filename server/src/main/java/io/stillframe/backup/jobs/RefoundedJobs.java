package io.stillframe.backup.jobs;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.Counter;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Plan;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Json;
import io.stillframe.range.RepairPort.FenceSeen;
import io.stillframe.range.state.FenceToken;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Brings the jobs of a metadata group that has gone back in time up to what the ranges' fences show. It amends their rows
 * before any coordinator runs, since that could repeat or undo a restore that has ended.
 */
public final class RefoundedJobs {

    private static final String COUNTS_LOST = "its counts were lost with the metadata group";
    private static final String REASON_LOST =
            "it failed or was cancelled, and the reason was lost with the metadata group";
    private static final String PROGRESS_LOST = "how far it had come was lost with the metadata group";

    private final Map<String, byte[]> amendments = new TreeMap<>();
    private final List<FenceSeen> forgotten = new ArrayList<>();
    private final long now;

    /** No id up to {@code idMargin} above the highest one that is known is handed out again. */
    public RefoundedJobs(Map<String, byte[]> rows, List<FenceSeen> fences, long idMargin, long now) {
        this.now = now;
        String counter = JobStore.IDS + "/" + Counter.KEY;
        byte[] counted = rows.get(counter);
        long lastId =
                counted == null ? 0 : Json.fromBytes(counted, Counter.Row.class).value();
        Map<Long, List<FenceSeen>> byJob = fences.stream()
                .filter(fence -> fence.token() != FenceToken.GATE)
                .collect(groupingBy(fence -> FenceToken.jobOf(fence.token()), TreeMap::new, toList()));
        put(counter, new Counter.Row(byJob.keySet().stream().reduce(lastId, Math::max) + idMargin));
        byJob.forEach((id, own) -> {
            byte[] row = rows.get(rowOf(id));
            if (row != null) {
                catchUp(Json.fromBytes(row, Job.class), own);
            } else if (id > lastId) {
                forgotten.addAll(own);
            }
        });
        rows.entrySet().stream()
                .filter(row -> row.getKey().startsWith(JobStore.JOBS + "/"))
                .map(row -> Json.fromBytes(row.getValue(), Job.class))
                .filter(job -> mayStillLoad(job) && !amendments.containsKey(rowOf(job.id())))
                .forEach(this::stop);
        List<FenceSeen> gates = fences.stream()
                .filter(fence -> fence.token() == FenceToken.GATE)
                .toList();
        if (!gates.stream().allMatch(FenceSeen::stands)) {
            put(Ledger.OPENED + "/" + Ledger.KEY, new Ledger.Opened(now));
            if (!forgotten.isEmpty()) {
                forgotten.addAll(gates);
            }
        }
    }

    /** The rows to set. */
    public Map<String, byte[]> amendments() {
        return amendments;
    }

    /** The fences that no job will lift, and of whose periods no backup would be told. */
    public List<FenceSeen> forgotten() {
        return forgotten;
    }

    private static boolean mayStillLoad(Job job) {
        return job.kind().loadsKeys()
                && job.order().mode() != RestoreMode.DRY_RUN
                && job.phase().isSteerable();
    }

    /** A cancel or a pause may have been acknowledged, and have reached no range. */
    private void stop(Job job) {
        if (job.phase() == Phase.PREPARING || (job.phase() == Phase.FENCING && !job.isIrrevocable())) {
            withdraw(job);
        } else {
            put(rowOf(job.id()), job.withPaused(true));
        }
    }

    /**
     * It may have been cancelled, or have completed in ranges that are lost, so it must not run. Its plan goes, since no
     * backup may be told of a period that nothing shows.
     */
    private void withdraw(Job job) {
        put(rowOf(job.id()), lostTrackOf(job.with(Plan.Pending.NEW), now));
    }

    /** A fence is lifted only once its job's end is fixed, with that time, and with a token that tells how it ended. */
    private void catchUp(Job job, List<FenceSeen> fences) {
        RestorePlan plan = job.plan() instanceof RestorePlan known ? known : null;
        if (job.hasEnded() || (plan != null && plan.visibleAt().isPresent())) {
            return;
        }
        Optional<FenceSeen> lifted =
                fences.stream().filter(fence -> !fence.stands()).min(Comparator.comparingLong(FenceSeen::liftedAt));
        boolean isUndone = fences.stream().anyMatch(fence -> FenceToken.undoes(fence.token()));
        if (plan == null
                || job.phase() == Phase.FENCING
                || (isUndone
                        && job.order().mode() == RestoreMode.REJOIN
                        && job.phase().isSteerable())
                || (lifted.isPresent()
                        && !FenceToken.undoes(lifted.get().token())
                        && job.order().mode().follows())) {
            // It lacks its baseline, whether a rejoin had made a standby, or the time that a standby had reached.
            forgotten.addAll(fences);
            put(rowOf(job.id()), lostTrackOf(job, now));
        } else if (lifted.isPresent()) {
            long end = lifted.get().liftedAt();
            JobOutcome shown = FenceToken.undoes(lifted.get().token())
                    ? outcome(JobState.FAILED, end, REASON_LOST)
                    : completedAt(end);
            finish(job.with(plan.withVisibleAt(end)), job.outcome() == null ? shown : job.outcome());
        } else if (job.phase().isSteerable() && isUndone) {
            put(
                    rowOf(job.id()),
                    job.with(outcome(JobState.FAILED, now, REASON_LOST)).in(Phase.ERASING));
        }
    }

    static Job lostTrackOf(Job job, long now) {
        Job closed = job.plan() instanceof RestorePlan plan ? job.with(plan.withVisibleAt(now)) : job;
        return closed.with(outcome(JobState.UNKNOWN, now, PROGRESS_LOST)).in(Phase.FINISHING);
    }

    static JobOutcome completedAt(long time) {
        return outcome(JobState.COMPLETE, time, COUNTS_LOST);
    }

    private static JobOutcome outcome(JobState state, long at, String note) {
        return new JobOutcome(state, at, Totals.NONE, note, null);
    }

    private void finish(Job job, JobOutcome outcome) {
        put(rowOf(job.id()), job.with(outcome).in(job.phase() == Phase.UNFENCING ? Phase.UNFENCING : Phase.FINISHING));
    }

    private static String rowOf(long job) {
        return JobStore.JOBS + "/" + Term.rowKey(job);
    }

    private void put(String name, Object row) {
        amendments.put(name, Json.toBytes(row));
    }
}
