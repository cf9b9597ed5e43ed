package io.stillframe.range.compare;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.raft.Leadership;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.Trust;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Carries out an operator's choice of one of this node's replicas. It takes effect only once that replica leads its range, so
 * elections put all choices in one order. A leader whose own replica is trusted does not make way.
 */
final class Choices {
    /** A leader that has just been found to differ needs a moment to make way for a sound one, which then objects. */
    private static final Duration TIME_TO_OBJECT = Duration.ofSeconds(2);

    /** Less than the call's timeout, so that the operator hears the reason. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private final class Choice {
        final RangeState state;
        final boolean differed;
        final long sinceNanos = node.loop().nanoTime();
        final CompletableFuture<Void> done = new CompletableFuture<>();

        /** The last term in which its replica has led as the chosen one. */
        long term;

        Choice(Replica replica) {
            this.state = replica.state();
            this.differed = replica.trust() == Trust.DIFFERS;
        }
    }

    private final LocalNode node;
    private final Messenger messenger;
    private final Consumer<Replica> takeEffect;
    private final Map<Replica, Choice> pending = new LinkedHashMap<>();

    Choices(LocalNode node, Messenger messenger, Consumer<Replica> takeEffect) {
        this.node = node;
        this.messenger = messenger;
        this.takeEffect = takeEffect;
    }

    CompletableFuture<Void> add(Replica replica) {
        if (replica.trust() == Trust.TRUSTED || replica.trust() == Trust.OVERTAKEN) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "node %d knows of no dispute about range %d; see `stillframe status`"
                            .formatted(node.id(), replica.id));
        }
        return pending.computeIfAbsent(replica, Choice::new).done;
    }

    void onMessage(int from, Replica replica, PeerMessage.OfHash message) {
        if (message instanceof PeerMessage.Chosen chosen) {
            onRival(from, replica, chosen);
        } else if (message instanceof PeerMessage.Objection
                && replica.raft.leader() == from
                && replica.trust() != Trust.TRUSTED) {
            refuse(
                    replica,
                    ErrorCode.ERR,
                    "node %d leads range %d, and its replica is trusted".formatted(from, replica.id));
        }
    }

    void tick() {
        List.copyOf(pending.keySet()).forEach(this::advance);
    }

    private void onRival(int from, Replica replica, PeerMessage.Chosen chosen) {
        Leadership leadership = replica.raft.leadership();
        if (leadership == null) {
            return;
        }
        advance(replica);
        Choice own = pending.get(replica);
        if (replica.trust() == Trust.TRUSTED || (own != null && own.term == leadership.term())) {
            messenger.send(from, new PeerMessage.Objection(replica.id));
        } else if (chosen.wantsLead()) {
            leadership.handOverEvenIfBehind(from);
        }
    }

    private void advance(Replica replica) {
        Choice choice = pending.get(replica);
        if (choice == null) {
            return;
        }
        long waitedNanos = node.loop().nanoTime() - choice.sinceNanos;
        boolean due = !choice.differed || waitedNanos >= TIME_TO_OBJECT.toNanos();
        Leadership leadership = replica.raft.leadership();
        if (replica.isGone() || replica.state() != choice.state || hasLost(replica, choice)) {
            refuse(replica, ErrorCode.ERR, "a majority or another choice has just decided against it");
        } else if (replica.trust() == Trust.TRUSTED) {
            pending.remove(replica);
            choice.done.complete(null);
        } else if (due && leadership != null && !leadership.isHandingOver()) {
            if (choice.term != leadership.term()) {
                choice.term = leadership.term();
                takeEffect.accept(replica);
            }
        } else if (waitedNanos > PATIENCE.toNanos()) {
            refuse(
                    replica,
                    ErrorCode.UNAVAILABLE,
                    "it could not come to lead range %d, for which it needs a majority of the range's nodes and its whole log"
                            .formatted(replica.id));
        } else if (leadership == null && replica.raft.leader() != RangeDescriptor.NO_NODE) {
            messenger.send(replica.raft.leader(), new PeerMessage.Chosen(replica.id, due));
        }
    }

    private static boolean hasLost(Replica replica, Choice choice) {
        return replica.trust().isUnfit() && (!choice.differed || choice.term != 0);
    }

    private void refuse(Replica replica, ErrorCode code, String reason) {
        Choice choice = pending.remove(replica);
        if (choice != null) {
            choice.done.completeExceptionally(new StillframeException(
                    code,
                    "node %d's replica was not chosen: %s; see `stillframe status`".formatted(node.id(), reason)));
        }
    }
}
