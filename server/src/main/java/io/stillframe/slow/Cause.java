package io.stillframe.slow;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What an operator is told that requests waited for. */
public enum Cause {
    LOG,
    PEER,
    CORE,
    COLLECTOR,
    KEY,
    COLD_READ,
    GATEWAY,
    STORE,
    SCAN,
    LEASE,
    ARRIVAL;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
