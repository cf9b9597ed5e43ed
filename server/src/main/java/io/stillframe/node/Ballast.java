package io.stillframe.node;

import io.stillframe.disk.Preallocation;
import io.stillframe.meta.DiskUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that only holds space. A node keeps its own writes off the last of its disk, but other programs do not, and a
 * node cannot even start without writing. So it deletes this file when the disk has no room left, or none for
 * deletes, and makes it again once there is plenty.
 */
final class Ballast {
    private static final Logger LOG = LoggerFactory.getLogger(Ballast.class);

    /** Enough to flush what a restart replays from the log. */
    private static final long BYTES_MAX = 256L << 20;

    private static final int DISK_PER_BALLAST_MIN = 16;

    private final Path file;
    private boolean made;

    Ballast(Path file) {
        this.file = file;
    }

    /** A start needs more room than running on does. */
    void makeRoomToStart(DiskUse disk) throws IOException {
        if (disk.freeBytes() < bytesOn(disk)) {
            drop();
        }
    }

    synchronized void adjustTo(DiskUse disk) throws IOException {
        long bytes = bytesOn(disk);
        if (disk.spareBytes() < 0) {
            drop();
        } else if (!made && !new DiskUse(disk.totalBytes(), disk.freeBytes() - 2 * bytes).nearlyFull()) {
            made = true;
            Files.write(file, new byte[0], StandardOpenOption.CREATE);
            if (!Preallocation.reserve(file, bytes)) {
                LOG.info("No space can be set aside in {}, so this node may not start on a full disk", file);
            }
        }
    }

    synchronized void drop() throws IOException {
        made = false;
        if (Files.deleteIfExists(file)) {
            LOG.warn("The disk is full, so the node has deleted {} to make room for its own upkeep", file);
        }
    }

    private static long bytesOn(DiskUse disk) {
        return Math.min(BYTES_MAX, disk.totalBytes() / DISK_PER_BALLAST_MIN);
    }
}
