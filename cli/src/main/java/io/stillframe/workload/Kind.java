package io.stillframe.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What an operation does. */
public enum Kind {
    GET(false),
    /** A get of a key that lies between two real ones. */
    ABSENT(false),
    MULTIGET(false),
    SCAN(false),
    /** A scan from the last key to the first. */
    REVERSE(false),
    /** A get as of a second or two ago. */
    ASOF(false),
    PUT(true),
    /** A get, then a put on the condition that the key has not changed. Both are timed together. */
    CONDITIONAL(true),
    /** Moves an amount between two counters of one group. */
    TRANSFER(true),
    INCREMENT(true),
    /** Puts a payment under a new key, on the condition that it is absent. */
    INSERT(true),
    /** Deletes a payment, on the condition that it is as it was inserted. */
    DELETE(true),
    /** Adds one to a counter of an account's own. */
    CREDIT(true),
    /** Moves money between any two accounts, unless that would overdraw one. */
    PAY(true),
    /** The same, and also credits a fee to the one account that all share. */
    CHARGE(true);

    final boolean writes;

    Kind(boolean writes) {
        this.writes = writes;
    }

    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
