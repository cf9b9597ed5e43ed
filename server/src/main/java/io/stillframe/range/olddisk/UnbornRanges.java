package io.stillframe.range.olddisk;

/** The ranges whose logs were on the disk at the start, and that have had no replica since. */
public interface UnbornRanges {
    boolean isUnborn(long rangeId);

    boolean hasUnborn();

    /** Whether replaying the log may yet give one of them a replica. */
    boolean awaitsBirths();
}
