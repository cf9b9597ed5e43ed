package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a job does. */
public enum JobKind {
    FULL,
    INCREMENTAL,
    RESTORE,
    FINGERPRINT,
    IMPORT,
    MERGE;

    /** Whether it writes keys behind a fence. To backups, reads and feeds, an import is a restore. */
    public boolean loadsKeys() {
        return this == RESTORE || this == IMPORT;
    }

    /** Whether it exports a backup from the cluster. */
    public boolean isBackup() {
        return this == FULL || this == INCREMENTAL;
    }

    /** The nearest kind that 0.6.0 knows. */
    JobKind forPreviousRelease() {
        return switch (this) {
            case FULL, INCREMENTAL, RESTORE, FINGERPRINT -> this;
            case IMPORT -> RESTORE;
            case MERGE -> FULL;
        };
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
