package io.stillframe.sim.raft;

import io.stillframe.raft.Promises;
import java.util.Arrays;

/** The plainest heartbeats that keep the {@link Promises} contract. */
final class Heartbeats implements Promises {
    static final long PROMISE_NANOS = 600_000_000;
    private static final long TRUSTED_NANOS = 590_000_000;

    private final Member member;
    private final Datagrams network;
    private final int boot;
    private final long startNanos;
    private final Promise[] given;
    private final Promise[] held;
    private final long[] heldAskedNanos;
    private final int[] peerBoots;
    private long lastEpoch;
    private long lastDigest;

    private record Promise(long epoch, long untilNanos) {}

    Heartbeats(Member member, Datagrams network, int boot) {
        this.member = member;
        this.network = network;
        this.boot = boot;
        startNanos = member.nanoTime();
        lastEpoch = (long) boot << 32;
        given = new Promise[network.serverCount() + 1];
        Arrays.fill(given, new Promise(NO_EPOCH, startNanos));
        held = given.clone();
        heldAskedNanos = new long[given.length];
        peerBoots = new int[given.length];
    }

    @Override
    public long givenTo(int node) {
        return epochOf(given[node]);
    }

    @Override
    public long heldFrom(int node) {
        return epochOf(held[node]);
    }

    @Override
    public long heldAfter(int node, long steadyNanos) {
        return heldAskedNanos[node] - steadyNanos > 0 ? held[node].epoch() : NO_EPOCH;
    }

    void revoke(int node) {
        given[node] = new Promise(NO_EPOCH, member.nanoTime());
        wakeOnChange();
    }

    @Override
    public boolean mayVote() {
        return member.nanoTime() - startNanos > PROMISE_NANOS;
    }

    void beat() {
        long sentNanos = member.nanoTime();
        long askedNanos = member.steadyNanos();
        for (int peer = 1; peer < given.length; peer++) {
            if (peer != member.self()) {
                network.send(member.self(), peer, receiver -> receiver.heartbeats.onBeat(this, sentNanos, askedNanos));
            }
        }
        wakeOnChange();
    }

    private void onBeat(Heartbeats sender, long sentNanos, long askedNanos) {
        int from = sender.member.self();
        if (sender.boot > peerBoots[from]) {
            peerBoots[from] = sender.boot;
            member.raft.doubtLeader();
        }
        long epoch = givenTo(from) == NO_EPOCH ? ++lastEpoch : givenTo(from);
        given[from] = new Promise(epoch, member.nanoTime() + PROMISE_NANOS);
        Promise promise = new Promise(epoch, sentNanos + TRUSTED_NANOS);
        network.send(member.self(), from, receiver -> {
            if (receiver.heartbeats == sender && promise.untilNanos() - sender.held[member.self()].untilNanos() > 0) {
                sender.held[member.self()] = promise;
                sender.heldAskedNanos[member.self()] = askedNanos;
            }
        });
    }

    private void wakeOnChange() {
        long digest = 0;
        for (int peer = 1; peer < given.length; peer++) {
            digest = 31 * (31 * digest + givenTo(peer)) + heldFrom(peer);
        }
        if (digest != lastDigest) {
            lastDigest = digest;
            member.wake();
        }
    }

    private long epochOf(Promise promise) {
        return promise.untilNanos() - member.nanoTime() > 0 ? promise.epoch() : NO_EPOCH;
    }
}
