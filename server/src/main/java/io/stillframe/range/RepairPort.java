package io.stillframe.range;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** What {@code range repair} needs of one node's replicas. Any thread may call these methods, and none blocks. */
public interface RepairPort {

    /**
     * A replica whose range may have no majority, or a remnant of one.
     *
     * @param voters by the newest entry of its log
     * @param mayLead whether it has data that is not known to differ from the other replicas'
     * @param sound whether it can also read all of that
     * @param stalled whether it applies nothing more
     * @param busy whether it leads, or has yet to apply committed entries
     * @param admitted whether it takes part. After a restart, that needs the word of a majority
     * @param sealedAt it has every version up to this timestamp
     * @param lacksRows whether an online restore may have had yet to load some of its keys
     * @param bare see {@link Proof}
     */
    record ReplicaSeen(
            int node,
            RangeDescriptor range,
            List<Integer> voters,
            boolean mayLead,
            boolean sound,
            boolean stalled,
            boolean busy,
            boolean admitted,
            long lastTerm,
            long lastIndex,
            long sealedAt,
            boolean lacksRows,
            boolean bare) {}

    /**
     * What a survivor's own state shows of what it holds.
     *
     * @param sealedAt it has every version up to this timestamp, but for the rows that it lacks
     * @param lacksRows whether an online restore may have had yet to load some of its keys
     * @param bare whether it has seen no restore reach its keys, which are still behind the gate
     * @param inLoad whether it is in the middle of a restore or an import that has a fence
     */
    record Proof(long sealedAt, boolean lacksRows, boolean bare, boolean inLoad) {}

    /**
     * What one range knows of an unfinished transaction.
     *
     * @param commit its timestamp, or 0 unless this is a decision
     * @param spans the held keys, or a decision's parts
     */
    record Trace(Kind kind, TryId id, Key anchor, long commit, List<Span> spans) {

        public enum Kind {
            HOLD,
            DECISION,
            /** A hold that a repair dropped, or a decision that it applied although it may not have been committed. */
            DOUBTFUL
        }
    }

    /**
     * A restore's fence or the gate, as some replica has it.
     *
     * @param span all keys once it is lifted, so that its pieces count as one
     * @param liftedAt 0 while it stands
     */
    record FenceSeen(long token, Span span, long liftedAt) {

        public boolean stands() {
            return liftedAt == 0;
        }
    }

    /**
     * One node's answer to {@link #examine}.
     *
     * @param served the spans whose leases it holds
     * @param remnants its replicas in the spans that were asked about, and that of the metadata group
     * @param buried those of the ranges that were asked about which have left it
     * @param traces of the transactions, in the ranges that it serves, that reach into those spans
     * @param uncompared whether it cannot copy some range, since no other replica can confirm it
     * @param replaying whether it has yet to apply what its logs showed as committed at its start
     * @param bornAt the last time at which its replicas have seen the cluster take all keys of another, unless it began behind the gate
     */
    record Findings(
            int node,
            List<Span> served,
            List<ReplicaSeen> remnants,
            List<Long> buried,
            List<Trace> traces,
            boolean leadsMetadata,
            boolean uncompared,
            long highestRangeId,
            List<FenceSeen> fences,
            boolean replaying,
            long gcThreshold,
            long bornAt,
            RoleSeen role) {

        /** Version 0.8.0 tells of no role. */
        public Findings {
            role = Objects.requireNonNullElse(role, RoleSeen.NOTHING);
        }

        public Findings onlyServed() {
            return new Findings(
                    node,
                    served,
                    List.of(),
                    List.of(),
                    List.of(),
                    false,
                    false,
                    0,
                    List.of(),
                    false,
                    0,
                    0,
                    RoleSeen.NOTHING);
        }
    }

    /**
     * What some replicas show of their cluster's role.
     *
     * @param token the highest of the cluster's fence, or 0
     * @param stands whether the fence stands with that token
     * @param awaitsRows whether one that serves has keys which an online restore has yet to load, or to open
     */
    record RoleSeen(long token, boolean stands, boolean awaitsRows) {
        public static final RoleSeen NOTHING = new RoleSeen(0, false, false);

        public RoleSeen and(RoleSeen other) {
            RoleSeen later = other.token > token ? other : this;
            return new RoleSeen(later.token, later.stands, awaitsRows || other.awaitsRows);
        }
    }

    /** A period in which some keys cannot be read. It includes {@code since}, but not {@code until}. */
    record Closed(Span span, long since, long until) {}

    /** What has become of a restore or an import. A survivor may have missed that. */
    enum Fate {
        COMPLETED,
        /** It must find its keys closed. */
        UNDOING,
        UNDONE,
        /** That was lost with the metadata group. */
        UNKNOWN
    }

    record Restore(long job, Span span, Fate fate) {}

    /**
     * What the metadata group knows of the past of some keys.
     *
     * @param restores the fate of any other is unknown
     * @param losses the periods of which earlier repairs may have lost versions
     * @param forgottenUntil repairs before this time may be missing from those
     * @param gated whether the cluster has yet to be restored, so that its gate must stay shut
     * @param birth the time of an online restore's rows, or 0 without one
     * @param loading whether that restore has yet to end, and so holds its backups
     * @param clusterFence the token of the whole cluster's fence if that stands, or 0
     */
    record Past(
            List<Restore> restores,
            List<Closed> losses,
            long forgottenUntil,
            boolean gated,
            long birth,
            boolean loading,
            long clusterFence) {

        public static final Past NONE = new Past(List.of(), List.of(), 0, false, 0, false, 0);
    }

