package io.stillframe.range.serve;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Membership;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.ClockMemo;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.Standing;
import io.stillframe.range.clock.TickNote;
import io.stillframe.range.clock.Timelines;
import io.stillframe.range.peer.Partners;
import io.stillframe.range.peer.TimeExchange;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaWalk;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@link TimelinePort} on this node's clock and replicas. */
public final class LocalTimelines implements TimelinePort {
    private final LocalNode node;
    private final ReplicaTable replicas;
    private final ClusterClock clock;
    private final Timelines timelines;
    private final TimeExchange timeExchange;
    private volatile Standing standing = Standing.NONE;

    public LocalTimelines(
            LocalNode node, ReplicaTable replicas, ClusterClock clock, Timelines timelines, TimeExchange timeExchange) {
        this.node = node;
        this.replicas = replicas;
        this.clock = clock;
        this.timelines = timelines;
        this.timeExchange = timeExchange;
    }

    @Override
    public Standing standing() {
        return standing;
    }

    @Override
    public ClusterClock clock() {
        return clock;
    }

    @Override
    public void setClusterSize(int nodes) {
        timeExchange.setClusterSize(nodes);
    }

    @Override
    public CompletableFuture<Void> resume(List<Charter> saved, ClockMemo memo, @Nullable TickNote note) {
        return onLoop(() -> timelines.resume(saved, memo, note));
    }

    @Override
    public @Nullable TickNote tickNote() {
        return timelines.tickNote();
    }

    @Override
    public CompletableFuture<Void> giveUpClocks() {
        return onLoop(timelines::giveUpClocks);
    }

    @Override
    public CompletableFuture<Void> settle() {
        return onLoop(timelines::settle);
    }

    @Override
    public CompletableFuture<Survey> survey(List<Integer> silent) {
        return CompletableFuture.supplyAsync(() -> surveyNow(silent), node.loop());
    }

    @Override
    public CompletableFuture<Leases> leases() {
        return CompletableFuture.supplyAsync(() -> leasesAmong(replicas.inKeyOrder()), node.loop());
    }

    @Override
    public CompletableFuture<Void> joinDraft(Charter draft, long startTime) {
        return onLoop(() -> {
            timelines.offer(draft);
            timelines.joinDraft(draft.id(), startTime);
        });
    }

    @Override
    public CompletableFuture<OptionalLong> measureDraft(Charter draft) {
        return CompletableFuture.supplyAsync(
                () -> {
                    draft.members().forEach(timeExchange::ask);
                    return timelines.wallLead(draft.id());
                },
                node.loop());
    }

    @Override
    public CompletableFuture<Void> becomeMember(Charter charter, long draftId, long leadNanos) {
        return onLoop(() -> {
            timelines.offer(charter);
            timelines.becomeMember(charter.id(), draftId, leadNanos);
        });
    }

    @Override
    public CompletableFuture<Boolean> measure(Charter charter) {
        return CompletableFuture.supplyAsync(
                () -> {
                    timelines.offer(charter);
                    boolean measured = timelines.isMeasured(charter.id());
                    if (!measured) {
                        charter.members().forEach(timeExchange::ask);
                    }
                    return measured;
                },
                node.loop());
    }

    @Override
    public CompletableFuture<Void> bind(List<Charter> charters) {
        return onLoop(() -> charters.forEach(timelines::bind));
    }

    @Override
    public CompletableFuture<Void> establish(Charter charter, long floor) {
        return onLoop(() -> timelines.establish(charter, floor));
    }

    public void tick() {
        timeExchange.tick();
        noteStanding();
        if (!clock.isInCompany(ClusterClock.COMPANY_LASTS.minus(LEASE_LENGTH).toNanos())) {
            // Any leases without a hub are proof enough. If these few have one, the node asks around.
            Leases own = leasesAmong(replicas.around(Key.EMPTY, ReplicaWalk.sliceSize(node)));
            if (!own.spans().isEmpty() && own.hubs().isEmpty()) {
                clock.noteCompany(own.steadyNanos());
            }
        }
    }

    private void noteStanding() {
        standing = timelines.standing();
        clock.setNeedsCompany(standing.binding().stream().anyMatch(Charter::needsCompany));
    }

