package io.stillframe.protocol;

import org.jspecify.annotations.Nullable;

/** Asks any node which cluster its own was restored from. */
public record FindOrigin() implements Call<FindOrigin.Reply> {
    /**
     * Clients of version 0.6.0 follow any origin, and its nodes give one unasked. So it takes both parts to show that an
     * operator has declared a successor.
     *
     * @param origin null until an operator has declared this cluster the successor
     * @param restoredFrom null until a restore of all keys is complete, and from a node of version 0.6.0
     * @param bornAt when this cluster opened with those keys, or 0 from a node before 0.8.1
     */
    public record Reply(@Nullable Origin origin, @Nullable String restoredFrom, long bornAt) {
        public static final Reply NONE = new Reply(null, null, 0);
    }
}
