package io.stillframe.backup.jobs.ledger;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Changes;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The history that jobs keep from being collected. A job's protection follows from its row alone and is committed
 * with it, so none can be missing, or outlive its purpose.
 */
public final class Protections {
    private static final Duration TIME_TO_FIND_START = Duration.ofMinutes(1);

    /** As much as a nearly full disk grants the rounds of a continuous backup. */
    private static final Duration TIME_TO_SAVE = Duration.ofMinutes(10);

    private static final Duration LEAST_TIME_TO_SAVE = Duration.ofSeconds(30);

    private static final int NODES_TO_SPARE_ONE = 3;

    private final Term term;
    private final ReadTimes times;

    public Protections(Term term, ReadTimes times) {
        this.times = times;
        this.term = term;
    }

    /** Why history at this timestamp can no longer be held back for want of disk space, if so, and the remedy. */
    public @Nullable String diskObjection(long timestamp) {
        if (isWithinRetention(timestamp)) {
            return null;
        }
        return nearlyFullNode()
                .map(node -> "it held back history while the disk of node " + node
                        + " was nearly full. Free some space or add nodes")
                .orElse(null);
    }

    private boolean isWithinRetention(long timestamp) {
        return !term.runningTime().isOlder(timestamp, setting(Setting.HISTORY_RETENTION));
    }

    /** The oldest timestamp that the job needs. */
    public OptionalLong neededBy(Job job) {
        Order order = job.order();
        if (job.plan() instanceof RestorePlan plan && plan.rejoin() != null && !job.hasEnded()) {
            return OptionalLong.of(plan.rejoin().oldestRead());
        }
        if (job.kind().loadsKeys()) {
            return mayGoBack(job) ? OptionalLong.of(job.restore().baselineAt()) : OptionalLong.empty();
        }
        if (job.kind() == JobKind.MERGE
                || (job.hasEnded() && !(job.succeeds() && job.kind().isBackup()))) {
            return OptionalLong.empty();
        }
        boolean needsHistory = job.kind() == JobKind.INCREMENTAL || order.withHistory();
        return switch (job.phase()) {
            // An incremental does not know its start yet, so it holds all that is left.
            case PREPARING ->
                needsHistory
                        ? OptionalLong.of(term.leader().gcThreshold())
                        : order.asOf() == JobCalls.NEWEST
                                ? OptionalLong.empty()
                                : OptionalLong.of(times.historyFor(order.asOf()));
            case WORKING ->
                OptionalLong.of(
                        times.historyFor(job.plan() instanceof BackupPlan backup ? backup.oldest() : job.asOf()));
            default -> OptionalLong.of(times.historyFor(job.asOf()));
        };
    }

    /** Whether the restore may yet have to put back values that it has overwritten, or a backup or its own comparison to read them. */
    private static boolean mayGoBack(Job restore) {
        return restore.order().mode().compares()
                ? restore.plan() instanceof RestorePlan plan && plan.baseline() != null && !restore.hasEnded()
                : restore.phase() == Phase.FOLLOWING && restore.following().round() != null;
    }

    /** Adds the job's protection to the commit of its row. Refuses a job whose history is already gone. */
    public void apply(Job job, Changes changes) {
        String owner = "job " + job.id();
        OptionalLong needed = neededBy(job);
        if (needed.isEmpty()) {
            changes.release(owner);
            return;
        }
        requireRetained(needed.getAsLong());
        // A finished backup holds on, so that an incremental can follow a full that outlasted the retention.
        Duration retention = term.leader().settings().get(Setting.HISTORY_RETENTION);
        changes.protect(
                job.hasEnded()
                        ? Protection.forOneRetention(owner, needed.getAsLong(), term.time(), retention)
                        : new Protection(owner, needed.getAsLong(), Protection.NEVER));
    }

    /** Why the job must let go of its history, if it must, and what to do then. */
    public @Nullable String objection(Job job, @Nullable String waitingFor) {
        OptionalLong needed = neededBy(job);
        if (needed.isEmpty() || (job.kind() == JobKind.RESTORE && !job.phase().mayFail())) {
            return null;
        }
        if (hasRunLonger(job, setting(Setting.HISTORY_MAX_HOLD))) {
            return "it held back history for longer than history.max-hold ("
                    + term.leader().settings().text(Setting.HISTORY_MAX_HOLD) + ")" + remedyForDelay(job, waitingFor)
                    + nextStep(job);
        }
        boolean mayEnd = job.phase().isSteerable() || job.isStuckAtManifest(term.time());
        String disk =
                mayEnd && !isFindingItsStart(job) && !maySaveFirst(job) ? diskObjection(needed.getAsLong()) : null;
        return disk == null ? null : disk + nextStep(job);
    }

    public void requireRetained(long timestamp) {
        long oldest = term.leader().gcThreshold();
        if (timestamp < oldest) {
            throw new StillframeException(
                    ErrorCode.TOOOLD,
                    Timestamps.format(timestamp) + " is older than the retained history, which starts at "
                            + Timestamps.format(oldest)
                            + ". Choose a later time. To keep more from now on, raise history.retention");
        }
    }

    private static String remedyForDelay(Job job, @Nullable String waitingFor) {
        if (job.paused()) {
            return ", and was paused. Raise that, or resume jobs sooner";
        }
        return waitingFor == null
                ? ". Raise that"
                : ", and was waiting for " + waitingFor + ". Raise that, or see to what it waited for";
    }

    /** Only an incremental whose start is collected once it lets go cannot simply be run again. */
    private String nextStep(Job job) {
        if (job.kind() != JobKind.INCREMENTAL) {
            return ", then run it again";
        }
        if (job.order().schedule() != Order.BY_OPERATOR) {
            return "";
        }
        boolean startIsLost = job.plan() instanceof BackupPlan plan && !isWithinRetention(plan.oldest());
        return startIsLost ? ", then take a full backup" : ", then run it again";
    }

    private Optional<Integer> nearlyFullNode() {
        return term.leader().nodes().stream()
                .filter(node -> node.live() && node.disk().nearlyFull())
                .map(NodeStatus::id)
                .findFirst();
    }

    /**
     * What an incremental lets go of is lost for good, while the cluster does without one full node as without a dead one.
     * So it gets a little time, unless a second node is out. Even then a schedule's gets a moment, while every disk
     * still takes writes.
     */
    private boolean maySaveFirst(Job job) {
        if (job.kind() != JobKind.INCREMENTAL || hasRunLonger(job, TIME_TO_SAVE)) {
            return false;
        }
        List<NodeStatus> members = term.leader().nodes().stream()
                .filter(node -> node.state().mayReturn())
                .toList();
        if (job.order().schedule() != Order.BY_OPERATOR
                && !hasRunLonger(job, LEAST_TIME_TO_SAVE)
                && members.stream().noneMatch(node -> node.live() && node.disk().full())) {
            return true;
        }
        return members.size() >= NODES_TO_SPARE_ONE
                && members.stream()
                                .filter(node -> !node.live() || node.disk().nearlyFull())
                                .count()
                        <= 1;
    }

    /** It holds all history that is left, but its start may be within the retention. */
    private boolean isFindingItsStart(Job job) {
        return job.kind() == JobKind.INCREMENTAL
                && job.order().schedule() != Order.BY_OPERATOR
                && job.phase() == Phase.PREPARING
                && !hasRunLonger(job, TIME_TO_FIND_START);
    }

    private boolean hasRunLonger(Job job, Duration than) {
        return term.runningTime().isOlder(job.startedAt(), than);
    }

    private Duration setting(Setting<Duration> setting) {
        return term.leader().settings().get(setting);
    }
}
