package io.stillframe.range.olddisk;

import io.stillframe.range.clock.ClockMemo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * How far a node's log is on disk, kept in a file system that lives in memory. It outlasts the process but not the
 * machine's power, and no snapshot of the data disk includes it.
 */
final class PositionMemo {
    private static final int BYTES = Long.BYTES + ClockMemo.BYTES;

    private final ByteBuffer mapped;

    private PositionMemo(FileChannel file) throws IOException {
        mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    }

    /** The memo says "further than any log" until it is first set, so a crash in between proves nothing. */
    static PositionMemo create(Path path) throws IOException {
        Path unfinished = path.resolveSibling(path.getFileName() + ".new");
        try (FileChannel file = FileChannel.open(
                unfinished,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            // A write reports a full file system as an error, where touching the mapping would crash the process.
            file.write(ByteBuffer.allocate(BYTES).putLong(0, Long.MAX_VALUE));
            PositionMemo memo = new PositionMemo(file);
            Files.move(unfinished, path);
            return memo;
        }
    }

    static PositionMemo open(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return new PositionMemo(file);
        }
    }

    boolean isSet() {
        return position() != Long.MAX_VALUE;
    }

    long position() {
        return mapped.getLong(0);
    }

    /** The room for a {@link ClockMemo}. */
    ByteBuffer clock() {
        return mapped.slice(Long.BYTES, ClockMemo.BYTES);
    }

    void set(long position) {
        mapped.putLong(0, position);
    }
}
