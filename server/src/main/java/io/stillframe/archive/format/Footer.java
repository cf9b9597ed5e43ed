package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import java.nio.ByteBuffer;

/** The last bytes of a section. The salt is all zeros unless the section is encrypted. */
public record Footer(byte[] salt, int indexRawBytes, boolean encrypted) {
    public static final int SALT_BYTES = 16;
    public static final int BYTES = SALT_BYTES + Integer.BYTES + 2 + Integer.BYTES;
    static final int INDEX_BYTES_MAX = 64 << 20;

    /** "SFBK" in ASCII. */
    private static final int MAGIC = 0x5346424b;

    private static final byte FORMAT = 1;

    public byte[] appendTo(byte[] index) {
        return ByteBuffer.allocate(index.length + BYTES)
                .put(index)
                .put(salt)
                .putInt(indexRawBytes)
                .put((byte) (encrypted ? 1 : 0))
                .put(FORMAT)
                .putInt(MAGIC)
                .array();
    }

    static Footer atEndOf(byte[] tail, String name) {
        ByteBuffer in = ByteBuffer.wrap(tail, tail.length - BYTES, BYTES);
        byte[] salt = new byte[SALT_BYTES];
        in.get(salt);
        Footer footer = new Footer(salt, in.getInt(), in.get() != 0);
        byte format = in.get();
        if (in.getInt() != MAGIC || footer.indexRawBytes < 0 || footer.indexRawBytes > INDEX_BYTES_MAX) {
            throw ArchiveException.damaged(name, "it is not a backup file");
        }
        if (format != FORMAT) {
            throw ArchiveException.refused(name + " has format " + format + ". Read it with a newer Stillframe");
        }
        return footer;
    }
}
