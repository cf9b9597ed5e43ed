package io.stillframe.range.state;

import io.stillframe.fuzz.Decoding;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;

/** The receipts that come with a copy, whose reader only this package sees. */
public final class ReceiptsFuzzing {
    private ReceiptsFuzzing() {}

    public static void check(byte[] input) {
        Decoding.check(input, bytes -> Sessions.read(new ByteReader(bytes)), ReceiptsFuzzing::encode);
    }

    private static byte[] encode(Sessions sessions) {
        ByteWriter out = new ByteWriter(0);
        sessions.write(out);
        return out.toBytes();
    }
}
