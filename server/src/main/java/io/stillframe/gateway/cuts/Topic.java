package io.stillframe.gateway.cuts;

/** One way in which one sender's transactions can be cut. */
public record Topic(String sender, Kind kind) {
    /** The command that a new connection would lack. */
    public enum Kind {
        WATCH,
        MULTI
    }
}
