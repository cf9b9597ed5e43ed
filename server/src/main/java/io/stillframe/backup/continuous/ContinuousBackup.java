package io.stillframe.backup.continuous;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.prune.Evidence;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.save.Borrowing;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.readback.ReadBacks;
import io.stillframe.backup.tasks.Crew;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Trouble;
import io.stillframe.environment.Knob;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One schedule's continuous backup, during one term of the metadata leader.
 *
 * <p>Every few seconds a <i>round</i> saves what changed since the last. Restoring from thousands of those would be
 * slow, so they are folded twice: by a wider round every few minutes, and by the schedule's own incrementals. Folding
 * merges no files. It exports the same window again, from history that the schedule holds anyway, and deletes the
 * rounds that this covers. So all of a collection's backups have one format, and a month of it is a month of ordinary
 * incrementals with a short tail.
 *
 * <p>Rounds keep no checkpoints, so they do not try to make up for a long outage. That is left to an incremental job.
 * journal/continuous-backup.md has the designs that lost, and the numbers.
 */
public final class ContinuousBackup implements AutoCloseable {
    /** With the time that a round takes, this leaves room for an election before ten seconds are unsaved. */
    public static final Duration PERIOD = Duration.ofSeconds(3);

    /** The most that one round makes up for. */
    public static final Duration BACKLOG_MAX = Duration.ofMinutes(5);

    /** Three times what is promised, so that an election alone causes no warning. */
    public static final Duration LAG_WORTH_WARNING = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(ContinuousBackup.class);

    /** A round ends this far back, since a node can call a range quiet only for a time that it knows to have passed. */
    private static final Duration SETTLED = Duration.ofMillis(100);

    /** For so long after a full is borrowed, rounds are not bound by {@code export.rate}, and no real full begins. */
    public static final Duration HEAD_START = Duration.ofSeconds(10);

    /** For one usual period of that, they come so often. The watch for a live owner may have used most of the ten seconds. */
    private static final Duration FIRST_PERIOD = Duration.ofSeconds(1);

    /** A wider round exports every change again, which fewer are not worth. After an outage, one round may span a whole fold. */
    private static final Knob ROUNDS_PER_FOLD_MIN = Knob.limit("fewest rounds in a fold", 10);

    /** What the rounds need of their schedule. */
    public interface Host {
        Reach reach();

        void save(Reach reach);

        Configuration configuration();

        /** The time of the newest backup that a job of the schedule has made. */
        long lastSuccess();

        /** The collection cannot restore the newest round, which an incremental or a full backup must mend. */
        void onGap();

        /** Whether one of the schedule's incrementals is at work, and no full has completed since this time. */
        boolean awaitsIncremental(long gapAt);

        /** Rounds have begun to fail, fail in a new way, or build on damage. The collection's key may have changed. */
        void onTrouble();
    }

    /** A fold that has been read back, and until when the rounds that it replaces stay. */
    private record Spared(long fold, long untilNanos) {}

    /** The rounds of one width, which run one at a time. */
    private final class Level {
        private final int number;
        private @Nullable RoundExport running;
        private @Nullable String trouble;
        private boolean metGap;
        private long startedFrom;
        private long endsAt;
        private long startedAtNanos = nowNanos() - PERIOD.toNanos();

        Level(int number) {
            this.number = number;
        }

        boolean isFree() {
            Duration period = number == 0 && isWithinFirst(PERIOD) ? FIRST_PERIOD : PERIOD;
            return running == null && nowNanos() - startedAtNanos >= period.toNanos() && !awaitsMending();
        }

        /** A round after a gap is in vain, and would take the rate from the incremental that can mend it. */
        private boolean awaitsMending() {
            return metGap && host.awaitsIncremental(startedFrom);
        }

        private void onGap(RoundExport round) {
            metGap |= running == round;
            host.onGap();
        }

        void start(
                long from,
                long asOf,
                @Nullable RoundId ifEmpty,
                Supplier<CompletableFuture<?>> first,
                Consumer<RoundExport> onSaved) {
            RoundId id = new RoundId(term.cluster().clusterId(), number, from, asOf);
            RoundExport round = new RoundExport(
                    term, times, collection, schedule, id, number == 0 && isWithinFirst(HEAD_START), serials, setbacks);
            boolean followsPause = number == 0 && nowNanos() - startedAtNanos >= 2 * PERIOD.toNanos();
            running = round;
            startedFrom = from;
            endsAt = asOf;
            startedAtNanos = nowNanos();
            Futures.attempt(() -> first.get()
                            .thenComposeAsync(
                                    _ -> round.run(host.configuration(), ifEmpty, () -> onGap(round)),
                                    term.cluster().loop()))
                    .whenCompleteAsync(
                            (_, failure) -> {
                                if (running == round) {
                                    running = null;
                                    String earlier = trouble;
                                    trouble = noted(earlier, failure);
                                    if (failure == null) {
                                        metGap = false;
                                        onSaved.accept(round);
                                    } else if (!Objects.equals(trouble, earlier)) {
                                        host.onTrouble();
                                    }
                                    if (failure != null && earlier == null && followsPause) {
                                        // The time that the promise leaves for a second try has gone.
                                        startedAtNanos -= PERIOD.toNanos();
                                    }
                                }
                            },
                            term.cluster().loop());
        }

