package io.stillframe.meta.agent;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.Roster;
import io.stillframe.meta.calls.Handlers;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.leader.Leader;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.RunOnce;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Finds the metadata leader, and gets calls to it through leader changes and broken connections. */
final class LeaderLink {
    private static final long LEADERLESS_NANOS_MAX = Duration.ofSeconds(15).toNanos();

    /** Long, or a leader that is merely busy would never be found again. Other nodes are asked meanwhile. */
    private static final Duration FIND_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(10);
    private static final int WAITING_MAX = 10_000;

    private final Cluster cluster;
    private final RpcCaller caller;
    private final Roster roster;
    private final Supplier<@Nullable Leader> localLeader;
    private final RandomGenerator random;
    private final SequencedSet<Waiting<?>> waiting = new LinkedHashSet<>();
    private final SortedSet<Integer> suggested = new TreeSet<>();
    private final Set<Integer> asking = new HashSet<>();
    private int leader = RangeDescriptor.NO_NODE;
    private long term;
    private boolean inDoubt = true;
    private long doubtSinceNanos;
    private long nextSearchNanos;

    /** A call that has no answer yet. */
    private final class Waiting<R> {
        final Call<R> call;
        final CompletableFuture<R> answer = new CompletableFuture<>();
        final long sinceNanos = cluster.loop().nanoTime();

        /** The term in which it is on its way, or 0. */
        long sentInTerm;

        /** How many of its copies a leader may have acted on. */
        int copiesOut;

        Waiting(Call<R> call) {
            this.call = call;
        }

        boolean mayHaveChanged() {
            return copiesOut > 0 && (call instanceof Directive || call instanceof RunOnce);
        }
    }

    LeaderLink(
            Cluster cluster,
            RpcCaller caller,
            Roster roster,
            Supplier<@Nullable Leader> localLeader,
            RandomGenerator random) {
        this.cluster = cluster;
        this.caller = caller;
        this.roster = roster;
        this.localLeader = localLeader;
        this.random = random;
        doubtSinceNanos = cluster.loop().nanoTime();
        nextSearchNanos = doubtSinceNanos;
    }

    boolean leadsTo(int node) {
        return !inDoubt && leader == node;
    }

    /** {@code NO_NODE} while it is in doubt. */
    int leader() {
        return inDoubt ? RangeDescriptor.NO_NODE : leader;
    }

    boolean hasLeader() {
        return !inDoubt;
    }

    <R> CompletableFuture<R> call(Call<R> call) {
        if (waiting.size() >= WAITING_MAX) {
            return Futures.failed(ErrorCode.OVERLOADED, "too many calls are waiting for the metadata leader");
        }
        Waiting<R> entry = new Waiting<>(call);
        waiting.add(entry);
        entry.answer.whenComplete((_, _) -> waiting.remove(entry));
        if (inDoubt) {
            // The leader may only have been slow, and a large cluster's next search can be seconds away.
            nextSearchNanos = cluster.loop().nanoTime();
        } else {
            send(entry);
        }
        return entry.answer;
    }

    /** Gives up after the timeout with UNKNOWN, and does not send the call after that. */
    <R> CompletableFuture<R> call(Call<R> call, Duration timeout) {
        CompletableFuture<R> answer = call(call);
        return Futures.withTimeout(cluster.loop(), answer, timeout, "a call to the metadata leader")
                .whenComplete((_, _) -> answer.cancel(false));
    }

    /** A node has shown that it leads. */
    void found(int node, long itsTerm) {
        if (itsTerm < term) {
            return;
        }
        leader = node;
        term = itsTerm;
        inDoubt = false;
        for (Waiting<?> entry : List.copyOf(waiting)) {
            if (entry.sentInTerm != term && !entry.answer.isDone()) {
                send(entry);
            }
        }
    }

    /** The leader did not answer in time. Calls already on their way to it are left alone unless another is found. */
    void doubt() {
        if (!inDoubt) {
            inDoubt = true;
            doubtSinceNanos = cluster.loop().nanoTime();
        }
    }

