package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.hold.Access;
import io.stillframe.range.hold.CommitStamps;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.hold.Hold;
import io.stillframe.range.hold.Holds;
import io.stillframe.range.hold.KeyUse;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of applying an entry that makes, meets or ends {@link Holds}. The range must serve the entry's keys. */
final class TransactionApplier {
    /** Its first vote was lost, so the coordinator drops the try. */
    private static final WriteOutcome PREPARED_TWICE =
            new WriteOutcome.Answer(new Response.Failure(ErrorCode.KEYS_HELD, "the part has been prepared already"));

    /** Evaluates the entry's write on the stored versions. */
    interface Evaluation {
        Outcome of(Write write, Consumer<Version> put);
    }

    private final RangeState state;
    private final JournalPage journal;
    private final Evaluation evaluation;
    private final Function<Write, Trial> tryOut;
    private final Consumer<Version> put;

    TransactionApplier(
            RangeState state,
            JournalPage journal,
            Evaluation evaluation,
            Function<Write, Trial> tryOut,
            Consumer<Version> put) {
        this.tryOut = tryOut;
        this.state = state;
        this.journal = journal;
        this.evaluation = evaluation;
        this.put = put;
    }

    WriteOutcome prepare(LogCommand.Prepare prepare, RunningHash effects, ReplyRoom replies) {
        Holds holds = state.openHolds();
        Map<Key, KeyUse> uses = KeyUse.allOf(prepare.write());
        if (holds.isAnyHeldBy(prepare.id(), uses.keySet(), !prepare.passesOwnSpans())) {
            return PREPARED_TWICE;
        }
        if (!holds.admit(prepare.id(), uses)) {
            return new WriteOutcome.Held();
        }
        Map<Key, Version> changes = HashMap.newHashMap(uses.size());
        Trial trial = tryOut.apply(prepare.write());
        trial.versions().forEach(version -> changes.put(version.key(), version));
        Outcome vote = trial.outcome();
        effects.addOutcome(vote);
        // A failed step holds its keys too: it is the answer only if every other part's conditions hold at that moment.
        if (!(vote instanceof Outcome.ConditionFailed)) {
            uses.forEach((key, use) -> hold(prepare, key, use, changes.get(key), trial, effects));
        }
        WriteOutcome reply = replies.admit(vote);
        return trial.validBefore() != Long.MAX_VALUE
                        && reply instanceof WriteOutcome.Answer(Response.Written yes)
                        && yes.applied()
                ? new WriteOutcome.Answer(new Response.LimitedVote(yes, trial.validBefore()))
                : reply;
    }

    private void hold(
            LogCommand.Prepare prepare,
            Key key,
            KeyUse wanted,
            @Nullable Version change,
            Trial trial,
            RunningHash effects) {
        Holds holds = state.openHolds();
        KeyUse use = change != null || holds.isHeld(key) ? wanted : KeyUse.READ;
        byte[] value = change == null ? null : change.value();
        Lifetime lifetime = change == null ? Lifetime.UNLIMITED : trial.lifetimeOf(change);
        long base = 0;
        if (!lifetime.isUnlimited()) {
            // Adders could not share it, since some might commit before its deadline and some after.
            use = KeyUse.WRITE;
        } else if (use.access() == Access.ADD && value != null) {
            base = Long.parseLong(new String(value, US_ASCII)) - use.delta();
            value = null;
        }
        add(
                new Hold(prepare.id(), prepare.anchor(), key, use, value, lifetime, state.applied.timestamp()),
                base,
                effects);
    }

    private void add(Hold hold, long base, RunningHash effects) {
        state.openHolds().add(hold, base);
        journal.addHold(state, hold, base);
        effects.addHeld(hold, base);
    }

    /** Returns false if some transaction may be about to write there. */
    boolean holdSpan(LogCommand.HoldSpan command, Span part, RunningHash effects) {
        if (state.openHolds().mayWriteIn(part)) {
            return false;
        }
        add(new Hold(command.id(), command.anchor(), part, state.applied.timestamp()), 0, effects);
        return true;
    }

    /** Null if the write must wait for holds to end. */
    @Nullable
    Outcome decide(LogCommand.Decide decide) {
        if (decide.falseAt() != 0) {
            return new Outcome.ConditionFailed(Math.min(decide.falseAt(), state.applied.timestamp()));
        }
        Write write = decide.write();
        Response.Failure failure = decide.failure();
        if (failure != null) {
            if (!state.openHolds().admit(decide.id(), KeyUse.allOf(write))) {
                return null;
            }
            Outcome own = evaluation.of(write, _ -> {});
            return own instanceof Outcome.Written ? new Outcome.Failed(failure.code(), failure.message()) : own;
        }
        Outcome outcome = write(decide.id(), write);
        if (outcome instanceof Outcome.Written || outcome instanceof Outcome.ResultsDropped) {
            Decision decision =
                    new Decision(decide.id(), decide.routingKey(), state.applied.timestamp(), decide.parts());
            state.openHolds().keep(decision);
            journal.addDecision(state, decision);
        }
        return outcome;
    }

    /**
     * Commits a write at its entry's timestamp. An increment queues if a hold on its key may yet commit before it, and
     * its sum is then unknown.
     *
     * @param id of its try, if it has a coordinator
     * @return null if it must wait for holds to end
     */
    @Nullable
    Outcome write(@Nullable TryId id, Write write) {
        Holds holds = state.holds;
        if (holds == null || !write.anyKey(key -> holds.isHeld(key) || holds.isScanned(key, id))) {
            return evaluation.of(write, put);
        }
        long timestamp = state.applied.timestamp();
        TryId writer = id == null ? CommitStamps.idOfPlain(timestamp) : id;
        if (write.conditions().size() + write.steps().size() > Limits.TRANSACTION_KEYS_MAX) {
            return null;
        }
        Map<Key, KeyUse> uses = KeyUse.allOf(write);
        if (!holds.admit(writer, uses)) {
            return null;
        }
        int holdsBefore = holds.all().size();
        Outcome outcome = evaluation.of(write, version -> {
            Key key = version.key();
            if (holds.isHeld(key)) {
                Hold hold = Hold.joining(writer, key, requireNonNull(uses.get(key)), timestamp);
                holds.add(hold, 0);
                journal.addHold(state, hold, 0);
            } else {
                put.accept(version);
            }
        });
        return holds.all().size() == holdsBefore ? outcome : new Outcome.ResultsDropped(timestamp);
    }

    /** For the entries that need nothing but the holds, so that recovery can repeat them. */
    static void settle(Holds holds, LogCommand command, Consumer<Version> put) {
        switch (command) {
            case LogCommand.Resolve resolve -> holds.resolve(resolve.id(), resolve.commit(), put);
            case LogCommand.Raise raise -> holds.raise(raise.id(), raise.floor(), put);
            case LogCommand.Forget forget -> forget.ids().forEach(holds::forget);
            default -> throw malformed("the entry settles no transaction");
        }
    }
}
