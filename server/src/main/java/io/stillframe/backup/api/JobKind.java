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

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
