package io.stillframe.wal;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the records add up to, as recovery reads them.
 *
 * <p>Unreadable bytes may have held any range's entry or vote, so nothing is assumed of them. The replay starts again
 * behind them, and is whole once it meets a checkpoint that needs nothing earlier. The result is what {@link Cleaner}
 * would have left, had it dropped the log up to there.
 */
final class Replay {
    final Map<Long, LogIndex> indexes = new HashMap<>();
    final PeerPositions witnesses = new PeerPositions();
    NodeNote note = new NodeNote();

    /** The checkpoint's states. Later ones were written by a log that still had the entries below these bases. */
    private final Map<Long, LogRecord.State> floors = new HashMap<>();

    private @Nullable String damage;
    private long damagedBefore;
    private boolean whole = true;

    /** Some bytes before this location are unreadable. */
    void skipTo(long location, String evidence) {
        indexes.clear();
        floors.clear();
        note = new NodeNote();
        damage = evidence;
        damagedBefore = location;
        whole = false;
    }

    void accept(LogRecord record, long location) throws DamagedLogException {
        switch (record) {
            case LogRecord.Stored stored -> accept(stored, location);
            case LogRecord.State state -> accept(state, location);
            case LogRecord.Checkpoint checkpoint -> accept(checkpoint, location);
            case LogRecord.Witness witness -> witnesses.replay(witness);
            case LogRecord.Note saved -> note.replay(saved);
            case LogRecord.Parity _ -> {}
        }
    }

    void requireWhole() throws DamagedLogException {
        if (damage != null && !whole) {
            throw new DamagedLogException(damage);
        }
    }

    @Nullable
    String skippedDamage() {
        return damage;
    }

    long damagedBefore() {
        return damagedBefore;
    }

    private void accept(LogRecord.Stored stored, long location) throws DamagedLogException {
        LogRecord.State floor = floors.get(stored.rangeId());
        if (floor == null || stored.entry().index() > floor.baseIndex()) {
            indexOf(stored.rangeId()).apply(stored, location);
        } else if (!stored.carried()) {
            throw new DamagedLogException(damage + ", and an entry that was released has been replaced since");
        }
    }

    private void accept(LogRecord.State state, long location) {
        if (state.reset()) {
            floors.remove(state.rangeId());
        }
        LogRecord.State floor = floors.getOrDefault(state.rangeId(), state);
        indexOf(state.rangeId())
                .apply(floor.baseIndex() > state.baseIndex() ? state.withBaseOf(floor) : state, location);
    }

    private void accept(LogRecord.Checkpoint checkpoint, long location) {
        if (!whole && checkpoint.neededFrom() >= damagedBefore) {
            whole = true;
            for (LogRecord.State state : checkpoint.states()) {
                floors.put(state.rangeId(), state);
                indexOf(state.rangeId()).apply(state, location);
            }
        }
    }

    private LogIndex indexOf(long rangeId) {
        return indexes.computeIfAbsent(rangeId, LogIndex::new);
    }
}
