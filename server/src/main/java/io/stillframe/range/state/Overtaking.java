package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.Store;
import java.util.Map;
import java.util.TreeMap;

/**
 * The system row of an {@linkplain Trust#OVERTAKEN overtaken} replica. It is apart from the state, which has no room for
 * it until the replica has applied a tagged entry.
 *
 * @param former the trust that it gets back once the added versions are gone
 * @param whole false while some of its own versions are gone too, and have yet to be put back
 */
public record Overtaking(Trust former, boolean whole) {
    private static final Key ROWS = Key.of("overtaken/");

    /** By the id of the range. */
    public static Map<Long, Overtaking> allIn(Store.Snapshot snapshot) {
        Map<Long, Overtaking> all = new TreeMap<>();
        snapshot.forEachSystem(
                Span.ofPrefix(ROWS),
                (key, row) -> all.put(
                        Journal.numberOf(key), new Overtaking(StoredNumbers.TRUSTS.constantOf(row[0]), row[1] != 0)));
        return all;
    }

    void save(RangeState state, Store.Batch batch) {
        byte[] row = {(byte) StoredNumbers.TRUSTS.numberOf(former), (byte) (whole ? 1 : 0)};
        batch.putSystem(Journal.numbered(ROWS, state.shape.id()), row);
        state.trust = Trust.OVERTAKEN;
    }

    static void forget(RangeState state, Store.Batch batch) {
        if (state.trust == Trust.OVERTAKEN) {
            batch.deleteSystem(Journal.numbered(ROWS, state.shape.id()));
        }
    }
}
