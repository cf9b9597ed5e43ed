package io.stillframe.storage.base;

/** The engine's sorted tables. {@link EngineRows} gives the format of their rows. */
public enum Table {
    /** The callers' system rows, and the store's own bookkeeping. */
    SYSTEM,

    /** In a store of format 3 or 4, each key's newest version that GC had reached. It is emptied when the store opens. */
    BASE
}
