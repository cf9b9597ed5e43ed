package io.stillframe.range.olddisk;

import io.stillframe.disk.DurableFiles;
import io.stillframe.disk.FileReads;
import io.stillframe.range.clock.ClockMemo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether a folder holds the very files that a node last ran on, as it left them. The owner file names its own
 * inode and time of birth, which no copy can have. A {@link PositionMemo} shows up a rollback that keeps both. See
 * {@code journal/old-disks.md}.
 */
public final class DiskOwnership {
    private static final Logger LOG = LoggerFactory.getLogger(DiskOwnership.class);

    private final Path owner;
    private final Path memoFolder;
    private volatile @Nullable PositionMemo memo;

    public DiskOwnership(Path owner, Path memoFolder) {
        this.owner = owner;
        this.memoFolder = memoFolder;
    }

    public DiskAge check(long logPosition) throws IOException {
        memo = null;
        if (!FileReads.exists(owner) || !Arrays.equals(FileReads.readAll(owner), fileIdentity(owner))) {
            return DiskAge.COPIED;
        }
        Path path = ownMemoPath();
        PositionMemo found = path == null ? null : PositionMemo.open(path);
        if (found == null || !found.isSet()) {
            return DiskAge.UNKNOWN;
        }
        if (found.position() > logPosition) {
            return DiskAge.OLD;
        }
        memo = found;
        return DiskAge.CURRENT;
    }

    public void claim() throws IOException {
        forget(ownMemoPath());
        DurableFiles.replace(owner, DiskOwnership::fileIdentity);
        try {
            memo = PositionMemo.create(memoPath());
        } catch (IOException failure) {
            LOG.warn(
                    "Cannot write to {}, so after a restart this node will wait for all of its peers: {}",
                    memoFolder,
                    failure.toString());
        }
    }

    /** Without a memo, nobody will read what is written here. */
    public ByteBuffer clockMemory() {
        PositionMemo open = memo;
        return open == null ? ByteBuffer.allocate(ClockMemo.BYTES) : open.clock();
    }

    public void noteLogPosition(long position) {
        PositionMemo open = memo;
        if (open != null) {
            open.set(position);
        }
    }

    /** Moves the owner file's folder away, and only then forgets the memo, which may be the evidence against it. */
    public Path moveAside(Path target) throws IOException {
        Path memoFile = ownMemoPath();
        Path aside = Files.move(Objects.requireNonNull(owner.getParent()), target, StandardCopyOption.ATOMIC_MOVE);
        forget(memoFile);
        return aside;
    }

    private void forget(@Nullable Path memoFile) throws IOException {
        memo = null;
        if (memoFile != null) {
            Files.delete(memoFile);
        }
    }

    private @Nullable Path ownMemoPath() throws IOException {
        return FileReads.exists(owner) && isOurs(memoPath()) ? memoPath() : null;
    }

    /** A memo that another user left, before the directory changed hands, can be neither read nor deleted. */
    private static boolean isOurs(Path memoFile) {
        return Files.isRegularFile(memoFile) && Files.isWritable(memoFile);
    }

    private Path memoPath() throws IOException {
        return memoFolder.resolve(String.format(
                Locale.ROOT,
                "stillframe-%s-%s-%d",
                Files.getAttribute(owner, "unix:dev"),
                Files.getAttribute(owner, "unix:ino"),
                Files.getLastModifiedTime(owner).to(TimeUnit.NANOSECONDS)));
    }

    private static byte[] fileIdentity(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        // Where the file system keeps no time of birth, Java reports the time of the last change in its place.
        return (Files.getAttribute(file, "unix:ino") + " "
                        + attributes.creationTime().to(TimeUnit.SECONDS))
                .getBytes(StandardCharsets.UTF_8);
    }
}
