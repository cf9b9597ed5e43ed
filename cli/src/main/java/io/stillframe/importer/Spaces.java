package io.stillframe.importer;

/** What becomes of spaces at the ends of a CSV field that has no quotes. */
public enum Spaces {
    /** A value keeps them. A key with them is refused, since they are as likely a slip as meant. */
    CHECK,
    KEEP,
    TRIM
}
