package io.stillframe.range.replica;

/**
 * What a replica may do with its data. Whether that data agrees with the other replicas' is a matter of its
 * {@link io.stillframe.range.state.Trust}.
 */
sealed interface ReplicaCondition {
    /** It applies what is committed, unless it is stalled. In every case it logs entries, and votes. */
    enum Open implements ReplicaCondition {
        SOUND,
        /** Some of its keys cannot be read. */
        DAMAGED,
        /** It is damaged, and its next entry needs such a key. */
        STALLED
    }

    /** Nothing is handed to the writer, and only the holder may replace the replica, until it is let go. */
    record Held(Open afterwards) implements ReplicaCondition {}

    /** It has left this node, or was merged away. That is final. */
    record Gone() implements ReplicaCondition {}

    /** A replica that is gone has no data to be damaged. */
    default Open data() {
        return switch (this) {
            case Open open -> open;
            case Held(Open afterwards) -> afterwards;
            case Gone _ -> Open.SOUND;
        };
    }

    default ReplicaCondition with(Open data) {
        return switch (this) {
            case Open _ -> data;
            case Held _ -> new Held(data);
            case Gone _ -> this;
        };
    }

    default ReplicaCondition damaged() {
        return data() == Open.SOUND ? with(Open.DAMAGED) : this;
    }

    default ReplicaCondition held() {
        return this instanceof Open open ? new Held(open) : this;
    }

    default ReplicaCondition letGo() {
        return this instanceof Held(Open afterwards) ? afterwards : this;
    }
}
