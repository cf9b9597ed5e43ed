package io.stillframe.backup.export;

import io.stillframe.mvcc.Pack;
import java.util.zip.CRC32C;

/** Of a series of versions, with their timestamps and deletes, however they were cut into pages and packs. */
record PageChecksum(long crc, long bytes) {
    /** The answer of a replica that is damaged. */
    static final PageChecksum UNREADABLE = new PageChecksum(0, -1);

    static final class Builder {
        private final CRC32C crc = new CRC32C();
        private long bytes;

        void add(Pack pack) {
            crc.update(pack.encoded().array(), 0, pack.encoded().size());
            bytes += pack.encoded().size();
        }

        PageChecksum build() {
            return new PageChecksum(crc.getValue(), bytes);
        }
    }
}
