package io.stillframe.range.state;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Step;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.hold.Hold;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The most that applying a command takes of each replica's heap and disk. Its size in the log does not tell: a new lifetime or an
 * append writes the whole stored value again, and a held key takes far more than its bytes. Leaders admit commands by this, and
 * replicas wait by it for room to apply them. See {@code journal/cost-of-a-write.md}.
 *
 * @param heapBytes held until its transaction has ended
 * @param broughtBytes of the values that it brings, which its entry has too. A delete counts as one
 * @param rewrittenBytes of stored values that it puts on the disk again
 */
public record WriteCost(long heapBytes, long broughtBytes, long rewrittenBytes) {
    /** The logical bytes of the largest version. */
    public static final int STORED_BYTES_MAX = Limits.KEY_BYTES_MAX + Limits.VALUE_BYTES_MAX;

    private static final WriteCost NONE = new WriteCost(0, 0, 0);

    private static final int INTEGER_BYTES_MAX = Long.toString(Long.MIN_VALUE).length();

    /** In a page of the journal, in a saved state, in the engine's compaction of each, and as a version. */
    private static final int COPIES_OF_HELD_VALUE = 5;

    /** Whatever is written between now and the command's turn. It reads nothing. */
    public static WriteCost atMost(LogCommand command) {
        return of(command, _ -> STORED_BYTES_MAX);
    }

    /** The function gives the logical bytes of the newest version of a key that a step {@link #rewrites}. */
    public static WriteCost of(@Nullable LogCommand command, ToIntFunction<Key> storedBytes) {
        return switch (command) {
            case LogCommand.OfWrite writing -> ofWrite(writing, storedBytes);
            // It may be cut at its range's end, which can be any key.
            case LogCommand.HoldSpan hold ->
                new WriteCost(Hold.heapBytesOfSpan(hold.anchor(), hold.span().start(), Limits.KEY_BYTES_MAX), 0, 0);
            case null, default -> NONE;
        };
    }

    public static boolean rewrites(Step step) {
        return switch (step) {
            case Step.Expire _, Step.Append _ -> true;
            case Step.Set _, Step.Increment _, Step.ReadOnly _ -> false;
        };
    }

    public boolean addsVersions() {
        return broughtBytes + rewrittenBytes > 0;
    }

    private static WriteCost ofWrite(LogCommand.OfWrite command, ToIntFunction<Key> storedBytes) {
        long brought = 0;
        long stored = 0;
        Set<Key> rewritten = null;
        for (Step step : command.write().steps()) {
            brought += bytesBroughtBy(step);
            // A write that passes this limit fails.
            if (rewrites(step) && stored <= Limits.REQUEST_BYTES_MAX) {
                rewritten = rewritten == null ? new HashSet<>() : rewritten;
                if (rewritten.add(step.key())) {
                    stored += Math.clamp(
                            storedBytes.applyAsInt(step.key())
                                    - (long) step.key().length(),
                            0,
                            Limits.VALUE_BYTES_MAX);
                }
            }
        }
        stored = Math.min(stored, Limits.REQUEST_BYTES_MAX);
        return switch (command) {
            case LogCommand.Attempt _ -> new WriteCost(0, brought, stored);
            case LogCommand.Decide decide ->
                new WriteCost(Decision.heapBytes(decide.routingKey(), decide.parts()), brought, stored);
            case LogCommand.Prepare prepare ->
                new WriteCost(heapBytesOfKeys(prepare) + brought + stored, brought, COPIES_OF_HELD_VALUE * stored);
        };
    }

    private static long heapBytesOfKeys(LogCommand.Prepare prepare) {
        long bytes = prepare.anchor().length();
        for (Condition condition : prepare.write().conditions()) {
            bytes += Hold.heapBytesOfKey(condition.key());
        }
        for (Step step : prepare.write().steps()) {
            bytes += Hold.heapBytesOfKey(step.key());
        }
        return bytes;
    }

    private static int bytesBroughtBy(Step step) {
        return switch (step) {
            case Step.Set set -> {
                byte[] value = set.value();
                yield value == null ? 1 : Math.max(1, value.length);
            }
            case Step.Append append -> append.suffix().length;
            case Step.Increment _ -> INTEGER_BYTES_MAX;
            case Step.Expire _, Step.ReadOnly _ -> 0;
        };
    }
}