        void stopIfNeedless(long reached) {
            metGap &= startedFrom >= reached;
            if (running == null && startedFrom < reached) {
                // Another backup has got past the round that failed, and no round of this width may be due for long.
                trouble = null;
            }
            if (running != null && (endsAt <= reached || awaitsMending())) {
                stop();
            }
        }

        void stop() {
            if (running != null) {
                running.stop();
                running = null;
            }
        }
    }

    private final Term term;
    private final ReadTimes times;
    private final long schedule;
    private final OpenCollection collection;
    private final long foldNanos;
    private final long roundsPerFoldMin;
    private final LongSupplier serials;
    private final Setbacks setbacks;
    private final Host host;
    private final ReadBacks readBacks;
    private final Level shortest;
    private final Level wider;
    private final Idleness idleness;
    /** The times of the last few rounds, oldest first. */
    private final Deque<Long> lastRounds = new ArrayDeque<>();

    private final boolean followsBorrowedFull;
    private final long begunAtNanos;
    private long lastSuccess;
    private long lookedAt;
    private boolean closed;
    private boolean deleting;
    private @Nullable String deletingTrouble;
    private long deletedAtFold;
    private @Nullable Spared spared;

    /** The serials must rise over the whole term. */
    public ContinuousBackup(
            Term term,
            ReadTimes times,
            long schedule,
            Crew crew,
            long incrementalGapNanos,
            LongSupplier serials,
            Host host) {
        this.term = term;
        this.times = times;
        this.schedule = schedule;
        this.serials = serials;
        this.setbacks = new Setbacks(term.cluster().loop());
        this.host = host;
        collection = new OpenCollection(term.archives(), crew.location());
        // The geometric mean makes the longest chain shortest: as many rounds of each width as of the other.
        foldNanos = Math.min(BACKLOG_MAX.toNanos(), (long) Math.sqrt((double) PERIOD.toNanos() * incrementalGapNanos));
        roundsPerFoldMin = term.cluster().tuning().valueOf(ROUNDS_PER_FOLD_MIN);
        readBacks = new ReadBacks(term, crew, schedule, "folding");
        followsBorrowedFull = Borrowing.birthOf(term)
                .filter(birth -> birth.at() == host.reach().saved())
                .isPresent();
        begunAtNanos = nowNanos();
        shortest = new Level(0);
        wider = new Level(1);
        idleness = new Idleness(term, times);
    }

    public Location location() {
        return collection.location();
    }

    /** Starts what is due. Call it several times a second. */
    public void advance() {
        Reach reach = host.reach();
        long asOf = term.cluster().tags().atOrBefore(term.time() - SETTLED.toNanos());
        if (asOf - reach.saved() > BACKLOG_MAX.toNanos()) {
            shortest.stop();
            wider.stop();
            return;
        }
        shortest.stopIfNeedless(reach.saved());
        wider.stopIfNeedless(reach.folded());
        if (lastSuccess != host.lastSuccess() && shortest.running == null) {
            lastSuccess = host.lastSuccess();
            // Empty rounds are ahead of the job, so it does not move the fold.
            deletedAtFold = idleness.beginAnew() ? 0 : deletedAtFold;
        }
        if (shortest.isFree() && asOf > reach.saved() && !idleness.putsOff(reach.saved(), asOf)) {
            startShortest(reach, asOf);
        }
        if (wider.isFree() && isFoldDue(reach)) {
            wider.start(
                    reach.folded(),
                    reach.saved(),
                    null,
                    () -> CompletableFuture.completedFuture(true),
                    _ -> host.save(host.reach().atLeast(reach.saved())));
        }
        if (!deleting && reach.folded() != deletedAtFold) {
            deleteFolded(reach.folded());
        } else if (!deleting && spared != null && nowNanos() - spared.untilNanos() >= 0) {
            deleteSpared(spared.fold());
        }
    }

    /** What keeps the newest changes from being saved, if anything is known to. */
    public @Nullable String waitingFor() {
        String ofNodes = shortest.running == null ? null : shortest.running.waitingFor();
        return ofNodes != null ? ofNodes : shortest.trouble;
    }