    /** Called often. In a larger cluster each node searches less often, so that the voters are not swamped. */
    void tick() {
        long nowNanos = cluster.loop().nanoTime();
        if (!inDoubt || nowNanos - nextSearchNanos < 0) {
            return;
        }
        List<Integer> nodes = roster.nodes();
        nextSearchNanos = nowNanos + Duration.ofMillis(50L + 2L * nodes.size()).toNanos();
        roster.metaVoters().forEach(voter -> suggested.add(voter.id()));
        if (!nodes.isEmpty()) {
            suggested.add(nodes.get(random.nextInt(nodes.size())));
        }
        List<Integer> candidates = List.copyOf(suggested);
        suggested.clear();
        candidates.stream().filter(asking::add).forEach(this::ask);
        for (Waiting<?> entry : List.copyOf(waiting)) {
            if (Math.min(nowNanos - entry.sinceNanos, nowNanos - doubtSinceNanos) > LEADERLESS_NANOS_MAX) {
                entry.answer.completeExceptionally(new StillframeException(
                        entry.mayHaveChanged() ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE,
                        "the metadata group has no leader; ranges that have a majority still serve. Start a majority of"
                                + " its nodes, or all of them if one has rebooted (its log says what it waits for): "
                                + String.join(", ", roster.seeds())
                                + ". If most of them are gone for good, run `stillframe range repair --lost ID,... --destroyed`; their ids are "
                                + roster.metaVoters().stream().map(Member::id).toList()));
            }
        }
    }

    private void ask(int node) {
        cluster.call(node, new Internal.FindLeader(), FIND_TIMEOUT).whenComplete((hint, failure) -> {
            asking.remove(node);
            if (failure == null && hint.term() > 0) {
                found(node, hint.term());
            } else if (failure == null) {
                hint.metaVoters().stream()
                        .filter(voter -> voter.id() != cluster.nodeId())
                        .forEach(roster::hint);
                hint.metaVoters().forEach(voter -> suggested.add(voter.id()));
                noteReached(hint.leader(), node);
            }
        });
    }

    /** Only this node's own link to the leader may be cut. */
    private void noteReached(int itsLeader, int witness) {
        if (itsLeader != RangeDescriptor.NO_NODE && itsLeader != cluster.nodeId() && itsLeader != witness) {
            String address = roster.addressOf(itsLeader);
            String witnessAddress = roster.addressOf(witness);
            if (address != null && witnessAddress != null) {
                caller.noteReached(itsLeader, address, witnessAddress);
            }
        }
    }

    private <R> void send(Waiting<R> entry) {
        if (entry.copiesOut > 0 && entry.call instanceof Directive<R> bare && !bare.toleratesCopies()) {
            entry.answer.completeExceptionally(
                    new StillframeException(ErrorCode.UNKNOWN, "the metadata leader was lost before it answered"));
            return;
        }
        entry.copiesOut++;
        long sentInTerm = term;
        entry.sentInTerm = sentInTerm;
        deliver(entry).whenComplete((reply, failure) -> {
            if (failure != null
                    && Futures.codeOf(failure) != ErrorCode.NOT_HERE
                    && entry.copiesOut > 1
                    && entry.mayHaveChanged()) {
                entry.answer.completeExceptionally(
                        new StillframeException(ErrorCode.UNKNOWN, Futures.messageOf(failure)));
            } else if (failure == null || Futures.codeOf(failure) != ErrorCode.NOT_HERE) {
                Futures.into(entry.answer).accept(reply, failure);
            } else if (entry.sentInTerm == sentInTerm) {
                entry.sentInTerm = 0;
                doubt();
            }
        });
    }

    /** Fails with NOT_HERE if the leader was not reached, or did not stay leader. */
    private <R> CompletableFuture<R> deliver(Waiting<R> entry) {
        Call<R> call = entry.call;
        Leader local = localLeader.get();
        if (leader == cluster.nodeId() && local != null) {
            return Futures.on(cluster.loop(), local.answer(call));
        }
        return cluster.call(leader, Handlers.wrap(call), ANSWER_TIMEOUT)
                .whenComplete((_, failure) -> {
                    // A leader's own refusal comes as an answer.
                    if (failure != null && Futures.codeOf(failure) != ErrorCode.UNKNOWN) {
                        entry.copiesOut--;
                    }
                })
                .exceptionallyCompose(failure -> Futures.isTransient(failure)
                        ? Futures.failed(ErrorCode.NOT_HERE, Futures.messageOf(failure))
                        : CompletableFuture.failedFuture(failure))
                .thenApply(answer -> Handlers.replyTo(call, answer));
    }
}
