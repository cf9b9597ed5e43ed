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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait at their leader for keys that transactions hold. Each stands in {@link WaitingLines} only for the keys
 * that it has found taken, so it blocks no others. No right answer rests on this, and each range loop has its own.
 *
 * <p>Tickets are in the order of arrival, except that decisions go first. A decision holds keys elsewhere while it waits, and
 * leaves these free for the next in line. At the back, each line's wait would multiply that of the lines before it.
 */
final class Turns {
    private static final long HEAD_START = 1L << 62;

    /** The published holds do not show every reason for which the log refuses a debit. */
    private static final int REFUSALS_OF_A_DEBIT_MAX = 4;

    private final Loop loop;
    private final ReplicaTable replicas;
    private final BiConsumer<Proposal, Consumer<WriteOutcome>> propose;
    private final WaitingLines lines = new WaitingLines();
    private long lastTicket;

    Turns(Loop loop, ReplicaTable replicas, BiConsumer<Proposal, Consumer<WriteOutcome>> propose) {
        this.loop = loop;
        this.replicas = replicas;
        this.propose = propose;
    }

    /** Whether some write may be waiting for one of these keys. */
    boolean haveLineFor(Footprint keys) {
        return lines.mayExistFor(keys);
    }

    boolean haveLineIn(Span span) {
        return lines.existIn(span);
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
        private final Map<Key, WaitingLines.Place> places = new LinkedHashMap<>();
        private final long deadlineNanos;

        /** The entries that were in flight when it last queued may hold its keys too. */
        private long mark;

        private int refusals;

        /** Once it has failed to share its keys, it waits until nothing holds them. */
        private boolean alone;

        private @Nullable Key blocker;

        Turn(Proposal proposal, Consumer<WriteOutcome> reply) {
            this.proposal = proposal;
            this.reply = reply;
            this.uses = KeyUse.allOf(proposal.write());
            this.ticket = ++lastTicket - (goesFirst() ? HEAD_START : 0);
            this.deadlineNanos = loop.nanoTime() + proposal.patience().toNanos();
        }

        /** A stream of credits could starve an overdue debit. So could writes that keep their places while their watches are looked up. */
        private boolean goesFirst() {
            return proposal.command() instanceof LogCommand.Decide
                    && !Watches.areIn(proposal.write())
                    && uses.values().stream().anyMatch(use -> use.access() != Access.ADD || use.isGuarded());
        }

        void queue() {
            Replica replica = replicas.floor(proposal.command().routingKey());
            long leftNanos = deadlineNanos - loop.nanoTime();
            if (replica == null || !replica.loop.strand().equals(loop) || leftNanos <= 0) {
                abandon();
                return;
            }
            if (refusals > 0 && !proposal.write().liesIn(replica.shape().span())) {
                // A look-up has found a hold in another range, whose end this one would not show.
                end(new WriteOutcome.NotServed());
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
            if (mustWait(view) || !replica.hasApplied(mark)) {
                return false;
            }
            // Those behind it could not succeed before it has ended, or would pass it while its watches are looked up.
            boolean keepsItsPlace = Watches.areIn(proposal.write())
                    || (proposal.command() instanceof LogCommand.Prepare && uses.containsValue(KeyUse.WRITE));
            if (!keepsItsPlace) {
                stepOut(view.held());
            }
            propose.accept(proposal.inItsTurn(), outcome -> onLoop(() -> onOutcome(outcome)));
            return true;
        }

        private void stepOut(HeldKeys held) {
            leaveLines();
            uses.forEach((key, use) -> {
                HeldKeys.Held holds = held.of(key);
                if (use.isGuarded() && lines.existFor(key) && holds != null && holds.highest() >= use.least()) {
                    placeFor(key).setProposed(true);
                }
            });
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

        private boolean mustWait(ReplicaView view) {
            if (blocker != null && awaitIfTaken(blocker, view)) {
                return true;
            }
            blocker = null;
            for (Key key : uses.keySet()) {
                if (awaitIfTaken(key, view)) {
                    blocker = key;
                    proposal.trace().awaitKey(key);
                }
            }
            return blocker != null;
        }

        private boolean awaitIfTaken(Key key, ReplicaView view) {
            KeyUse use = requireNonNull(uses.get(key));
            HeldKeys.Held holds = view.held().of(key);
            boolean taken = (alone && holds != null)
                    || lines.keepOut(key, use, ticket, holds)
                    || (use.access() != Access.READ && view.held().isScanned(key, ownTry()));
            if (taken) {
                placeFor(key).await(holds, view.appliedAt(), alone);
            }
            return taken;
        }

        private WaitingLines.Place placeFor(Key key) {
            return places.computeIfAbsent(key, _ -> lines.join(key, requireNonNull(uses.get(key)), ticket));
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
                places.values().forEach(place -> place.setProposed(false));
                alone = ++refusals >= REFUSALS_OF_A_DEBIT_MAX
                        || uses.values().stream().noneMatch(KeyUse::isGuarded);
                queue();
            } else {
                end(outcome);
            }
        }

        @Override
        public void abandon() {
            end(new WriteOutcome.Held());
        }

        private void end(WriteOutcome outcome) {
            leaveLines();
            reply.accept(outcome);
        }

        private void leaveLines() {
            places.values().forEach(WaitingLines.Place::leave);
            places.clear();
        }
    }
}
