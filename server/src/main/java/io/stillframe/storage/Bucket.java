package io.stillframe.storage;

/** A section of the log, holding versions stamped from {@code first} to {@code last}, both inclusive. */
record Bucket(long id, long first, long last) {
    /** The {@code last} of the newest bucket, until it is closed. */
    static final long OPEN = Long.MAX_VALUE;

    boolean isOpen() {
        return last == OPEN;
    }

    boolean mayHold(Selection selection) {
        return first <= selection.to() && (selection.withBase() || last > selection.from());
    }
}
