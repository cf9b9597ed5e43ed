package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.Store;
import io.stillframe.storage.compact.KeptHistory;
import io.stillframe.storage.row.Clearing;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Tells the store which versions a {@link LogCommand.TakeBack} may yet remove, so that it keeps those beneath them. A job's
 * protection is not enough: a replica may apply its entries long after the job has ended.
 */
final class TentativeLoads {
    private final Map<Long, List<Clearing>> told = new TreeMap<>();

    /** Release 0.7.0 may have saved the states, and it does not keep these rows. */
    void recover(Store store, Store.Snapshot snapshot, Map<Long, RangeState> states) {
        snapshot.forEachSystem(
                Span.ofPrefix(KeptHistory.ROWS),
                (key, row) -> told.put(Journal.numberOf(key), KeptHistory.decode(row)));
        Map<Long, List<Clearing>> found = new TreeMap<>(told);
        Store.Batch batch = store.batch();
        found.keySet().stream().filter(id -> !states.containsKey(id)).forEach(id -> onForgotten(id, batch));
        states.values().forEach(state -> onSaved(state, batch));
        if (!told.equals(found)) {
            batch.commit();
            store.flush();
        }
    }

    /** A hollow replica gets its rows before its fences. */
    void onSaved(RangeState state, Store.Batch batch) {
        RangeShape shape = state.shape;
        boolean awaitsRows =
                state.applied.equals(LogPosition.NONE) && shape.descriptor().holdsKeys();
        tell(
                shape.id(),
                awaitsRows
                        ? List.of(Clearing.ofAll(shape.span()))
                        : FencePieces.fewest(shape.fences().tentative()),
                batch);
    }

    void onForgotten(long rangeId, Store.Batch batch) {
        tell(rangeId, List.of(), batch);
    }

    private void tell(long rangeId, List<Clearing> tentative, Store.Batch batch) {
        Key row = Journal.numbered(KeptHistory.ROWS, rangeId);
        if (tentative.isEmpty()) {
            if (told.remove(rangeId) != null) {
                batch.deleteSystem(row);
            }
        } else if (!Objects.equals(told.put(rangeId, tentative), tentative)) {
            batch.putSystem(row, KeptHistory.encode(tentative));
        }
    }
}
