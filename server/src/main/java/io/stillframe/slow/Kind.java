package io.stillframe.slow;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/** What was timed. */
public enum Kind {
    GET,
    SCAN,
    WRITE,
    /** A transaction's part in another range. It only explains that transaction's wait. */
    PREPARE,
    /** The wait of a Redis command before it is sent. Its leader times the rest. */
    GATEWAY;

    static final List<Kind> ALL = List.of(values());

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
