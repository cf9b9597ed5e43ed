package io.stillframe.raft;

/** One entry of a group's log. Timestamps rise strictly with indexes. */
public record Entry(long index, long term, long timestamp, Kind kind, byte[] payload) {
    /** The order is part of the log's format: add new kinds last. */
    public enum Kind {
        /** Only moves the term and timestamp forward. */
        EMPTY,
        /** New members, in force as soon as the entry is in a log. */
        MEMBERSHIP,
        /** A command that changes data. */
        DATA,
        /** A command that changes the range itself. That it is committed is saved in the log. */
        CONTROL;

        /** Whether it changes the group itself, and not only its data. */
        public boolean changesGroup() {
            return this == MEMBERSHIP || this == CONTROL;
        }
    }
}
