package io.stillframe.protocol;

/** Asks any node for a timestamp at or after every write that the cluster acknowledged before the call. */
public record Now() implements Call<Now.Reply> {
    public record Reply(@Timestamp long timestamp) {}
}
