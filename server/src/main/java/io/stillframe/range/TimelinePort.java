package io.stillframe.range;

import io.stillframe.protocol.Span;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.ClockMemo;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.Standing;
import io.stillframe.range.clock.TickNote;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.Partners;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This node's timelines, for the layer that replaces them. Any thread may call these methods. */
public interface TimelinePort {
    /** A node that hears of a timeline from its peers has learned of it, or lost its leases, after this long. */
    Duration LEASE_LENGTH = Liveness.PROMISE;

    /**
     * The node at one moment.
     *
     * @param highest at or above its clock, and every timestamp that it has logged
     * @param covered the spans in which the silent nodes that it was told of could not take writes by themselves
     * @param resumed whether it has kept its clock in the established timeline through a restart
     * @param givenUpTime what such a clock shows if the node has since given it up, or else 0; 0 from version 0.7.0 and before
     * @param latestByTicks see {@link io.stillframe.range.clock.Timelines#latestByTicks}
     * @param latestIfBehind see {@link io.stillframe.range.clock.Timelines#latestIfBehind}; 0 from 0.8.0 and before
     * @param earlierLeadNanos see {@link io.stillframe.range.clock.Timelines#earlierLeadNanos}; 0 from 0.8.0 and before
     * @param synchronised whether a time service vouches for its wall clock
     * @param fellows the members of its replicas' ranges; null from version 0.5.0 and before
     * @param partners null from version 0.6.0 and before
     * @param sharedVoters the voters of those of its ranges in which it and other members of its timelines are a
     *     majority, if it was told of silent nodes; null from version 0.6.0 and before
     */
    record Survey(
            Standing standing,
            long wallNanos,
            long highest,
            List<Span> covered,
            boolean resumed,
            long givenUpTime,
            long latestByTicks,
            long latestIfBehind,
            long earlierLeadNanos,
            boolean synchronised,
            @Nullable List<Integer> fellows,
            @Nullable Partners partners,
            @Nullable List<List<Integer>> sharedVoters) {}

    /**
     * The node's leases, or as many of them as show that they have no hub.
     *
     * @param steadyNanos the node's steady clock just before it looked
     * @param hubs the nodes without which none of those ranges would have a majority
     * @param partners the nodes with which it has promises
     */
    record Leases(long steadyNanos, List<Span> spans, List<Integer> hubs, List<Integer> partners) {}

    /** As of the last tick. */
    Standing standing();

    ClusterClock clock();

    void setClusterSize(int nodes);

    /** Call it once, before the node takes any frame or request. */
    CompletableFuture<Void> resume(List<Charter> saved, ClockMemo memo, @Nullable TickNote note);

    /** See {@link io.stillframe.range.clock.Timelines#tickNote}. */
    @Nullable
    TickNote tickNote();

    CompletableFuture<Void> giveUpClocks();

    /** See {@link io.stillframe.range.clock.Timelines#settle}. */
    CompletableFuture<Void> settle();

    CompletableFuture<Survey> survey(List<Integer> silent);

    CompletableFuture<Leases> leases();

    CompletableFuture<Void> joinDraft(Charter draft, long startTime);

    /** Asks the draft's members for the time. Gives their wall clocks' lead on it, if all have answered before. */
    CompletableFuture<OptionalLong> measureDraft(Charter draft);

    CompletableFuture<Void> becomeMember(Charter charter, long draftId, long leadNanos);

    /** Returns whether the node has bounds on the timeline. If not, it asks the members. */
    CompletableFuture<Boolean> measure(Charter charter);

    CompletableFuture<Void> bind(List<Charter> charters);

    CompletableFuture<Void> establish(Charter charter, long floor);
}
