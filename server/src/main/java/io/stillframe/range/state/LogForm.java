package io.stillframe.range.state;

/** How log entries, receipts and saved states are written. Both forms are read. */
public enum LogForm {
    /** Fixed fields in a fixed order: all that version 0.6.0 reads. It never changes. */
    POSITIONAL,
    /** Numbered fields. A leader writes it once every node runs 0.7.0 or later. */
    TAGGED
}
