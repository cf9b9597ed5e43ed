package io.stillframe.protocol;

/** Asks any node when its cluster's present history began. Since 0.8.1. */
public record FindBirth() implements Call<FindBirth.Reply> {
    /** When it last opened with another cluster's keys, or 0. */
    public record Reply(@Timestamp long at) {}
}