    /**
     * What the versions that were added to a site amount to.
     *
     * @param historyFrom no earlier state is known; 0 if the site's own rows reach back
     * @param through the backups' newest time, or 0 without any
     * @param keptThrough see {@link Founded}
     */
    record Saved(long historyFrom, long through, List<Closed> closed, long keptThrough, RestoredRows restoredRows) {

        public static final Saved NOTHING = new Saved(0, 0, List.of());

        public Saved(long historyFrom, long through, List<Closed> closed) {
            this(historyFrom, through, closed, 0, RestoredRows.AS_FOUND);
        }

        /** The state that an online restore began with, all of which it has yet to load. */
        public static Saved atBirth(long birth) {
            return new Saved(birth, birth, List.of(), 0, RestoredRows.UNLOADED);
        }
    }

    /** What the new ranges have of an online restore's rows. */
    enum RestoredRows {
        AS_FOUND,
        FILLED_IN,
        UNLOADED
    }

    /**
     * Some keys, as a full has them at the time at which it starts.
     *
     * @param rows the live ones, in order
     * @param keptThrough the site has been given every version up to this
     */
    record Base(Span keys, List<Version> rows, long at, long keptThrough) {}

    /** A survivor has applied something that a full denies. */
    final class Contradiction extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Contradiction(long at) {
            super("the survivor differs from the full backup as of " + Timestamps.format(at));
        }
    }

    /**
     * How new ranges began.
     *
     * @param historyFrom their history is whole from this time on
     * @param keptThrough it is also whole up to this earlier one, or 0
     * @param exactThrough no write up to this timestamp is missing
     * @param openedAt every later write is stamped above this
     * @param unsettled the restores of unknown fate that the survivor was in the middle of, and whose rows were kept
     * @param lacksRows whether an online restore has yet to load some of their keys
     */
    record Founded(
            long historyFrom,
            long keptThrough,
            long exactThrough,
            long openedAt,
            boolean fromSurvivor,
            boolean fromBackup,
            List<Trace> traces,
            List<Restore> unsettled,
            boolean lacksRows) {

        /** The periods of which a range over the span may lack versions. */
        public List<Closed> lossesIn(Span span) {
            return Stream.of(
                            new Closed(span, keptThrough == 0 ? 0 : keptThrough + 1, historyFrom),
                            new Closed(span, exactThrough + 1, openedAt))
                    .filter(period -> period.since() < period.until())
                    .toList();
        }
    }

    /** New ranges in the making, which serve nothing. Make one call at a time, and end with one of the last two. */
    interface Site {

        /** It has every version up to this timestamp. That is 0 unless it stands on a replica's rows. */
        long sealedAt();

        /** It must stand on a survivor. */
        Proof proof();

        /**
         * Whether the backups must be read once before any is added: to judge a log that is too long for memory, or since the
         * survivor is older than the retained history, and would be spent by a load that fails midway.
         */
        boolean needsRehearsal();

        /** Like {@link #add}, but stores nothing. */
        CompletableFuture<Void> rehearse(List<Version> versions, long reached);

        /** Like {@link #compare}, but stores nothing. */
        CompletableFuture<Void> rehearse(Base base);

        CompletableFuture<Void> endRehearsal(long through);

        /**
         * False if the survivor has rows of a restore that may have been undone since, and cannot be made to agree
         * with backups up to the time.
         */
        boolean mayBeUsed(List<Restore> restores, long through);

        /**
         * Takes the next versions of a backup. Backups come oldest first.
         *
         * @param reached the time of the backup before this one, or 0
         */
        CompletableFuture<Void> add(List<Version> versions, long reached);

        /**
         * Gives a survivor the full's state of these keys, before any later version of them. It fails with a {@link Contradiction} if
         * adding versions cannot do that.
         */
        CompletableFuture<Void> compare(Base base);

        /** Completes once the ranges exist, on this node's disk. */
        CompletableFuture<Founded> found(Saved saved, Past past);

        /** Takes what was added out of a survivor. If that is impossible, it serves nothing until it has been copied again. */
        CompletableFuture<Void> abandon();
    }

    CompletableFuture<Findings> examine(List<Span> spans, List<Long> rangeIds);

    /** Has these replicas read from end to end. Says at once whether that is over, and has met no damage. */
    CompletableFuture<Boolean> readThrough(List<Long> rangeIds);

    /** For each damaged range whose only voter this node is, a span of whole groups around the keys that cannot be read. */
    CompletableFuture<List<Span>> unreadableAlone();

    /** Stops such a range if it has just this span, so that it counts as dead. A restart undoes that. */
    CompletableFuture<Void> giveUp(Span span);

    /** Present if a site whose first range has this id was ever founded here. */
    CompletableFuture<Optional<Founded>> founded(long rangeId);

    /**
     * A site on a replica's own rows, without any that an earlier site added. None unless that replica is here, is sound and has all
     * keys of the ranges. Its remnants stand in for it, but only for one range at a time.
     */
    CompletableFuture<Optional<Site>> buildOn(long rangeId, List<RangeDescriptor> ranges);

    /** An empty site. The replicas in its way are deleted. */
    CompletableFuture<Site> buildAnew(List<RangeDescriptor> ranges);

    /** Has the replica, if it still has this descriptor, give up its data, and its claim to the keys from this one on. */
    void retire(RangeDescriptor range, Key from);

    /**
     * Makes this node the metadata group's only voter, on its own rows and log if it has any.
     *
     * @param formerGeneration that of its replica, or 0 for none. With any other, nothing happens
     * @param epoch the new term and index, above all that the group has had
     * @param amend is given the rows, but for the directory's, and returns those to set
     */
    CompletableFuture<Void> refoundMeta(
            RangeDescriptor group,
            long formerGeneration,
            long epoch,
            Function<SortedMap<String, byte[]>, Map<String, byte[]>> amend);
}
