package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import java.nio.ByteBuffer;

/** The last bytes of a section. The salt is all zeros unless the section is encrypted. */
public record Footer(byte[] salt, int indexRawBytes, boolean encrypted, boolean hasDeadlines) {
    public static final int SALT_BYTES = 16;
    public static final int BYTES = SALT_BYTES + Integer.BYTES + 2 + Integer.BYTES;
    static final int INDEX_BYTES_MAX = 64 << 20;

    /** "SFBK" in ASCII. */
    private static final int MAGIC = 0x5346424b;

    private static final byte FORMAT = 1;

    /** Only for a section that needs it. Releases before 0.7.0 would misread a deadline, and refuse this. */
    private static final byte FORMAT_WITH_DEADLINES = 2;

    public byte[] appendTo(byte[] index) {
        return ByteBuffer.allocate(index.length + BYTES)
                .put(index)
                .put(salt)
                .putInt(indexRawBytes)
                .put((byte) (encrypted ? 1 : 0))
                .put(hasDeadlines ? FORMAT_WITH_DEADLINES : FORMAT)
                .putInt(MAGIC)
                .array();
    }

    /** False also for bytes that are no footer. */
    public static boolean isOfPlainSection(byte[] tail) {
        try {
            return tail.length >= BYTES && !atEndOf(tail, "a file").encrypted();
        } catch (ArchiveException _) {
            return false;
        }
    }

    static Footer atEndOf(byte[] tail, String name) {
        ByteBuffer in = ByteBuffer.wrap(tail, tail.length - BYTES, BYTES);
        byte[] salt = new byte[SALT_BYTES];
        in.get(salt);
        int indexRawBytes = in.getInt();
        boolean encrypted = in.get() != 0;
        byte format = in.get();
        if (in.getInt() != MAGIC || indexRawBytes < 0 || indexRawBytes > INDEX_BYTES_MAX) {
            throw ArchiveException.damaged(name, "it is not a backup file");
        }
        if (format != FORMAT && format != FORMAT_WITH_DEADLINES) {
            throw ArchiveException.refused(name + " has format " + format + ". Read it with a newer Stillframe");
        }
        return new Footer(salt, indexRawBytes, encrypted, format == FORMAT_WITH_DEADLINES);
    }
}
