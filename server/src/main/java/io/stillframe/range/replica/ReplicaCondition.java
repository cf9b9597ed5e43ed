package io.stillframe.range.replica;

/**
 * What a replica may do with its data, and what it waits for. In every case but one that is gone, it logs entries and votes.
 * Whether its data agrees with the other replicas' is a matter of its {@link io.stillframe.range.state.Trust}.
 */
public final class ReplicaCondition {
    private enum Data {
        SOUND,

        /** Some of its keys cannot be read. */
        DAMAGED,

        /** It is damaged, and its next entry needs such a key. */
        STALLED
    }

    private enum Custody {
        OPEN,

        /** Nothing is handed to the writer, and only the holder may replace the replica, until it is let go. */
        HELD,

        /** It has left this node, or was merged away. That is final. */
        GONE
    }

    private Data data = Data.SOUND;
    private Custody custody = Custody.OPEN;
    private boolean awaitsRoom;
    private boolean awaitsStall;
    private boolean awaitsNeedlessCopy;

    /** The last entry at which it was {@linkplain Replica#isStranded stranded}, or 0. */
    private long strandedIndex;

    /** Whether the disk cannot take what its next entry writes. */
    public boolean awaitsRoom() {
        return awaitsRoom;
    }

    void setAwaitsRoom(boolean awaits) {
        awaitsRoom = awaits;
    }

    /** Whether a repair will stop it as soon as the writer is done with it. */
    public boolean awaitsStall() {
        return awaitsStall;
    }

    public void setAwaitsStall(boolean awaits) {
        awaitsStall = awaits;
    }

    /** Its node asked for a copy before a split gave birth to it. */
    public void expectNeedlessCopy() {
        awaitsNeedlessCopy = true;
    }

    /** True once after {@link #expectNeedlessCopy}, for the offer that is to be turned down. */
    public boolean takeNeedlessCopy() {
        boolean awaited = awaitsNeedlessCopy;
        awaitsNeedlessCopy = false;
        return awaited;
    }

    /** A replica that is gone has no data to be damaged. */
    boolean isDamaged() {
        return data != Data.SOUND && !isGone();
    }

    boolean isStalled() {
        return data == Data.STALLED && !isGone();
    }

    boolean isStrandedAt(long index) {
        return strandedIndex == index;
    }

    void markDamaged() {
        data = data == Data.SOUND ? Data.DAMAGED : data;
    }

    void markSound() {
        data = Data.SOUND;
    }

    void stall() {
        data = Data.STALLED;
        strandedIndex = 0;
    }

    void strandAt(long index) {
        strandedIndex = index;
    }

    void onNewState() {
        markSound();
        awaitsRoom = false;
        strandedIndex = 0;
    }

    boolean isHeld() {
        return custody != Custody.OPEN;
    }

    void setHeld(boolean held) {
        if (!isGone()) {
            custody = held ? Custody.HELD : Custody.OPEN;
        }
    }

    boolean isGone() {
        return custody == Custody.GONE;
    }

    void onGone() {
        custody = Custody.GONE;
    }
}
