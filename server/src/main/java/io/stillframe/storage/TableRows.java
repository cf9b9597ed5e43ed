package io.stillframe.storage;

/** A sorted list of a memory table's rows, without those that were cleared or that the selection has no use for. */
final class TableRows extends RowSource {
    private final Recent recent;
    private final Arena arena;
    private final int[] addresses;
    private final Cursor end;
    private final Selection selection;
    private int index;

    TableRows(Recent recent, int[] addresses, Stretch stretch, Selection selection) {
        this.recent = recent;
        this.arena = recent.table().arena();
        this.addresses = addresses;
        this.end = stretch.end();
        this.selection = selection;
        search(stretch.start());
    }

    @Override
    void next() {
        index++;
        settle();
    }

    @Override
    void skipTo(Cursor position) {
        if (isBehind(position)) {
            search(position);
        }
    }

    private void search(Cursor position) {
        for (int limit = addresses.length; index < limit; ) {
            int middle = (index + limit) >>> 1;
            if (Row.isAfter(arena.data(addresses[middle]), Arena.offset(addresses[middle]), position)) {
                limit = middle;
            } else {
                index = middle + 1;
            }
        }
        settle();
    }

    private void settle() {
        for (; index < addresses.length; index++) {
            int address = addresses[index];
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
