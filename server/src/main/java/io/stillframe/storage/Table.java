package io.stillframe.storage;

/** The engine's sorted tables. {@link Rows} gives the format of their rows. */
enum Table {
    /** The callers' system rows, and the store's own bookkeeping. */
    SYSTEM,

    /** Each key's newest folded version, unless that is a delete. */
    BASE
}
