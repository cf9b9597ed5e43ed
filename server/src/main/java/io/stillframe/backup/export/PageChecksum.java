package io.stillframe.backup.export;

import io.stillframe.mvcc.Pack;
import java.util.zip.CRC32C;

/** Of a series of versions, with their timestamps and deletes, however they were cut into pages and packs. */
record PageChecksum(long crc, long bytes) {
    /** The answer of a replica that is damaged. */
    static final PageChecksum UNREADABLE = new PageChecksum(0, -1);

    static final PageChecksum EMPTY = new PageChecksum(0, 0);

    /** Castagnoli's, with the highest bit for x⁰ as in a CRC's value. */
    private static final int POLYNOMIAL = 0x82f63b78;

    private static final int X_TO_THE_8TH = 1 << 23;

    /** Of these versions and then those. Appending n bytes multiplies a CRC by x^8n, and adds theirs. */
    PageChecksum followedBy(PageChecksum next) {
        int shifted = (int) crc;
        int power = X_TO_THE_8TH;
        for (long left = next.bytes; left > 0; left >>= 1, power = times(power, power)) {
            shifted = (left & 1) == 0 ? shifted : times(shifted, power);
        }
        return new PageChecksum(Integer.toUnsignedLong(shifted) ^ next.crc, bytes + next.bytes);
    }

    private static int times(int a, int b) {
        int product = 0;
        for (int terms = a, multiple = b; terms != 0; terms <<= 1) {
            product ^= terms < 0 ? multiple : 0;
            multiple = (multiple >>> 1) ^ ((multiple & 1) == 0 ? 0 : POLYNOMIAL);
        }
        return product;
    }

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
