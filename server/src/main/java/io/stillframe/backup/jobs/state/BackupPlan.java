package io.stillframe.backup.jobs.state;

import io.stillframe.archive.format.Kind;
import io.stillframe.mvcc.Selection;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a backup exports, and where to.
 *
 * @param oldest the earliest time that it reads at: its own for a plain full, and otherwise the start of its history
 * @param collectionId that of the collection in which it began. Releases before 0.6.0 noted none
 * @param mayLackKeys whether nodes of version 0.4.0 may have exported some of it
 */
public record BackupPlan(
        Kind kind, long oldest, long asOf, @Nullable String collectionId, boolean mayLackKeys) implements Plan.Settled {
    /** Whether it saves the time before its own moment too. */
    public boolean holdsHistory() {
        return kind != Kind.FULL;
    }

    /** As manifests and operators have it, where a plain full starts at 0. */
    public long shownFrom() {
        return holdsHistory() ? oldest : 0;
    }

    public Selection selection() {
        return switch (kind) {
            case FULL -> Selection.stateAt(asOf);
            case FULL_WITH_HISTORY -> Selection.history(oldest, asOf);
            case INCREMENTAL -> Selection.changes(oldest, asOf);
        };
    }

    public BackupPlan doubted() {
        return new BackupPlan(kind, oldest, asOf, collectionId, true);
    }
}
