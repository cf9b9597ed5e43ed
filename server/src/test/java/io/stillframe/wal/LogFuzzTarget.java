package io.stillframe.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;

/** Any record, even one whose length and checksum are right, is reported as damage or read as exactly its bytes. */
public final class LogFuzzTarget {
    private LogFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        int length = input.length + 2 * Integer.BYTES;
        ByteBuffer framed = ByteBuffer.allocate(length).putInt(length).put(input);
        check(Checksums.putTrailer(framed).flip());
        check(ByteBuffer.wrap(input));
    }

    private static void check(ByteBuffer bytes) {
        try {
            LogRecord record = LogRecord.readFrom(bytes);
            ByteBuffer again = ByteBuffer.allocate(record.storedBytes());
            record.writeTo(again);
            assertThat(again.flip()).isEqualTo(bytes.flip());
        } catch (DamagedLogException refused) {
            assertThat(refused).hasMessageContaining("record");
        }
    }
}
