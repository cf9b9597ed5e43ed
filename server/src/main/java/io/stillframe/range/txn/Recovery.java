package io.stillframe.range.txn;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.TryId;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.hold.HeldKeys;
import io.stillframe.range.hold.Hold;
import io.stillframe.range.hold.Holds;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.serve.Proposal;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.RangeState;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that no hold or decision stays for ever, whatever becomes of its coordinator. A leader asks about the holds
 * that have lasted too long, and passes on the decisions that nobody else does. It runs on the range loop, and has a timer only
 * while some replica has either.
 */
final class Recovery {
    private static final Duration TICK = Duration.ofMillis(20);
    private static final Knob OVERDUE = Knob.time("wait for an outcome", Duration.ofMillis(500), Duration.ofMillis(5));
    private static final Knob OVERDUE_IF_AWAITED =
            Knob.time("wait for an awaited outcome", Duration.ofMillis(40), Duration.ofMillis(1));
    private static final int NEW_PER_RANGE_MAX = 256;

    /** Each range may always ask about one try, so that those which wait for a dead decider do not stop the others. */
    private static final int INQUIRIES_MAX = 16_384;

    private record Question(long rangeId, TryId id) {}

    private record Overdue(Collection<Hold> holds, List<Decision> decisions) {}

    private final LocalNode node;
    private final StoreWriter writer;
    private final Coordinator coordinator;
    private final HoldRoom room;

    /** The replicas that have holds or decisions. */
    private final Set<Replica> charged = new LinkedHashSet<>();

    private final Set<Replica> searching = new HashSet<>();

    /** The store's writer reads it too. */
    private final Set<Question> asking = ConcurrentHashMap.newKeySet();

    private boolean ticking;

    Recovery(LocalNode node, StoreWriter writer, Coordinator coordinator, HoldRoom room) {
        this.node = node;
        this.writer = writer;
        this.coordinator = coordinator;
        this.room = room;
    }

    void onChanged(Replica replica) {
        HeldKeys held = replica.isGone() ? HeldKeys.NONE : replica.heldKeys();
        if (held.heapBytes() > 0) {
            charged.add(replica);
        } else if (!charged.remove(replica)) {
            return;
        }
        room.onApplied(replica, held);
        if (!ticking && !charged.isEmpty()) {
            ticking = true;
            node.loop().schedule(TICK, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        long now = coordinator.clock.now();
        for (Replica replica : List.copyOf(charged)) {
            onChanged(replica);
            long decidedBefore = now - node.valueOf(OVERDUE);
            long heldBefore = replica.hasWaiters()
                    ? Math.max(decidedBefore, now - node.valueOf(OVERDUE_IF_AWAITED))
                    : decidedBefore;
            if (replica.heldKeys().oldest() < heldBefore && replica.view().holdsLease() && searching.add(replica)) {
                RangeState state = replica.state();
                writer.call(
                        _ -> findOverdue(replica.id, state.peekAtHolds(), heldBefore, decidedBefore),
                        found -> pursue(replica, found));
            }
        }
    }

    /** Runs on the store's writer. It gives one hold of each try. */
    private Overdue findOverdue(long rangeId, Holds holds, long heldBefore, long decidedBefore) {
        Map<TryId, Hold> byTry = new LinkedHashMap<>();
        for (Hold hold : holds.all()) {
            if (hold.preparedAt >= heldBefore || byTry.size() == NEW_PER_RANGE_MAX) {
                break;
            }
            if (!hold.isCommitted() && hold.floor() < heldBefore && !asking.contains(new Question(rangeId, hold.id))) {
                byTry.putIfAbsent(hold.id, hold);
            }
        }
        return new Overdue(
                byTry.values(),
                holds.decisions().stream()
                        .takeWhile(decision -> decision.commit() < decidedBefore)
                        .filter(decision -> !coordinator.isLive(decision.id()))
                        .limit(NEW_PER_RANGE_MAX)
                        .toList());
    }

    private void pursue(Replica replica, Overdue overdue) {
        searching.remove(replica);
        overdue.decisions().forEach(decision -> coordinator.loop.execute(() -> coordinator.adopt(decision)));
        for (Hold hold : overdue.holds()) {
            Question question = new Question(replica.id, hold.id);
            asking.add(question);
            coordinator.loop.execute(() -> coordinator.send(
                    new Request.Inquire(hold.id, hold.anchor),
                    answer -> log(hold, Verdict.in(answer), () -> asking.remove(question))));
            if (asking.size() >= INQUIRIES_MAX) {
                return;
            }
        }
    }

    /** Either entry is stamped above its timestamp, so every later write of the key lies above the hold's floor. */
    private void log(Hold hold, @Nullable Verdict verdict, Runnable then) {
        switch (verdict) {
            case Verdict.Decided(long commit) ->
                coordinator.requests.propose(
                        new Proposal(new LogCommand.Resolve(hold.key, hold.id, commit), commit + 1), _ -> then.run());
            case Verdict.Undecided(long floor, var _) ->
                coordinator.requests.propose(
                        new Proposal(new LogCommand.Raise(hold.key, hold.id, floor), floor + 1), _ -> then.run());
            case null -> then.run();
        }
    }
}
