package io.stillframe.range.replica;

import io.stillframe.environment.Knob;
import io.stillframe.raft.Alibi;
import io.stillframe.raft.Membership;
import io.stillframe.raft.RaftHost;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.peer.PeerMessage;
import org.jspecify.annotations.Nullable;

/** Gives a replica's Raft member the node's clocks, network and disk. */
record ReplicaHost(ReplicaServices services, Replica.Events events, Replica replica) implements RaftHost {
    @Override
    public long valueOf(Knob knob) {
        return services.node().valueOf(knob);
    }

    @Override
    public void onLeadershipChanged() {
        replica.onLeadershipChanged();
    }

    @Override
    public int self() {
        return services.node().id();
    }

    @Override
    public long nanoTime() {
        return services.node().loop().nanoTime();
    }

    @Override
    public long random(long bound) {
        return replica.loop.random().nextLong(bound);
    }

    @Override
    public long clock() {
        return services.shared().clock().stamp();
    }

    @Override
    public long stampAfter(long previous) {
        return services.shared().clock().tags().atOrAfter(Math.max(previous + 1, clock()));
    }

    @Override
    public long appliedIndex() {
        return replica.appliedIndex();
    }

    @Override
    public Membership appliedMembership() {
        return replica.shape().membership();
    }

    @Override
    public boolean hasData() {
        return replica.hasData();
    }

    @Override
    public boolean wantsToLead() {
        return !services.shared().health().refusesLeases() && !replica.trust().isUnfit() && !replica.isStranded();
    }

    @Override
    public boolean prefersAnotherLeader() {
        NodeServices shared = services.shared();
        return replica.raft.members().voters().stream()
                .anyMatch(voter -> shared.health().yieldsTo(voter, shared.liveness()));
    }

    @Override
    public boolean mayCampaign() {
        return replica.candidacy.mayCampaign();
    }

    @Override
    public boolean isLost(int member) {
        return services.shared().vouching().isLost(member);
    }

    @Override
    public @Nullable Alibi alibi() {
        return replica.probation.alibi();
    }

    @Override
    public long steadyNanos() {
        return services.node().environment().steadyNanos();
    }

    @Override
    public boolean hasRoomFor(int member) {
        return services.messenger().hasRoomFor(member);
    }

    @Override
    public boolean mayCatchUp(int member, boolean hasBegun) {
        return services.shared().catchUp().allows(replica, member, hasBegun);
    }

    @Override
    public void chargeCatchUp(long bytes) {
        services.shared().catchUp().charge(bytes);
    }

    @Override
    public void send(int to, RaftMessage message) {
        if (!replica.isGone()) {
            services.messenger().send(to, new PeerMessage.ForRaft(replica.id, message));
        }
    }

    @Override
    public void sendWhenDurable(int to, RaftMessage message) {
        replica.loop.scheduler().whenDurable(() -> send(to, message));
    }

    @Override
    public void whenDurable(Runnable task) {
        replica.whenDurable(task);
    }

    @Override
    public void wake() {
        replica.wake();
    }

    @Override
    public void startCopy(int member) {
        replica.news.note();
        events.startCopy(replica, member);
    }

    @Override
    public void onCommit() {
        replica.onCommit();
    }
}
