package io.stillframe.storage.memtable;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;

/** A sorted list of a memtable's rows, without those that were cleared or that the selection has no use for. */
final class MemtableRows extends RowSource {
    private final MemtableView recent;
    private final Arena arena;
    private final int[] addresses;
    private final Cursor end;
    private final Selection selection;
    private int index;

    MemtableRows(MemtableView recent, int[] addresses, Interval interval, Selection selection) {
        this.recent = recent;
        this.arena = recent.table().arena();
        this.addresses = addresses;
        this.end = interval.end();
        this.selection = selection;
        search(interval.start());
    }

    @Override
    public void next() {
        index++;
        settle();
    }

    @Override
    public void skipTo(Cursor position) {
        if (isBehind(position)) {
            search(position);
        }
    }

    @Override
    public long skipOverwritten(long bound) {
        int next = index + 1;
        if (next < addresses.length
                && isRepeatedIn(arena.data(addresses[next]), Arena.offset(addresses[next]), bound)) {
            moveBeyond(new Cursor(key(), bound));
            do {
                index--;
            } while (recent.isCleared(addresses[index]));
            settle();
        }
        return 0;
    }

    private void search(Cursor position) {
        moveBeyond(position);
        settle();
    }

    private void moveBeyond(Cursor position) {
        for (int limit = addresses.length; index < limit; ) {
            int middle = (index + limit) >>> 1;
            if (isAfter(addresses[middle], position)) {
                limit = middle;
            } else {
                index = middle + 1;
            }
        }
        Seals.checkAround(arena, addresses, index);
    }

    /** A key's cleared rows sort before its others, though they may be the newer, so they count as before. */
    private boolean isAfter(int address, Cursor position) {
        byte[] data = arena.data(address);
        int at = Arena.offset(address);
        return Row.isAfter(data, at, position)
                && !(recent.isClearedWithItsKey(address) && Row.hasKey(data, at, position.key()));
    }

    private void settle() {
        for (; index < addresses.length; index++) {
            int address = addresses[index];
            Seals.check(arena, address);
            land(arena.data(address), Arena.offset(address));
            if (Row.isAfter(data(), at(), end)) {
                break;
            }
            if (selection.mayUse(timestamp(), timestamp()) && !recent.isCleared(address)) {
                return;
            }
        }
        exhaust();
    }
}