    /** Where the rounds that are under way begin. An incremental may have got past that since. */
    public LongStream startsUnderWay() {
        return Stream.of(shortest, wider).filter(level -> level.running != null).mapToLong(level -> level.startedFrom);
    }

    /** Whether the rounds have found no change since the time. */
    public boolean isQuietSince(long time) {
        return idleness.isQuietSince(time);
    }

    /** Why rounds are piling up, if they are. */
    public @Nullable String foldingTrouble() {
        return Stream.of(deletingTrouble, readBacks.trouble(), wider.trouble)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @Override
    public void close() {
        shortest.stop();
        wider.stop();
        closed = true;
        readBacks.close();
        collection.close();
    }

    private boolean isFoldDue(Reach reach) {
        return reach.saved() - reach.folded() >= foldNanos
                && lastRounds.size() == roundsPerFoldMin
                && lastRounds.getFirst() > reach.folded();
    }

    private void startShortest(Reach reach, long asOf) {
        RoundId ifEmpty = idleness.emptyRound(reach, asOf);
        shortest.start(reach.saved(), asOf, ifEmpty, () -> times.useForRound(asOf), round -> {
            RoundId empty = round.savedAsEmpty() ? ifEmpty : null;
            idleness.onSaved(reach.saved(), asOf, round.foundChanges(), empty);
            if (lastRounds.size() == roundsPerFoldMin) {
                lastRounds.removeFirst();
            }
            lastRounds.addLast(asOf);
            Reach before = host.reach();
            Reach after = empty != null && empty.level() > 0 ? before.atLeast(asOf) : before.withSaved(asOf);
            // Empty rounds delete those that they replace.
            deletedAtFold = deletedAtFold == before.folded() ? after.folded() : deletedAtFold;
            host.save(after);
            if (empty != null && after.folded() - lookedAt >= foldNanos) {
                lookForDamage(after.folded());
            }
        });
    }

    /** What the newest fold replaced stays for those who are reading it: until the next fold, or until that is due. */
    private void deleteFolded(long folded) {
        deleting = true;
        deletedAtFold = folded;
        spared = null;
        Spared newest = new Spared(folded, nowNanos() + foldNanos);
        String clusterId = term.cluster().clusterId();
        Evidence evidence = readBacks.evidence();
        CompletableFuture<Void> deleted = deleteOn(evidence, folded)
                .thenCompose(_ -> readBacks.supply(location(), evidence))
                .thenCompose(more -> {
                    if (!more || closed) {
                        return CompletableFuture.allOf();
                    }
                    spared = nowNanos() - newest.untilNanos() < 0 ? newest : null;
                    return deleteOn(readBacks.evidence(), spared == null ? folded : folded - 1);
                });
        // Gaps are looked for even with a key that may not delete.
        deleted.exceptionally(_ -> null)
                .thenCompose(_ -> closed
                        ? completedFuture(true)
                        : collection.call(archive ->
                                !archive.exists() || archive.coverage().covers(clusterId, folded)))
                .whenComplete((covered, failure) -> {
                    deleting = false;
                    deletingTrouble = noted(
                            deletingTrouble, deleted.isCompletedExceptionally() ? deleted.exceptionNow() : failure);
                    if (failure == null && !covered) {
                        host.onGap();
                    } else if (failure == null && !closed) {
                        lookForDamage(folded);
                    }
                });
    }

    private void deleteSpared(long fold) {
        deleting = true;
        spared = null;
        deleteOn(readBacks.evidence(), fold).whenComplete((_, failure) -> {
            deleting = false;
            deletingTrouble = noted(deletingTrouble, failure);
        });
    }

    private void lookForDamage(long folded) {
        lookedAt = folded;
        String clusterId = term.cluster().clusterId();
        collection
                .call(archive -> archive.coverage().newestSound(clusterId, folded))
                .thenAccept(sound -> {
                    if (sound < folded) {
                        host.onTrouble();
                    }
                });
    }

    private CompletableFuture<Void> deleteOn(Evidence evidence, long endedBy) {
        String clusterId = term.cluster().clusterId();
        return collection.run(archive -> archive.deletions().deleteFoldedRounds(clusterId, endedBy, evidence));
    }

    private @Nullable String noted(@Nullable String earlier, @Nullable Throwable failure) {
        String reason = failure == null ? null : Trouble.of(failure).reason();
        if (reason != null && earlier == null) {
            LOG.info("The continuous backup of schedule {} waits: {}", schedule, reason);
        }
        return reason;
    }

    private boolean isWithinFirst(Duration time) {
        return followsBorrowedFull && nowNanos() - begunAtNanos < time.toNanos();
    }

    private long nowNanos() {
        return term.cluster().loop().nanoTime();
    }
}
