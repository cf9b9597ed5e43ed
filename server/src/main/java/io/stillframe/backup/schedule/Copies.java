package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.copy.Copier;
import io.stillframe.archive.copy.CopyRetention;
import io.stillframe.archive.prune.Steward;
import io.stillframe.backup.api.CopyOptions;
import io.stillframe.backup.api.ScheduleCalls.CopyInfo;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the second collections of the schedules that have one, and says how far behind each is. It stores nothing: the copy itself tells a new coordinator where to go on. */
final class Copies {
    private static final Duration CONTINUOUS_LAG_MAX = Duration.ofMinutes(1);
    private static final Duration BACKLOG_MAX = Duration.ofHours(25);
    private static final Duration CALL_OFF_WAIT = Duration.ofSeconds(5);

    /** What this term has seen of one copy. */
    private static final class Watch {
        private final String uri;
        private @Nullable ScheduledCopy running;
        private long asOf;
        private int lacking;
        private @Nullable String trouble;
        private @Nullable String whyFilesMayBeLost;
        /** When the copy last had its source's newest moment. */
        private long levelAt;
        /** When it last lacked nothing. */
        private long completeAt;

        Watch(String uri, long now) {
            this.uri = uri;
            levelAt = now;
            completeAt = now;
        }

        CompletableFuture<?> stop() {
            ScheduledCopy stopped = running;
            running = null;
            if (stopped == null) {
                return CompletableFuture.allOf();
            }
            stopped.close();
            return stopped.stepEnded();
        }
    }

    private final Term term;
    private final ScheduleStore store;
    private final ContinuousSchedules continuous;
    private final DeletionPermits permits;
    private final Function<Schedule, Steward> stewards;
    private final Map<Long, Watch> watches = new TreeMap<>();

    Copies(
            Term term,
            ScheduleStore store,
            ContinuousSchedules continuous,
            DeletionPermits permits,
            Function<Schedule, Steward> stewards) {
        this.permits = permits;
        this.stewards = stewards;
        this.term = term;
        this.store = store;
        this.continuous = continuous;
        term.leader().ended().whenComplete((_, _) -> watches.values().forEach(Watch::stop));
    }

    /** Makes the copy, or refuses what is there. Only an operator's call does, since the place may be a bare mount point. */
    CompletableFuture<Boolean> begin(Location source, String uri) {
        Location copy = Location.parse(uri, source.keyFile());
        SplittableRandom random = new SplittableRandom(term.random().nextLong());
        var opened = term.archives().open(source);
        return opened.thenCompose(from -> term.archives().call(copy, to -> {
                    new Copier(from, to, CopyRetention.ALL, 0).begin(random);
                    return true;
                }))
                .whenComplete((_, _) -> term.archives().close(source, opened));
    }

    void advance() {
        for (long id : List.copyOf(watches.keySet())) {
            Schedule schedule = store.find(id);
            if (schedule == null || watchOf(schedule) == null || isUnstarted(schedule)) {
                requireNonNull(watches.remove(id)).stop();
            }
        }
        store.all().forEach(this::advance);
    }

    /** Completes once the step under the former options has ended, unless the copy hangs. */
    CompletableFuture<?> startOver(Schedule schedule) {
        Watch watch = watches.get(schedule.id());
        return watch == null
                ? CompletableFuture.allOf()
                : Futures.withTimeout(term.cluster().loop(), watch.stop(), CALL_OFF_WAIT, "copying")
                        .handle((_, _) -> true);
    }

    @Nullable
    CopyInfo describe(Schedule schedule) {
        String uri = schedule.policy().copy().uri();
        Watch watch = watchOf(schedule);
        if (uri == null || watch == null) {
            return uri == null ? null : new CopyInfo(uri, 0, 0, 0, null);
        }
        return new CopyInfo(uri, watch.asOf, lagOf(schedule, watch).toMillis() / 1e3, watch.lacking, watch.trouble);
    }

    List<String> warnings(Schedule schedule) {
        Watch watch = watchOf(schedule);
        List<String> warnings = new ArrayList<>();
        if (watch == null) {
            return warnings;
        }
        String copy = " its copy at " + watch.uri;
        Duration lag = lagOf(schedule, watch);
        if (watch.whyFilesMayBeLost != null) {
            warnings.add(schedule + " may lose backups in" + copy + ": " + watch.whyFilesMayBeLost);
        }
        if (watch.trouble != null) {
            warnings.add(schedule + " has trouble with" + copy + ": " + watch.trouble);
        } else if (schedule.continuous() && lag.compareTo(CONTINUOUS_LAG_MAX) > 0) {
            warnings.add(schedule + " is " + lag.toSeconds() + " s ahead of" + copy);
        } else if (watch.lacking > 0 && term.time() - watch.completeAt > BACKLOG_MAX.toNanos()) {
            warnings.add(schedule + " has not caught up for a day with" + copy + ", which lacks " + watch.lacking
                    + " backups. Check the link, and --copy-rate");
        }
        return warnings;
    }

    /** One that came with a restore, or whose cluster has become a standby, leaves the copy alone until it is resumed. */
    private static boolean isUnstarted(Schedule schedule) {
        return schedule.paused() && schedule.lastSuccess() == 0;
    }

    private void advance(Schedule schedule) {
        CopyOptions asked = schedule.policy().copy();
        String uri = asked.uri();
        if (uri == null || store.isUnconfirmed(schedule.id()) || isUnstarted(schedule)) {
            return;
        }
        Watch watch = watches.computeIfAbsent(schedule.id(), _ -> new Watch(uri, term.time()));

        ScheduledCopy running = watch.running;
        if (running == null || !running.isFor(schedule.location(), asked)) {
            watch.stop();
            running = new ScheduledCopy(term, permits, stewards, schedule.location(), asked);
            watch.running = running;
        }
        long now = term.time();
        long lastSuccess = continuous.lastSuccess(schedule);
        watch.levelAt = watch.asOf >= lastSuccess ? now : watch.levelAt;
        running.advance(
                schedule,
                lastSuccess,
                progress -> {
                    watch.asOf = progress.asOf();
                    watch.lacking = progress.lacking();
                    watch.whyFilesMayBeLost = progress.whyFilesMayBeLost();
                    watch.trouble = progress.problems().stream().findFirst().orElse(null);
                    watch.levelAt = watch.asOf >= lastSuccess ? Math.max(now, watch.levelAt) : watch.levelAt;
                    watch.completeAt = progress.lacking() == 0 ? now : watch.completeAt;
                },
                trouble -> watch.trouble = trouble);
    }

    /** A copy that has just got a nightly full to fetch is a day behind by their moments, and one that always trails by seconds is never level. So the smaller counts. */
    private Duration lagOf(Schedule schedule, Watch watch) {
        long byMoments = continuous.lastSuccess(schedule) - watch.asOf;
        return Duration.ofNanos(Math.max(0, Math.min(byMoments, term.time() - watch.levelAt)));
    }

    private @Nullable Watch watchOf(Schedule schedule) {
        Watch watch = watches.get(schedule.id());
        return watch != null
                        && Objects.equals(watch.uri, schedule.policy().copy().uri())
                ? watch
                : null;
    }
}
