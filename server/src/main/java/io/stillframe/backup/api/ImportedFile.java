package io.stillframe.backup.api;

import io.stillframe.protocol.Key;
import java.util.List;

/**
 * What a cluster knows of a file that it imports.
 *
 * @param checksum of the rows, in whatever order and format they come
 * @param bytes of keys and values
 * @param compressedBytes a low estimate of what a replica of them takes on disk
 * @param cuts rising keys that divide the rows into parts of about one size. None lies inside a group
 */
public record ImportedFile(long checksum, long keys, long bytes, long compressedBytes, List<Key> cuts) {
    /** The job's row holds them. */
    public static final int CUTS_MAX = 512;

    public static final int CUT_BYTES_MAX = 256;
}
