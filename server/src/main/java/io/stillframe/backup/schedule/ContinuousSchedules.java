package io.stillframe.backup.schedule;

import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.continuous.ContinuousBackup;
import io.stillframe.backup.continuous.Reach;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the rounds of each continuous schedule that has a chain to add to, and says when one needs a job instead. */
final class ContinuousSchedules {
    private record Attempt(JobKind kind, long atNanos) {}

    private final Term term;
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final Crews crews;
    private final Map<Long, ContinuousBackup> running = new TreeMap<>();
    private final Set<Long> withGap = new HashSet<>();
    private final Set<Long> cutOff = new HashSet<>();
    private final Map<Long, Long> restorableTo = new HashMap<>();
    private final Map<Long, Attempt> lastJobs = new HashMap<>();
    private long assignments;

    ContinuousSchedules(Term term, JobCoordinator coordinator, ScheduleStore store, Crews crews) {
        this.crews = crews;
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        term.leader().ended().whenComplete((_, _) -> running.values().forEach(ContinuousBackup::close));
    }

    void advance() {
        for (Map.Entry<Long, ContinuousBackup> entry : new TreeMap<>(running).entrySet()) {
            Schedule schedule = store.find(entry.getKey());
            if (schedule == null
                    || !takesRounds(schedule)
                    || !schedule.location().equals(entry.getValue().location())) {
                running.remove(entry.getKey());
                entry.getValue().close();
            }
        }
        allRounds().forEach(ContinuousBackup::advance);
    }

    /**
     * Whether a job should start now, and not at the next full hour, because rounds cannot go on. One that did not help
     * is not repeated at once.
     */
    boolean takeNeedForJob(Schedule schedule, JobKind kind) {
        if (!schedule.continuous() || schedule.paused()) {
            return false;
        }
        long backlogNanos = ContinuousBackup.BACKLOG_MAX.toNanos();
        boolean needed = !schedule.chained() || !keepsUp(schedule) || withGap.contains(schedule.id());
        long nowNanos = term.cluster().loop().nanoTime();
        Attempt last = lastJobs.get(schedule.id());
        if (!needed || (last != null && last.kind() == kind && nowNanos - last.atNanos() < backlogNanos)) {
            return false;
        }
        withGap.remove(schedule.id());
        lastJobs.put(schedule.id(), new Attempt(kind, nowNanos));
        return true;
    }

    /** Whether the next round can make up for all that is unsaved. */
    boolean keepsUp(Schedule schedule) {
        return term.time() - store.reachOf(schedule).saved() <= ContinuousBackup.BACKLOG_MAX.toNanos();
    }

    /** The oldest history that its rounds need: since their last fold, unless that is overdue. */
    long neededFrom(Schedule schedule) {
        Reach reach = store.reachOf(schedule);
        boolean overdue = term.time() - reach.folded() > 2 * ContinuousBackup.BACKLOG_MAX.toNanos();
        return overdue ? reach.saved() : reach.folded();
    }

    /** Where its rounds that are under way begin. */
    LongStream startsUnderWay(Schedule schedule) {
        ContinuousBackup rounds = running.get(schedule.id());
        return rounds == null ? LongStream.empty() : rounds.startsUnderWay();
    }

    /** An incremental is to start soon, while the gap's history may still be retained. */
    void noteGap(long schedule) {
        withGap.add(schedule);
    }

    /** After a job that helped, the next that is needed may start at once. */
    void allowJob(long schedule) {
        lastJobs.remove(schedule);
    }

    /** What the collection can restore, as read after the rounds were taken to have saved up to {@code saved}. */
    void noteRestorable(long schedule, long saved, long restorable) {
        if (restorable < saved) {
            restorableTo.put(schedule, restorable);
        } else {
            restorableTo.remove(schedule);
        }
    }

    /** The age of the newest moment that can be restored. If none can, the schedule's own age. Null unless it is continuous and has had a backup. */
    @Nullable
    Double lagSeconds(Schedule schedule) {
        long restorable = restorableTo(schedule);
        long newest = restorable == 0 ? schedule.createdAt() : restorable;
        return schedule.continuous() && schedule.lastSuccess() > 0
                ? (Double) (TimeUnit.NANOSECONDS.toMillis(Math.max(0, term.time() - newest)) / 1e3)
                : null;
    }

