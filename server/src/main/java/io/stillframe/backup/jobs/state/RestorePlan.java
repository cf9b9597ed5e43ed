package io.stillframe.backup.jobs.state;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.format.Window;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a restore reads, and how far it has come.
 *
 * @param expectedBytes about how much it will load, as far as it has looked
 * @param baseline what it goes back to if it is given up; null until its span is fenced
 * @param visibleAt a timestamp after all of its writes, once there will be no more
 * @param following where a standby stands. Any other restore stays at the start
 * @param rejoin for a former source that is becoming a standby
 */
public record RestorePlan(
        Source source,
        long asOf,
        SpanClosing closure,
        long expectedBytes,
        @Nullable Baseline baseline,
        OptionalLong visibleAt,
        Following following,
        @Nullable Rejoin rejoin)
        implements Plan.Settled {

    /**
     * The backups that it loads.
     *
     * @param cluster whose they are. Version 0.3.0 did not note that
     * @param collectionId that of the collection in which it began; null if that is not known
     * @param mayLackKeys whether version 0.4.0 may have written some of them
     * @param isSuccessor whether the cluster has taken the place of the one that a standby began to follow
     */
    public record Source(
            List<String> chain,
            @Nullable String cluster,
            @Nullable String collectionId,
            boolean mayLackKeys,
            boolean isSuccessor) {
        public Source(
                List<String> chain, @Nullable String cluster, @Nullable String collectionId, boolean mayLackKeys) {
            this(chain, cluster, collectionId, mayLackKeys, false);
        }
    }

    public static RestorePlan of(Source source, long asOf, SpanClosing closure, Following following) {
        return new RestorePlan(source, asOf, closure, 0, null, OptionalLong.empty(), following, null);
    }

    public RestorePlan fenced(Baseline start, long bytes) {
        return new RestorePlan(source, asOf, closure.fenced(start.at()), bytes, start, visibleAt, following, rejoin);
    }

    public RestorePlan expecting(long bytes) {
        return new RestorePlan(source, asOf, closure, bytes, baseline, visibleAt, following, rejoin);
    }

    /** For a dry run, which closes nothing. */
    public RestorePlan comparingWith(long timestamp, long bytes) {
        return new RestorePlan(
                source, asOf, closure, bytes, new Baseline(timestamp, false, false), visibleAt, following, rejoin);
    }

    public RestorePlan withVisibleAt(long timestamp) {
        return new RestorePlan(
                source, asOf, closure, expectedBytes, baseline, OptionalLong.of(timestamp), following, rejoin);
    }

    /** For a standby's first load, which starts again with other backups of the same cluster. */
    public RestorePlan loading(List<String> chain, long time, boolean mayLackKeys) {
        Source other = new Source(chain, source.cluster(), source.collectionId(), mayLackKeys, source.isSuccessor());
        return new RestorePlan(other, time, closure, expectedBytes, baseline, visibleAt, following, rejoin);
    }

    public RestorePlan caughtUpTo(long reached) {
        return new RestorePlan(
                source, reached, closure, expectedBytes, baseline, visibleAt, following.caughtUp(), rejoin);
    }

    /** For keys that are the successor's as of that time. */
    public RestorePlan handedTo(String successor, long bornAt) {
        Source next = new Source(List.of(), successor, source.collectionId(), source.mayLackKeys(), true);
        return new RestorePlan(
                next,
                bornAt,
                closure,
                expectedBytes,
                baseline,
                visibleAt,
                following.caughtUp().handedOver(),
                rejoin);
    }

    public RestorePlan withBaselineAt(long timestamp) {
        Baseline moved = new Baseline(timestamp, isPristine(), false);
        return new RestorePlan(source, asOf, closure, expectedBytes, moved, visibleAt, following, rejoin);
    }

    public RestorePlan with(Following next) {
        return new RestorePlan(source, asOf, closure, expectedBytes, baseline, visibleAt, next, rejoin);
    }

    public RestorePlan rejoining(@Nullable Rejoin next) {
        return new RestorePlan(source, asOf, closure, expectedBytes, baseline, visibleAt, following, next);
    }

    public long baselineAt() {
        return requireNonNull(baseline).at();
    }

    public boolean isPristine() {
        return baseline != null && baseline.pristine();
    }

    /** The timestamps at which its span cannot be read, if any: it may be half loaded, or was behind the gate. */
    @Nullable
    Window closedWindow() {
        OptionalLong first = closure.firstClosed();
        return first.isEmpty()
                ? null
                : new Window(first.getAsLong(), visibleAt.isPresent() ? visibleAt.getAsLong() - 1 : Long.MAX_VALUE);
    }
}
