package io.stillframe.range;

/** Hears of events on the range threads, on several at once, and must not hold them up. */
public interface RangeListener {
    /** This node now leads the metadata group. */
    void onMetaLease(MetaLease lease);

    /** A range's bounds, members or leader changed, or a member came or went, as this node sees it. */
    void onRangeChanged(long rangeId);

    /** The disk is not older than peers remember, and the replicas have begun to vote and answer. */
    void onVouchedFor();

    /** The log is on disk up to the position. Nothing that rests on that has been sent yet. */
    void onLogDurable(long position);

    /** A peer has seen this node further on than its disk is. It must set its data aside and rejoin as new. */
    void onStaleDisk(String evidence);

    /** Whether the node started with saved timelines. They bind it only a moment after its replicas have begun to run. */
    default boolean hasSavedTimelines() {
        return false;
    }
}