    /** The moment that its newest backup or restorable round holds, or 0 before its first full. */
    long lastSuccess(Schedule schedule) {
        return schedule.lastSuccess() == 0 ? 0 : Math.max(schedule.lastSuccess(), restorableTo(schedule));
    }

    /** The same, unless the collection has shown that to rest on damage. */
    long newestRestorable(Schedule schedule) {
        return restorableTo.getOrDefault(schedule.id(), lastSuccess(schedule));
    }

    /** Whether its rounds have found no change since the time. */
    boolean isQuietSince(long schedule, long time) {
        ContinuousBackup rounds = running.get(schedule);
        return rounds != null && rounds.isQuietSince(time);
    }

    /** Its rounds go on at once, with the schedule as it is now. */
    void restart(long schedule) {
        ContinuousBackup rounds = running.remove(schedule);
        if (rounds != null) {
            rounds.close();
        }
    }

    private long restorableTo(Schedule schedule) {
        return restorableTo.getOrDefault(schedule.id(), store.reachOf(schedule).saved());
    }

    List<String> warnings(Schedule schedule) {
        List<String> warnings = new ArrayList<>();
        ContinuousBackup rounds = running.get(schedule.id());
        Double lag = lagSeconds(schedule);
        if (lag != null && !schedule.paused() && lag > ContinuousBackup.LAG_WORTH_WARNING.toSeconds()) {
            String cause = rounds == null ? null : rounds.waitingFor();
            warnings.add(schedule + " has not saved the last " + lag.longValue() + " s of changes"
                    + (cause == null ? ". See `job list`" : ", and waits for " + cause));
        }
        if (Objects.equals(restorableTo.get(schedule.id()), 0L)) {
            warnings.add(schedule + " has no backup left that can be restored. See `backup list` and `job list`");
        }
        if (rounds != null && rounds.foldingTrouble() != null) {
            warnings.add(schedule + " could not fold its rounds: " + rounds.foldingTrouble());
        }
        return warnings;
    }

    private Stream<ContinuousBackup> allRounds() {
        return store.all().stream()
                .filter(this::takesRounds)
                .map(schedule -> running.computeIfAbsent(schedule.id(), _ -> start(schedule)));
    }

    private boolean takesRounds(Schedule schedule) {
        return schedule.continuous()
                && schedule.chained()
                && !schedule.paused()
                && !coordinator.ledger().isRepairing();
    }

    private ContinuousBackup start(Schedule started) {
        long id = started.id();
        long gapNanos = Objects.requireNonNull(started.incremental()).shortestGapNanos();
        return new ContinuousBackup(
                term,
                coordinator.times(),
                id,
                crews.of(started),
                gapNanos,
                () -> ++assignments,
                new ContinuousBackup.Host() {
                    @Override
                    public Reach reach() {
                        return store.reachOf(Objects.requireNonNullElse(store.find(id), started));
                    }

                    @Override
                    public void save(Reach reach) {
                        Schedule schedule = store.find(id);
                        if (schedule != null && schedule.chained()) {
                            if (cutOff.remove(id)) {
                                store.doubt(id);
                            }
                            store.putReach(schedule, reach, term.leader().changes())
                                    .commit();
                        }
                    }

                    @Override
                    public Configuration configuration() {
                        return coordinator.configuration();
                    }

                    @Override
                    public long lastSuccess() {
                        return Objects.requireNonNullElse(store.find(id), started)
                                .lastSuccess();
                    }

                    @Override
                    public void onGap() {
                        if (cutOff.add(id)) {
                            store.doubt(id);
                        }
                        noteGap(id);
                    }

                    @Override
                    public boolean awaitsIncremental(long gapAt) {
                        return coordinator.unfinishedOf(id).stream()
                                .anyMatch(job -> job.kind() == JobKind.INCREMENTAL
                                        && !job.paused()
                                        && !hasFullSince(job.order().collection(), gapAt));
                    }

                    @Override
                    public void onTrouble() {
                        store.doubt(id);
                    }
                });
    }

    private boolean hasFullSince(Location collection, long time) {
        return coordinator.all().stream()
                .anyMatch(job -> job.kind() == JobKind.FULL
                        && job.state() == JobState.COMPLETE
                        && job.asOf() >= time
                        && job.order().collection().isSameCollection(collection));
    }
}
