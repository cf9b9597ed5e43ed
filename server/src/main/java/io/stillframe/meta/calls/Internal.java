package io.stillframe.meta.calls;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.environment.Release;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.DiskUse;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Settings;
import io.stillframe.meta.placement.RangeFigures;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.range.ApplyDelays;
import io.stillframe.range.RangeChange;
import io.stillframe.range.Ranges;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What nodes ask each other about metadata. */
public final class Internal {
    private Internal() {}

    /** Carries a call to the metadata leader. Any other node refuses it, so that it is never passed on in a circle. */
    public record AskLeader(String kind, JsonNode call) implements Call<LeaderAnswer> {}

    /** A refusal travels as an answer, with its reason as the reply, so that it is not taken for a lost connection. */
    public record LeaderAnswer(JsonNode reply, @Nullable ErrorCode refusal) {}

    public record FindLeader() implements Call<LeaderHint> {}

    /** The term is 0 unless the node that answers is the leader. {@code leader} is 0 unless it is in touch with one. */
    public record LeaderHint(long term, List<Member> metaVoters, int leader) {}

    /** Tells a node that the leader has news. It answers once it has reported, and so heard the news. */
    public record Nudge(Member leader, long term) implements Call<Call.Ok> {}

    /** Takes a range id, which is above that of every range made so far. */
    public record TakeRangeId() implements Call<RangeId> {}

    public record RangeId(long id) {}

    /** Asks the metadata leader how all ranges stand, on fresh reports. */
    public record AskRedundancy(int askerId) implements Call<Redundancy> {}

    /**
     * How all ranges stand.
     *
     * @param needsAsker whether some range has lost a replica for good, and can get a new one only on the node that asks
     * @param hasSoundMajorities whether most of the replicas that each range should have are known to count
     */
    public record Redundancy(boolean needsAsker, boolean hasSoundMajorities) {}

    /** Asks a node for the peers that its replicas cannot do without. */
    public record AskAwaited() implements Call<Awaited> {}

    /** {@code warnings} is null from version 0.6.0 and before. */
    public record Awaited(
            int from, List<Integer> nodes, @Nullable List<String> warnings) {}

    /** Passes on an operator's word that a node is gone for good. */
    public record NoteLost(int node) implements Directive<Call.Ok> {
        @Override
        public String subject() {
            return "loss of node " + node;
        }

        @Override
        public int decider() {
            return RECEIVER;
        }

        @Override
        public boolean toleratesCopies() {
            return true;
        }
    }

    /** Asks a peer to get the leader's settings, if they are newer than this version. Since 0.7.1. */
    public record CompareSettings(long version) implements Call<NewerSettings> {}

    public record NewerSettings(@Nullable Settings settings) {}

    /** Gives the address of a member that may have joined while the receiver was away. */
    public record Introduce(Member member) implements Call<Call.Ok> {}

    /**
     * A node's sign of life.
     *
     * @param membersVersion the highest {@link Member#version} that it has
     * @param replicaDigest sums up which replicas it has; see {@link Holdings#digestOf}
     * @param changed those of the ranges that it leads on which there is news
     * @param stretch which of its news that is
     */
    public record Report(
            int node,
            String address,
            String zone,
            long clock,
            long membersVersion,
            long settingsVersion,
            NodeFigures figures,
            long replicaDigest,
            List<RangeReport> changed,
            Condition condition,
            Stretch stretch)
            implements Call<News> {
        public ReportRanges ranges() {
            return new ReportRanges(node, condition.run(), stretch, changed, condition.unled());
        }
    }

    /** A node's news of the ranges that it leads, or has stopped leading. It goes by itself to the metadata voters that do not lead. */
    public record ReportRanges(int node, long run, Stretch stretch, List<RangeReport> changed, List<Long> unled)
            implements Call<Heard> {}

    public record Heard(long through) {}

    /**
     * Which of a node's news a report holds. In each run, the node numbers its news, and keeps the last of each range.
     *
     * @param after the report has the changes above this number, and all ranges that were given up since
     * @param through the number up to which it has the changes
     * @param latest the highest number so far
     * @param forgotten the node no longer knows which ranges it gave up, up to this number
     */
    public record Stretch(long after, long through, long latest, long forgotten) {}

