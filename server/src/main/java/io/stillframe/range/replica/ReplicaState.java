package io.stillframe.range.replica;

/**
 * Whether a replica applies its committed entries, and if not, why. In every state but the last it logs entries and votes.
 * Whether its keys are readable, and agree with the other replicas', are facts about its data and not states.
 */
public sealed interface ReplicaState {

    enum Plain implements ReplicaState {
        RUNNING,

        /** The disk cannot take what its next entry writes. */
        AWAITING_ROOM,

        /** Its next entry needs a parcel, or a merge's right range, that this node lacks. It tries that entry again and again. */
        STRANDED,

        /** A repair will stall it as soon as the writer is done with it. */
        STOPPING,

        /** Its next entry needs a damaged key, or its rows are not the range's. */
        STALLED,

        /** It has left this node, or was merged away. */
        GONE
    }

    /**
     * Nothing is handed to the writer, and only the holder may replace the replica.
     *
     * @param then its state once it is let go, which may change meanwhile
     */
    record Held(Custody custody, Plain then) implements ReplicaState {}

    /** The state apart from any hold. */
    default Plain plain() {
        return this instanceof Held held ? held.then() : (Plain) this;
    }

    default boolean mayBecome(ReplicaState next) {
        if (next instanceof Held taken && this instanceof Held held && taken.custody() != held.custody()) {
            return false;
        }
        Plain from = plain();
        return switch (next.plain()) {
            case RUNNING, STALLED -> from != Plain.GONE;
            case AWAITING_ROOM -> from == Plain.RUNNING || from == Plain.STOPPING || from == Plain.AWAITING_ROOM;
            case STRANDED, STOPPING -> from == Plain.RUNNING || from == next.plain();
            case GONE -> next == Plain.GONE;
        };
    }
}
