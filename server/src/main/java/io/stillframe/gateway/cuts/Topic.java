package io.stillframe.gateway.cuts;

/** One way in which one sender's transactions can be cut. */
public record Topic(String sender, Kind kind) {
    public enum Kind {
        /** A new connection would lack this command. */
        WATCH,
        /** Or this one. */
        MULTI,
        /** A watched transaction has ended within a minute, and may be sent again without any WATCH. */
        ENDED_WATCH,
        /** It had several WATCH commands, and may be sent again with the later ones. */
        ENDED_WATCHES,
        /** A MULTI has ended within a minute, and its tail may be sent again. */
        ENDED_MULTI;

        boolean isEnded() {
            return this != WATCH && this != MULTI;
        }
    }
}
