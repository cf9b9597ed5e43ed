package io.stillframe.archive;

import io.stillframe.archive.format.BackupRejected;

/** An incremental has nothing to follow any more, so it gets no manifest. */
public final class ChainBroken extends BackupRejected {
    private static final long serialVersionUID = 1;

    ChainBroken() {
        super("a backup that this incremental follows was deleted or damaged while it ran. Take a full backup");
    }
}
