package io.stillframe.range.state;

/** The form of a log entry, a receipt or a saved state. */
public enum LogForm {
    /** Fixed fields in a fixed order, as up to 0.6.0. A range of that time keeps it until its next entry. */
    POSITIONAL,
    /** Numbered fields.  */
    TAGGED
}
