package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a job does. */
public enum JobKind {
    FULL,
    INCREMENTAL,
    RESTORE,
    FINGERPRINT;

    public boolean isBackup() {
        return this == FULL || this == INCREMENTAL;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
