package io.stillframe.storage.memtable;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.row.Stretches;
import io.stillframe.storage.run.Search;

/** A sorted list of a memtable's rows, in stretches of whole keys. A row counts as a block. */
record PieceStretches(MemtableView recent, int[] addresses, Selection selection) implements Stretches {
    @Override
    public Cursor startBefore(Cursor end, int blocks) {
        Arena arena = recent.table().arena();
        int before = Search.countWhile(
                0,
                addresses.length,
                index -> Row.compareKey(arena.data(addresses[index]), Arena.offset(addresses[index]), end.key()) < 0);
        Seals.checkAround(arena, addresses, before);
        if (before <= blocks) {
            return Interval.ALL.start();
        }
        int first = addresses[before - blocks];
        Seals.check(arena, first);
        return Cursor.at(Row.key(arena.data(first), Arena.offset(first)));
    }

    @Override
    public RowSource rows(Interval stretch) {
        return new MemtableRows(recent, addresses, stretch, selection);
    }
}