    private Leases leasesAmong(List<Replica> some) {
        long nowNanos = node.environment().steadyNanos();
        List<Span> spans = new ArrayList<>();
        List<Integer> hubs = List.of();
        for (Replica replica : some) {
            Leadership leadership = replica.raft.leadership();
            if (leadership != null && covers(replica, List.of())) {
                List<Integer> needed =
                        indispensable(leadership, replica.descriptor().voters());
                hubs = spans.isEmpty()
                        ? needed
                        : hubs.stream().filter(needed::contains).toList();
                Span.append(spans, replica.view().served());
                if (hubs.isEmpty()) {
                    break;
                }
            }
        }
        List<Integer> partners = timeExchange.partners().runs().stream()
                .map(Partners.Run::node)
                .distinct()
                .toList();
        return new Leases(nowNanos, spans, hubs, partners);
    }

    /** The voters on which a lease rests, if they are a bare majority. */
    private List<Integer> indispensable(Leadership leadership, List<Integer> voters) {
        List<Integer> needed = voters.stream()
                .filter(voter -> voter == node.id() || !leadership.holdsLeaseWithout(List.of(voter)))
                .toList();
        return needed.size() > voters.size() / 2 ? needed : List.of();
    }

    private CompletableFuture<Void> onLoop(Runnable change) {
        return CompletableFuture.runAsync(
                () -> {
                    change.run();
                    noteStanding();
                },
                node.loop());
    }

    private Survey surveyNow(List<Integer> silent) {
        long highest = Math.max(timelines.reached(), replicas.replay.lastUnbornTimestamp());
        List<Span> covered = new ArrayList<>();
        Set<Integer> fellows = new TreeSet<>();
        // Thousands of ranges have the same members, so each set of those is looked into once.
        Set<Membership> memberships = new LinkedHashSet<>();
        replicas.replay.unbornMemberships().forEach(memberships::add);
        Set<List<Integer>> settledVoters = new LinkedHashSet<>();
        for (Replica replica : replicas.atOneMoment()) {
            highest = Math.max(highest, replica.log.lastTimestamp());
            Membership logged = replica.raft.members();
            Membership applied = replica.shape().membership();
            memberships.add(logged);
            memberships.add(applied);
            // Voters do not count once the log has replaced them, since that may have been applied before a restart.
            if (applied.voters().equals(logged.voters())) {
                settledVoters.add(applied.voters());
            }
            if (!silent.isEmpty() && replica.descriptor().holdsKeys() && covers(replica, silent)) {
                Span.append(covered, replica.view().served());
            }
        }
        memberships.forEach(members -> fellows.addAll(members.all()));
        return new Survey(
                timelines.standing(),
                node.environment().wallNanos(),
                highest,
                covered,
                timelines.isResumed(),
                timelines.givenUpTime(),
                timelines.latestByTicks(),
                timelines.latestIfBehind(),
                timelines.earlierLeadNanos(),
                node.environment().isWallClockSynchronised(),
                List.copyOf(fellows),
                timeExchange.partners(),
                silent.isEmpty() ? List.of() : sharedVoters(settledVoters));
    }

    private List<List<Integer>> sharedVoters(Set<List<Integer>> settledVoters) {
        List<Integer> members = timelines.standing().binding().stream()
                .flatMap(charter -> charter.members().stream())
                .toList();
        return settledVoters.stream()
                .filter(voters -> voters.size() > 1 && voters.contains(node.id()) && !isMinority(members, voters))
                .map(voters -> voters.stream().sorted().toList())
                .distinct()
                .toList();
    }

    /**
     * Only the leaseholder knows a range's voters for sure, and which processes act for them. That a voter has answered
     * shows nothing: a copy of its disk may have, while the original serves the range with a silent node.
     */
    private static boolean covers(Replica replica, List<Integer> silent) {
        Leadership leadership = replica.raft.leadership();
        return leadership != null
                && replica.view().holdsLease()
                && leadership.holdsLeaseWithout(silent)
                && isMinority(silent, replica.descriptor().voters());
    }

    private static boolean isMinority(List<Integer> nodes, List<Integer> voters) {
        return voters.stream().filter(nodes::contains).count() <= voters.size() / 2;
    }
}
