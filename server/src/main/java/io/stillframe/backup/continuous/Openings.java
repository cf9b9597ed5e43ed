package io.stillframe.backup.continuous;

import io.stillframe.backup.admission.Floor;
import io.stillframe.backup.jobs.LoadedRows;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.work.RoundNumbers;
import io.stillframe.backup.work.Trouble;
import io.stillframe.environment.Knob;
import io.stillframe.environment.Release;
import io.stillframe.meta.Setting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports the rows of large restores and imports for one schedule, before their keys open.
 *
 * <p>No moment after that can be restored without all those rows, so a round that had to export them would hold up the
 * backup of every other key. Instead the job waits, and rounds go on without its keys. The files then become part of an
 * incremental that takes one round's place, and ends just as the keys open. A backup holds only its own files, so jobs
 * take turns, in the same order for every schedule. Dropping an export costs only lag, since an ordinary round then reads the rows.
 */
final class Openings {
    private static final Logger LOG = LoggerFactory.getLogger(Openings.class);

    /** What one node is sure to export in a round's time, unless {@code export.rate} is lower. */
    private static final Knob BYTES_LEFT_TO_ROUND = Knob.limit(
            "loaded bytes left to a round", Floor.PROMISED_BYTES_PER_SECOND * ContinuousBackup.PERIOD.toSeconds());

    /** An export that gets anywhere stores a file every few seconds. */
    private static final Duration STALL = Duration.ofSeconds(30);

    /** An incremental that has a job's rows, and must end at this time. */
    record Due(RoundExport export, long asOf) {}

    private static final class Opening {
        private final LoadedRows rows;
        private final RoundExport export;
        private final CompletableFuture<Void> mayOpen = new CompletableFuture<>();
        private boolean begun;
        private boolean exported;

        Opening(LoadedRows rows, RoundExport export) {
            this.rows = rows;
            this.export = export;
        }

        /** Its job was stopped, or has opened its keys without it, or another backup has got past that. */
        boolean isNeedless(long saved) {
            OptionalLong visibleAt = rows.visibleAt();
            return visibleAt.isEmpty() ? rows.areWithdrawn() : !mayOpen.isDone() || visibleAt.getAsLong() <= saved;
        }
    }

    private final Term term;
    private final long schedule;
    private final Function<String, RoundExport> exports;
    private final List<Opening> inTurn = new ArrayList<>();

    Openings(Term term, long schedule, Function<String, RoundExport> exports) {
        this.term = term;
        this.schedule = schedule;
        this.exports = exports;
    }

    /** Completes once the keys may open. It never fails. */
    CompletableFuture<Void> add(LoadedRows rows) {
        // A repair under version 0.7.0 would not know to bar such an incremental.
        if (fitsInRound(rows) || !term.cluster().hasReached(Release.V0_7_1)) {
            return CompletableFuture.allOf();
        }
        drop(opening -> opening.rows.areWithdrawn());
        inTurn.add(new Opening(rows, exports.apply(OpeningIds.of(term.cluster().clusterId(), rows))));
        return inTurn.getLast().mayOpen;
    }

    /** Keys do not stay closed for a backup that is held up anyway, as by its destination, nor for an export that has stalled. */
    void advance(long saved) {
        boolean heldUp = term.time() - saved > ContinuousBackup.LAG_WORTH_WARNING.toNanos();
        drop(opening -> heldUp || opening.isNeedless(saved));
        if (inTurn.isEmpty()) {
            return;
        }
        Opening first = inTurn.getFirst();
        if (!first.begun) {
            first.begun = true;
            first.export
                    .beginWith(first.rows, RoundNumbers.ofOpenings(schedule))
                    .whenComplete((_, failure) -> onExported(first, failure));
        } else if (!first.exported && first.export.hasStalledFor(STALL)) {
            giveUp(first, "nothing was stored for " + STALL.toSeconds() + " s");
        } else if (first.exported && saved >= first.rows.at()) {
            first.mayOpen.complete(null);
        }
    }

    /** The incremental to make in place of a round that would end at this time, if keys have opened by then. */
    Optional<Due> takeDueBy(long time) {
        if (inTurn.isEmpty() || inTurn.getFirst().rows.visibleAt().orElse(Long.MAX_VALUE) > time) {
            return Optional.empty();
        }
        Opening first = inTurn.removeFirst();
        return Optional.of(new Due(first.export, first.rows.visibleAt().orElseThrow()));
    }

    /** The times that its exports read at. */
    LongStream readTimes() {
        return inTurn.stream().mapToLong(opening -> opening.rows.at());
    }

    void close() {
        drop(_ -> true);
    }

    /** Even if one node has them all. */
    private boolean fitsInRound(LoadedRows rows) {
        long rate = term.leader().settings().get(Setting.EXPORT_RATE);
        return rows.bytes() <= term.cluster().tuning().valueOf(BYTES_LEFT_TO_ROUND)
                && rows.bytes() / ContinuousBackup.PERIOD.toSeconds() <= rate;
    }

    private void onExported(Opening opening, @Nullable Throwable failure) {
        if (failure == null) {
            opening.exported = true;
        } else {
            giveUp(opening, Trouble.of(failure).reason());
        }
    }

    private void giveUp(Opening opening, String reason) {
        LOG.info("Job {} opens its keys before schedule {} has saved them: {}", opening.rows.job(), schedule, reason);
        drop(opening::equals);
    }

    private void drop(Predicate<Opening> needless) {
        for (Opening opening : inTurn.stream().filter(needless).toList()) {
            inTurn.remove(opening);
            opening.export.stop();
            opening.mayOpen.complete(null);
        }
    }
}
