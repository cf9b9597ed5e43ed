package io.stillframe.range.serve;

import io.stillframe.protocol.Write;
import io.stillframe.range.hold.CommitStamps;
import io.stillframe.range.replica.Footprint;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.LogCommand;
import io.stillframe.trace.Trace;
import java.time.Duration;
import java.util.function.LongUnaryOperator;

/**
 * A command on its way to its range's log, and the rules for getting there.
 *
 * @param notBefore a timestamp that the clock must reach first, or 0
 * @param patience for how long it waits for keys that transactions hold
 * @param round of {@link Confirmations} in which its client's write arrived. It is stamped only once that has told the time
 * @param hasTurn whether it has waited already, so that it goes before those who still do
 */
public record Proposal(
        LogCommand.Routed command,
        long notBefore,
        Duration patience,
        Stamper stamper,
        long round,
        Trace trace,
        boolean hasTurn) {
    /** For one that holds nothing for which others could be waiting. */
    public static final Duration PATIENT = Duration.ofSeconds(2);

    /** Picks an entry's stamp, given the least that it may have. Only the range loop calls it. */
    public interface Stamper extends LongUnaryOperator {
        Stamper PLAIN = CommitStamps::plain;

        /** If not, the proposal is redirected. */
        default boolean accepts(Replica proposer) {
            return true;
        }
    }

    public Proposal(LogCommand.Routed command, long notBefore) {
        this(command, notBefore, PATIENT, Stamper.PLAIN);
    }

    /** For a step whose stamp is no write's timestamp, so that a low one does no harm. */
    public Proposal(LogCommand.Routed command, long notBefore, Duration patience, Stamper stamper) {
        this(command, notBefore, patience, stamper, Confirmations.NO_ROUND, Trace.NONE);
    }

    public Proposal(
            LogCommand.Routed command, long notBefore, Duration patience, Stamper stamper, long round, Trace trace) {
        this(command, notBefore, patience, stamper, round, trace, false);
    }

    public Proposal tracedBy(Trace ofRequest) {
        return new Proposal(command, notBefore, patience, stamper, round, ofRequest, hasTurn);
    }

    /** The command must have one. */
    Write write() {
        return ((LogCommand.OfWrite) command).write();
    }

    /** With its watches resolved. If it meets a hold they must be looked up again, so it does not wait. */
    Proposal resolved(Write write) {
        return new Proposal(
                ((LogCommand.OfWrite) command).with(write), notBefore, Duration.ZERO, stamper, round, trace, hasTurn);
    }

    Proposal inItsTurn() {
        return new Proposal(command, notBefore, Duration.ZERO, stamper, round, trace, true);
    }

    /** A prepare's has the keys that it only reads too, so that it queues behind a write that waits for them. */
    Footprint footprint() {
        return switch (command) {
            case LogCommand.Prepare prepare -> Footprint.ofAllKeys(prepare.write());
            case LogCommand.OfWrite writing -> Footprint.of(writing.write());
            case LogCommand.OfTransaction _ -> Footprint.NONE;
            default -> Footprint.ANY_KEY;
        };
    }
}