    /**
     * What bears on whether replicas count.
     *
     * @param run tells this start of the node from its others
     * @param number rises with each report of a run
     * @param halting whether the node is stopping, or its disk is stuck or old
     * @param unled the ranges that it no longer serves
     * @param damaged the ranges whose replicas here cannot read all their keys
     * @param doubtsNewRanges whether it has yet to {@linkplain TakeRangeId take an id} since its disk was in doubt
     * @param disputed the ranges whose replicas here are in a dispute, or have lost one. Release 0.7.1 gives none
     */
    public record Condition(
            long run,
            long number,
            boolean halting,
            List<Long> unled,
            Set<Long> damaged,
            boolean doubtsNewRanges,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Long> disputed) {
        public Condition {
            disputed = Objects.requireNonNullElse(disputed, Set.of());
        }
    }

    /**
     * Release 0.7.1 gives none.
     *
     * @param savedRelease the cluster's step, as a restart of the node would find it
     * @param held whether an operator has told this node to hold the upgrade
     * @param runNanos since its start, and so at most since it last ran another release
     */
    public record UpgradeFigures(int savedRelease, boolean held, long runNanos) {}

    /** What a node asks of balancing, for its leases. */
    public enum Appetite {
        MORE,
        NO_MORE,
        NONE
    }

    /**
     * What a node reports of itself.
     *
     * @param takesLeases false if it is to get no replicas either
     * @param appetite null from a node of 0.7.1
     */
    public record NodeFigures(
            long requestsPerSecond,
            long writeP99Micros,
            long collectedVersions,
            NodeStatus.Exports exports,
            DiskUse disk,
            boolean takesLeases,
            int release,
            List<String> warnings,
            ApplyDelays applyDelays,
            @Nullable String version,
            @Nullable UpgradeFigures upgrade,
            @Nullable Appetite appetite) {
        public static final NodeFigures NONE = new NodeFigures(
                0,
                0,
                0,
                NodeStatus.Exports.NONE,
                DiskUse.UNKNOWN,
                false,
                0,
                List.of(),
                ApplyDelays.NONE,
                null,
                null,
                null);

        @Override
        public Appetite appetite() {
            return appetite == null ? Appetite.MORE : appetite;
        }

        /** A node that does not run from its jar gives only its release. */
        @Override
        public @Nullable String version() {
            return version == null ? Release.versionOf(release) : version;
        }
    }

    /**
     * A leaseholder's news of one range.
     *
     * @param figures null until the range has been measured
     * @param lagging the members that could not serve; null while a new leader has yet to hear from them
     */
    public record RangeReport(
            Route route,
            @Nullable RangeFigures figures,
            @Nullable List<Integer> lagging) {}

    /**
     * The answer to a report.
     *
     * @param view has only the members that changed
     * @param expectedReplicas the ranges that the directory has on the node, if the digests differ
     * @param heardThrough how far the leader has the node's {@linkplain Stretch news}
     */
    public record News(
            long term,
            long clock,
            long gcThreshold,
            ClusterView view,
            @Nullable List<Long> expectedReplicas,
            long heardThrough) {}

    /** Asks whether the directory has something newer than these replicas. */
    public record CheckReplicas(int node, List<Route> replicas) implements Call<NewerRanges> {}

    public record NewerRanges(List<Newer> ranges) {}

    /**
     * The descriptor that has overtaken a replica.
     *
     * @param keepSplitOff whether the replica has keys beyond that range whose own range may still count on the node, or is in doubt
     * @param inDoubt whether most of that range's voters have been silent since the node returned. Release 0.7.1 does not say
     */
    public record Newer(long replicaRangeId, RangeDescriptor current, boolean keepSplitOff, boolean inDoubt) {}

    /** One step of a split, merge or move. A late copy could undo what an operator has asked for since. */
    public record ChangeRange(long rangeId, RangeChange change) implements Directive<Routes> {
        @Override
        public String subject() {
            return "shape of range " + rangeId;
        }

        @Override
        public int decider() {
            return RECEIVER;
        }

        @Override
        public String doubt() {
            return "range " + rangeId + " may or may not have changed";
        }
    }

    /** Asks a node only about its own replicas. */
    public record LocateHere(Key key, int limit) implements Call<Routes> {}

    public record Routes(List<Route> routes) {}

    public record ReadLeaseTime(boolean forBackup) implements Call<Ranges.LeaseTime> {}

    public record GatherTime(boolean forBackup) implements Call<Now.Reply> {}
}
