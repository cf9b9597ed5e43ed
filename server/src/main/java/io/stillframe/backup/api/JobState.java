package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Where a job stands, as operators see it. */
public enum JobState {
    RUNNING,
    PAUSED,
    COMPLETE,
    FAILED,
    CANCELLED,
    /** A restore or an import has ended, and whether it completed was lost with the metadata group. */
    UNKNOWN;

    public boolean isFinal() {
        return this != RUNNING && this != PAUSED;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
