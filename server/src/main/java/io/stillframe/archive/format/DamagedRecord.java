package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;

/** A manifest or another small file was read, and is not what was written. The rest of the collection may be sound. */
public final class DamagedRecord extends ArchiveException {
    private static final long serialVersionUID = 1;

    public DamagedRecord(String name, String how) {
        super(
                name + " is damaged: " + how + ". Replace it from a copy, or "
                        + (name.endsWith(Layout.MANIFEST_SUFFIX)
                                ? "remove its backup with `backup delete`"
                                : "move it out of the collection to do without it"),
                false,
                null);
    }
}
