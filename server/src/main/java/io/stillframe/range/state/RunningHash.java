package io.stillframe.range.state;

import static io.stillframe.range.state.StoredNumbers.ERROR_CODES;
import static io.stillframe.range.state.StoredNumbers.STATUSES;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.range.hold.Hold;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.run.Parcel;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Folds what entries do into one number, which is equal on replicas that have applied the same entries to the same data.
 * Each fold is one-to-one, so two hashes that differ stay different. It detects accidents, and misses one in 2^32.
 *
 * <p>Releases that run side by side compare their hashes. So what is folded for an existing kind of entry never changes.
 */
final class RunningHash {
    private static final long ODD_MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;

    /** What keeps one kind of effect from being taken for another. */
    private static final int VERSION = 1;

    private static final int WRITTEN = 2;
    private static final int CONDITION_FAILED = 3;
    private static final int FAILED = 4;
    private static final int CLEARED = 5;
    private static final int INGESTED = 6;
    private static final int RESHAPED = 7;
    private static final int MERGED = 8;
    private static final int PAST_DEADLINE = 9;
    private static final int HELD = 10;

    private final CRC32C checksum = new CRC32C();
    private long value;

    RunningHash(long value) {
        this.value = value;
    }

    long value() {
        return value;
    }

    void addVersion(Version version) {
        add(VERSION + version.timestamp()).add(version.key().bytes()).add(version.value());
        if (version.expires() != Version.NEVER) {
            add(version.expires());
        }
    }

    /** For a write that has just been evaluated. A message's words do not count. */
    void addOutcome(Outcome outcome) {
        switch (outcome) {
            case Outcome.Written(long timestamp, List<StepResult> results) -> {
                add(WRITTEN + timestamp);
                for (int i = 0; i < results.size(); i++) {
                    StepResult result = results.get(i);
                    if (result.status() != StepResult.Status.DONE || result.value() != null) {
                        add(i).add(STATUSES.numberOf(result.status())).add(result.value());
                    }
                }
            }
            case Outcome.ConditionFailed(long timestamp) ->
                add(CONDITION_FAILED).add(timestamp);
            case Outcome.PastDeadline(long timestamp, long _) ->
                add(PAST_DEADLINE).add(timestamp);
            case Outcome.Failed(ErrorCode code, String _) -> add(FAILED).add(ERROR_CODES.numberOf(code));
            case Outcome.ResultsDropped(long timestamp) -> add(WRITTEN + timestamp);
            case Outcome.Untold _ -> throw new IllegalArgumentException("only a receipt has this outcome");
        }
    }

    /** Its version is folded only once it is written, but a difference should show before the transaction commits. */
    void addHeld(Hold hold, long base) {
        add(HELD).add(hold.key.bytes()).add(hold.value).add(base);
        if (!hold.lifetime.isUnlimited()) {
            add(hold.lifetime.amount());
        }
    }

    void addCleared(Span span) {
        add(CLEARED).add(span.start().bytes()).add(span.end().bytes());
    }

    void addTakenBack(Clearing loaded) {
        addCleared(loaded.span());
        add(loaded.after());
    }

    void addIngested(Parcel parcel, long timestamp) {
        add(INGESTED).add(timestamp).add(parcel.id()).add(parcel.indexChecksum());
    }

    /** A change of its bounds, members, fences or part in a merge. */
    void addReshaped(RangeShape shape, long timestamp) {
        add(RESHAPED).add(timestamp).add(shape.generation());
    }

    void addMerged(long rightHash) {
        add(MERGED).add(rightHash);
    }

    private RunningHash add(byte @Nullable [] bytes) {
        if (bytes == null) {
            return add(-1);
        }
        checksum.reset();
        checksum.update(bytes, 0, bytes.length);
        return add(((long) bytes.length << Integer.SIZE) | checksum.getValue());
    }

    private RunningHash add(long part) {
        long product = (value ^ part) * ODD_MULTIPLIER;
        value = product ^ (product >>> Integer.SIZE);
        return this;
    }
}
