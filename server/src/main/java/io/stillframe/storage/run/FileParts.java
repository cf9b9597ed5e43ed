package io.stillframe.storage.run;

import io.stillframe.storage.row.RowSource;
import org.jspecify.annotations.Nullable;

/** One segment's file, a part at a time, for another store. One thread at a time uses it. */
public interface FileParts {
    /**
     * The file's next bytes.
     *
     * @param rowBytes about how many bytes of rows they hold
     * @param finished with the last part, what to adopt of the file
     */
    record Part(
            int offset,
            byte[] bytes,
            long rowBytes,
            @Nullable CopiedSlice finished) {}

    /** A new file, which takes the source's rows until it is full. The source must have one. */
    static FileParts packed(RowSource rows, StoreSizes sizes) {
        return new PackedFile(rows, sizes);
    }

    /** The slice's whole file. */
    static FileParts unchanged(Slice slice) {
        return new ShippedFile(slice);
    }

    /** Gives about this many bytes. Waits for the disk. */
    Part next(int bytes);
}
