package io.stillframe.backup.jobs;

import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Changes;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.RepairPort;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What a repair of ranges needs of the jobs, and does to them. */
public record JobsInRepair(Coordinator coordinator) {

    /** The row that keeps a metadata group which has gone back in time from handing a job's id out again. */
    public static Map<String, byte[]> skipIds(Map<String, byte[]> rows, long highestSeen, long margin) {
        String name = JobStore.IDS + "/" + Counter.KEY;
        byte[] row = rows.get(name);
        long last = row == null ? 0 : Json.fromBytes(row, Counter.Row.class).value();
        return Map.of(name, Json.toBytes(new Counter.Row(Math.max(last, highestSeen) + margin)));
    }

    public LostWindows windows() {
        return coordinator.times().windows;
    }

    /** A restore's checkpoints may count on rows that are lost. */
    public void requireNoRestoreOf(List<Span> lost) {
        if (coordinator.times().isGated()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "this cluster has yet to be restored, so it has nothing to repair. Start its nodes with empty directories, and run `stillframe init --restore` again");
        }
        restoresOf(lost).filter(job -> job.phase().isSteerable()).findFirst().ifPresent(job -> {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "job %d is restoring some of the lost keys. Run `stillframe job cancel %d` first, and restore again after the repair"
                            .formatted(job.id(), job.id()));
        });
    }

    /** The restores that are undoing their work in the spans, or have undone it. */
    public List<RepairPort.Undoing> undoingIn(List<Span> spans) {
        return coordinator.all().stream()
                .filter(job -> restores(job, spans) && !job.phase().isSteerable() && !job.succeeds())
                .map(job -> new RepairPort.Undoing(job.id(), job.order().span(), job.phase() != Phase.ERASING))
                .toList();
    }

    /** Has those start again, since the repair may bring back what they had undone. */
    public void restartUndoingIn(List<Span> spans) {
        restoresOf(spans)
                .filter(job -> job.phase() == Phase.ERASING)
                .toList()
                .forEach(job -> coordinator.save(job.in(Phase.ERASING)));
    }

    /** The unfinished jobs that may have read writes which are lost, or that need history which is. */
    public List<Job> spoiltBy(long exactThrough, long historyFrom) {
        return coordinator.unfinished().stream()
                .filter(job -> job.plan() instanceof BackupPlan || job.plan() instanceof FingerprintPlan)
                .filter(job -> job.asOf() > exactThrough
                        || (job.plan() instanceof BackupPlan plan ? plan.oldest() : job.asOf()) < historyFrom)
                .toList();
    }

    /** Fails the jobs that the window spoils, and adds it to the changes. */
    public Changes noteWindow(String key, long exactThrough, long until, long historyFrom, Changes changes) {
        spoiltBy(exactThrough, historyFrom)
                .forEach(job -> coordinator.giveUp(
                        job,
                        JobState.FAILED,
                        "`range repair` could not bring back the state that it was reading. Run it again"));
        return windows().put(key, new LostWindows.Row(exactThrough, until, historyFrom), changes);
    }

    private Stream<Job> restoresOf(List<Span> spans) {
        return coordinator.unfinished().stream().filter(job -> restores(job, spans));
    }

    private static boolean restores(Job job, List<Span> spans) {
        return job.plan() instanceof RestorePlan
                && spans.stream().anyMatch(job.order().span()::overlaps);
    }
}
