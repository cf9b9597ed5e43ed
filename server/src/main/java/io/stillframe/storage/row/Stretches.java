package io.stillframe.storage.row;

import io.stillframe.mvcc.Cursor;

/** Sorted rows that can be passed backwards, in stretches that are each read forwards. */
public interface Stretches {
    /** A position about this many blocks before the given one. It is the very start if no row lies before that. */
    Cursor startBefore(Cursor end, int blocks);

    RowSource rows(Interval stretch);
}
