package io.stillframe.range.serve;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import io.stillframe.range.hold.Access;
import io.stillframe.range.hold.HeldKeys;
import io.stillframe.range.hold.KeyUse;
import io.stillframe.range.replica.Footprint;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.runtime.Loop;
import io.stillframe.trace.Stage;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait at their leader for keys that transactions hold. Each stands in line only for the keys that it has
 * found taken, so it blocks no others. Later writes of those keys queue behind it, so no stream of them can starve it. All
 * lines are in one order, so they form no cycle. No right answer rests on this, and each range loop has its own.
 *
 * <p>That is the order of arrival, except that decisions go first. A decision holds keys elsewhere while it waits, and
 * leaves these free for the next in line. At the back, each line's wait would multiply that of the lines before it.
 */
final class Turns {
    private static final long HEAD_START = 1L << 62;

    private final Loop loop;
    private final ReplicaTable replicas;
    private final BiConsumer<Proposal, Consumer<WriteOutcome>> propose;
    private final Map<Key, NavigableSet<Long>> lines = new HashMap<>();
    private final Map<Integer, Integer> linesByHash = new HashMap<>();
    private long lastTicket;

    Turns(Loop loop, ReplicaTable replicas, BiConsumer<Proposal, Consumer<WriteOutcome>> propose) {
        this.loop = loop;
        this.replicas = replicas;
        this.propose = propose;
    }

    /** Whether some write may be waiting for one of these keys. */
    boolean haveLineFor(Footprint keys) {
        return !lines.isEmpty() && keys.anyHash(linesByHash::containsKey);
    }

    boolean haveLineIn(Span span) {
        return lines.keySet().stream().anyMatch(span::contains);
    }

    /** Proposes the write again whenever its keys look free. Once its patience ends, its outcome is {@link WriteOutcome.Held}. */
    void await(Proposal proposal, Consumer<WriteOutcome> reply) {
        loop.dispatch(() -> new Turn(proposal, reply).queue());
    }

    private final class Turn implements Waiter {
        private final long ticket;
        private final Proposal proposal;
        private final Consumer<WriteOutcome> reply;
        private final Map<Key, KeyUse> uses;
        private final Set<Key> inLineFor = new LinkedHashSet<>();
        private final long deadlineNanos;

        /** The entries that were in flight when it last queued may hold its keys too. */
        private long mark;

        /** Once it has failed to share its keys, it waits until nothing holds them. */
        private boolean alone;

        private @Nullable Key blocker;

        Turn(Proposal proposal, Consumer<WriteOutcome> reply) {
            // One with watches keeps its place while they are looked up, so a stream of those could starve the line.
            boolean goesFirst = proposal.command() instanceof LogCommand.Decide && !Watches.areIn(proposal.write());
            this.ticket = ++lastTicket - (goesFirst ? HEAD_START : 0);
            this.proposal = proposal;
            this.reply = reply;
            this.uses = KeyUse.allOf(proposal.write());
            this.deadlineNanos = loop.nanoTime() + proposal.patience().toNanos();
        }

        void queue() {
            Replica replica = replicas.floor(proposal.command().routingKey());
            long leftNanos = deadlineNanos - loop.nanoTime();
            if (replica == null || !replica.loop.strand().equals(loop) || leftNanos <= 0) {
                abandon();
                return;
            }
            proposal.trace().begin(Stage.KEY);
            mark = alone ? replica.marks.newest() : 0;
            replica.await(this, Duration.ofNanos(leftNanos));
        }

        @Override
        public boolean advance(Replica replica) {
            ReplicaView view = replica.view();
            if (!view.serves(proposal.command().routingKey())) {
                abandon();
                return true;
            }
            if (mustWait(view.held()) || !replica.hasApplied(mark)) {
                return false;
            }
            // Those behind it could not succeed before it has ended, or would pass it while its watches are looked up.
            boolean keepsItsPlace = Watches.areIn(proposal.write())
                    || (proposal.command() instanceof LogCommand.Prepare && uses.containsValue(KeyUse.WRITE));
            if (!keepsItsPlace) {
                leaveLines();
            }
            propose.accept(proposal.inItsTurn(), outcome -> onLoop(() -> onOutcome(outcome)));
            return true;
        }

        /** A look-up ends on any thread, and a write may have followed its key to another loop. */
        private void onLoop(Runnable step) {
            if (Watches.areIn(proposal.write())) {
                loop.execute(step);
            } else {
                loop.dispatch(step);
            }
        }

        @Override
        public boolean isConfined() {
            return true;
        }

        private boolean mustWait(HeldKeys held) {
            if (blocker != null && isTaken(blocker, held)) {
                return true;
            }
            blocker = null;
            for (Key key : uses.keySet()) {
                if (isTaken(key, held)) {
                    blocker = key;
                    proposal.trace().awaitKey(key);
                    joinLine(key);
                }
            }
            return blocker != null;
        }

        private boolean isTaken(Key key, HeldKeys held) {
            NavigableSet<Long> line = lines.get(key);
            Access holders = held.accessTo(key);
            Access access = requireNonNull(uses.get(key)).access();
            return (line != null && line.first() < ticket)
                    || (holders != null && (alone || !holders.sharesWith(access)))
                    || (access != Access.READ && held.isScanned(key, ownTry()));
        }

        private @Nullable TryId ownTry() {
            return switch (proposal.command()) {
                case LogCommand.Prepare prepare -> prepare.id();
                case LogCommand.Decide decide -> decide.id();
                default -> null;
            };
        }

        private void onOutcome(WriteOutcome outcome) {
            if (outcome instanceof WriteOutcome.Held) {
                alone = true;
                queue();
            } else {
                leaveLines();
                reply.accept(outcome);
            }
        }

        @Override
        public void abandon() {
            leaveLines();
            reply.accept(new WriteOutcome.Held());
        }

        private void joinLine(Key key) {
            NavigableSet<Long> line = lines.computeIfAbsent(key, _ -> new TreeSet<>());
            if (line.isEmpty()) {
                linesByHash.merge(key.hashCode(), 1, Integer::sum);
            }
            line.add(ticket);
            inLineFor.add(key);
        }

        private void leaveLines() {
            for (Key key : inLineFor) {
                NavigableSet<Long> line = requireNonNull(lines.get(key));
                line.remove(ticket);
                if (line.isEmpty()) {
                    lines.remove(key);
                    linesByHash.computeIfPresent(key.hashCode(), (_, count) -> count == 1 ? null : count - 1);
                }
            }
            inLineFor.clear();
        }
    }
}
