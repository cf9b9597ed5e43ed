package io.stillframe.meta;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Timestamp;
import io.stillframe.protocol.UnsettledPeriod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operator's calls. Any node accepts them, and each is safe to repeat. The replies are what users see as JSON. */
public final class Admin {
    private Admin() {}

    /**
     * These may take an hour, so they run side by side. A later one ends an earlier one's move of the same range.
     *
     * @param <R> the reply
     */
    public interface OnRanges<R> extends Directive<R> {
        @Override
        default String subject() {
            return "ranges";
        }

        @Override
        default boolean takesTurns() {
            return false;
        }
    }

    /**
     * Forms a cluster from the node's join list, unless there is one, and answers once it serves.
     *
     * @param nodes how many nodes an operator has started, all of which must answer; 0 if not stated
     */
    public record Init(int nodes) implements Directive<Formed> {
        @Override
        public String subject() {
            return "founding";
        }

        @Override
        public int decider() {
            return RECEIVER;
        }

        @Override
        public boolean toleratesCopies() {
            return true;
        }

        public Init() {
            this(0);
        }
    }

    /** The same, but a cluster that it forms serves nothing until a restore of all keys is complete. */
    public record InitForRestore(int nodes) implements Directive<Formed> {
        @Override
        public String subject() {
            return "founding";
        }

        @Override
        public int decider() {
            return RECEIVER;
        }

        @Override
        public boolean toleratesCopies() {
            return true;
        }

        public InitForRestore() {
            this(0);
        }
    }

    public record Formed(String clusterId, boolean alreadyFormed) {}

    /** Asks a node about itself. It answers from the moment that it listens, cluster or no cluster. */
    public record Describe() implements Call<Description> {}

    /**
     * One node's own account.
     *
     * @param id 0 until it has joined
     * @param waitingFor why it does not serve yet; null once it does
     * @param awaitedNodes the missing peers that some of its replicas wait for; null from an earlier release
     * @param diskHangs whether its disk has kept its replicas waiting for seconds. It still passes commands on
     */
    public record Description(
            int id,
            @Nullable String clusterId,
            boolean serving,
            @Nullable String waitingFor,
            @Nullable List<Integer> awaitedNodes,
            boolean diskHangs) {

        @Override
        public List<Integer> awaitedNodes() {
            return awaitedNodes == null ? List.of() : awaitedNodes;
        }
    }

    public record GetStatus() implements Call<Status> {}

    /**
     * The cluster's health. Figures are about a second old.
     *
     * @param role null from a release before 0.8.1
     * @param underReplicatedRanges ranges that can lose fewer nodes than the replication setting promises
     * @param unavailableRanges ranges without a live majority
     * @param unknownRanges ranges of which the metadata leader has yet to hear. They count as under-replicated too
     * @param backupLagSeconds with continuous backup, the age of the newest moment that can be restored
     * @param unprovedSeconds with merged fulls, the age of the oldest span that has not been compared with the cluster since
     * @param warnings what an operator should look at, such as a missed backup
     */
    public record Status(
            String clusterId,
            @Nullable RoleInfo role,
            int metaLeader,
            List<Integer> metaVoters,
            int ranges,
            int underReplicatedRanges,
            int unavailableRanges,
            int unknownRanges,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long gcThreshold,
            List<NodeStatus> nodes,
            List<Protection> protections,
            @Nullable Double backupLagSeconds,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Double unprovedSeconds,

            List<String> warnings) {}

    /**
     * Whether the cluster serves.
     *
     * @param name of a {@link io.stillframe.history.RoleKind}
     * @param note a sentence on a role that no warning explains
     * @param lagSeconds on a standby that follows, the age of the state that it holds
     */
    public record RoleInfo(
            String name, @Nullable String note, @Nullable Double lagSeconds) {}

    /** Lists every node that has not been removed. */
    public record ListNodes() implements Call<Nodes> {}

    public record Nodes(List<NodeStatus> nodes) {}

    /** Starts moving a node's replicas and leases to others, or with {@code undo} lets it take them again. */
    public record DrainNode(int id, boolean undo) implements Directive<NodeStatus> {
        @Override
        public String subject() {
            return "node " + id;
        }
    }

    /** Forgets a node for good. Refused while it is live and holds replicas, or while a range cannot do without it. */
    public record RemoveNode(int id) implements Directive<Call.Ok> {
        @Override
        public String subject() {
            return "node " + id;
        }
    }

    /**
     * Tells every node that this one is gone for good, so that none waits for its word after a reboot. It needs no
     * metadata leader, and is refused if the node answers.
     */
    public record DeclareLost(int id) implements Directive<DeclaredLost> {
        @Override
        public String subject() {
            return "node " + id;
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

    public record DeclaredLost(int lost, List<Integer> unreachable) {}

    /** An operator says that most wall clocks are right, so cluster time moves up to them. It needs no metadata leader. */
    public record AcceptClocks() implements Directive<ClocksAccepted> {
        @Override
        public String subject() {
            return "cluster time";
        }

        @Override
        public int decider() {
            return RECEIVER;
        }
    }

    public record ClocksAccepted(@Timestamp long now, long jumpedSeconds) {}

    /** Lists ranges in key order, from the one that holds a key. */
    public record ListRanges(Key from) implements Call<RangeList> {
        public ListRanges() {
            this(Key.EMPTY);
        }
    }

    /** If there are too many ranges for one reply, {@code next} is where to go on. */
    public record RangeList(
            List<RangeInfo> ranges,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Key next) {}

    /** One range. An empty end is open, and the leader is 0 if none is known. */
    public record RangeInfo(
            long id,
            Key start,
            Key end,
            int leader,
            List<Integer> replicas,
            List<Integer> learners,
            boolean pinned,
            long bytes,
            long requestsPerSecond) {}

    /** Makes each key start a range. Answers with those ranges. */
    public record SplitRanges(List<Key> keys) implements OnRanges<RangeList> {}

    /** Makes each key start a range, and spreads the ranges over the nodes. It is quick while they are empty. */
    public record SpreadRanges(List<Key> keys) implements OnRanges<Call.Ok> {}

    /** Removes the boundary at the key, moving replicas first if need be. Answers with the range that holds the key. */
    public record MergeRanges(Key key) implements OnRanges<RangeList> {}

    /** Moves the lease of the key's range to a node, giving it a replica first if need be. Answers with that range. */
    public record MoveLease(Key key, int to) implements OnRanges<RangeList> {}

    /** Asks when cluster time may not have been the time of day, within the retained history. */
    public record ListUnsettled() implements Call<Unsettled> {}

    public record Unsettled(List<UnsettledPeriod> periods) {}

    public record ListSettings() implements Call<SettingList> {}

    public record SettingList(List<SettingInfo> settings) {}

    public record SettingInfo(String name, String value, String defaultValue, String meaning) {}

    /** Changes a setting, and answers once the live nodes have it. */
    public record SetSetting(String name, String value) implements Directive<SettingInfo> {
        @Override
        public String subject() {
            return "setting " + name;
        }
    }
}
