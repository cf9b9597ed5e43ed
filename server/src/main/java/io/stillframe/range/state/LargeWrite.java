package io.stillframe.range.state;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.raft.Entry;
import io.stillframe.storage.Store;
import java.util.List;
import java.util.Map;

/**
 * What a write of very many keys does if it is applied. Reading its keys can take seconds, so this is worked out away
 * from the store's writer, which meanwhile serves the other ranges.
 */
public final class LargeWrite {
    final LogCommand.OfWrite command;
    final Trial trial;
    final WriteCost cost;

    /** What was found as it failed, for its range to keep. */
    final UnreadableKeys unreadable;

    private LargeWrite(LogCommand.OfWrite command, Trial trial, WriteCost cost, UnreadableKeys unreadable) {
        this.unreadable = unreadable;
        this.cost = cost;
        this.command = command;
        this.trial = trial;
    }

    public static boolean isIn(Entry entry) {
        return entry.kind() == Entry.Kind.DATA && LogCommand.isLargeWrite(entry.payload());
    }

    /** Has the entry's write fail, and change no key. No other replica, and no replay, may ever give it another result. */
    public static LargeWrite failing(Entry entry, String reason, UnreadableKeys unreadable) {
        LogCommand.OfWrite command = (LogCommand.OfWrite) LogCommand.decode(entry.payload());
        Trial trial = new Trial(new Outcome.Failed(ErrorCode.ERR, reason), List.of(), Map.of(), Long.MAX_VALUE);
        return new LargeWrite(command, trial, WriteCost.of(command, _ -> 0), unreadable);
    }

    /** The store must hold all earlier entries of the range, and take no later one until this has been applied. */
    public static LargeWrite evaluate(RangeState state, Entry entry, Store store) {
        LogCommand.OfWrite command = (LogCommand.OfWrite) LogCommand.decode(entry.payload());
        LargeWrite failure = state.unreadable.failureOf(entry, command);
        return failure != null
                ? failure
                : new LargeWrite(
                        command,
                        WriteEvaluator.tryOut(command.write(), entry.timestamp(), store::latest),
                        WriteCost.of(command, key -> store.latest(key).logicalBytes()),
                        UnreadableKeys.NONE);
    }
}
