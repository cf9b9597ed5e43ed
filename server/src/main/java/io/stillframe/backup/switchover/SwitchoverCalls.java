package io.stillframe.backup.switchover;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stillframe.access.User;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.jobs.Relays;
import io.stillframe.backup.work.Location;
import io.stillframe.history.Birth;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.FindSuccessor.Successor;
import io.stillframe.protocol.Key;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What a {@link Switchover} asks of the two clusters. Every call is safe to repeat. */
final class SwitchoverCalls {
    private SwitchoverCalls() {}

    record DescribeSite() implements Call<Site> {}

    /**
     * One cluster, in either role.
     *
     * @param self where its clients would go
     * @param fence the token of its {@link io.stillframe.backup.jobs.ledger.ClusterFence}
     * @param departure null unless it has moved, and has not served since
     * @param standby null unless a job restores all its keys
     * @param cannotLeave why it cannot be switched over just now
     * @param requestsPerSecond of all its nodes
     * @param ranges {@linkplain io.stillframe.archive.format.RangeStarts#pack packed}
     * @param checksCollections whether it knows {@link CheckCollections}
     * @param mayOpen whether it is a standby that a switchover is relaying to, or that is being opened
     */
    record Site(
            Successor self,
            long time,
            long fence,
            @Nullable String closedFor,
            @Nullable Departure departure,
            Relays.@Nullable Standing standby,
            @Nullable Birth birth,
            @Nullable String cannotLeave,
            boolean isShortOfSpace,
            long requestsPerSecond,
            Key ranges,
            Estate estate,
            boolean checksCollections,
            boolean mayOpen) {
        String id() {
            return self.clusterId();
        }
    }

    /** What the successor takes besides the keys. {@code running} has the collections of the schedules that are not paused. */
    record Estate(Configuration configuration, SortedMap<String, User> users, List<String> running) {}

    /**
     * The source's row, from its pause on.
     *
     * @param attempt random, for each pause
     * @param reopenedAt the fence's when the row was written. Once that changes, the row is of the past
     * @param collection the one that the standby follows
     * @param lastWrite a time after every write, once the move is committed, and 0 until then
     * @param pauseSeconds null until the source has begun to follow its successor
     */
    record Departure(
            long attempt,
            String to,
            long reopenedAt,
            Location collection,
            long pausedAt,
            long lastWrite,
            @Nullable Double pauseSeconds) {
        boolean isCommitted() {
            return lastWrite != 0;
        }
    }

    /** Refuses unless the standby's nodes could go on with each of the source's running schedules. */
    record CheckCollections(Estate estate) implements Call<Call.Ok> {}

    /** Divides the standby's keys as its source has them. */
    record MatchRanges(Key ranges) implements Call<Call.Ok> {}

    /** Answers within some seconds, whether or not all nodes are warm by then. */
    record WarmStandby() implements Call<WarmUpNode.State> {}

    /**
     * Has the standby take loads with a new token, and none with an earlier one.
     *
     * @param after the last pass's token, or 0 for the first pass
     * @param users if not null, the standby takes these, and has its clients wait from now on
     */
    record BeginPass(String source, long after, @Nullable SortedMap<String, User> users) implements Call<Relays.Pass> {}

    /** Any node takes it. The cargo has the rows of a {@link io.stillframe.feed.NewestChanges} page. */
    record LoadRelayed(long token, @JsonIgnore ByteBuffer cargo) implements Call.WithCargo<Call.Ok> {
        @Override
        public LoadRelayed withCargo(ByteBuffer arrived) {
            return new LoadRelayed(token, arrived);
        }
    }

    /** Tells the standby, or the new source, that the command is still at work. */
    record HoldSwitchover() implements Call<Call.Ok> {}

    record EndRelay(long token) implements Call<Call.Ok> {}

    /** It is refused unless the fence still has that token. */
    record PauseSource(long attempt, long fence, Successor to, Location collection) implements Call<Paused> {}

    record Paused(long lastWrite, Estate estate) {}

    /** Before the source may commit, the standby is told that the pass with this token has ended at {@code asOf}. */
    record KeepRelayed(long token, String source, long asOf, Configuration configuration) implements Call<Call.Ok> {}

    record ResumeSource(long attempt) implements Call<Call.Ok> {}

    record CommitMove(long attempt, Successor to, long lastWrite) implements Call<Call.Ok> {}

    /** Answers once clients are served. The token is that of the pass which ended at {@code asOf}. */
    record OpenStandby(long token, String source, long asOf, Estate estate) implements Call<Birth> {}

    /** Has the source back up its last writes, and then stop its backups. With {@code giveUp} it stops them at once. */
    record SaveLastWrites(long lastWrite, boolean giveUp) implements Call<Saving> {}

    /** While it is not done, a change in {@code progress} shows that it is not stuck. */
    record Saving(boolean done, long progress) {}

    record TakeOverSchedules() implements Call<TakeOver> {}

    record TakeOver(boolean done, @Nullable String problem) {}

    /** Makes the former source a standby. */
    record FollowSuccessor(long lastWrite, Birth birth, double pauseSeconds) implements Call<Rejoined> {}

    record Rejoined(long job, boolean done, double pauseSeconds) {}
}
