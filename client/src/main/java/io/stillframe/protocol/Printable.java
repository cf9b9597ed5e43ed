package io.stillframe.protocol;

import java.nio.charset.StandardCharsets;

/** Bytes as text: printable ASCII as it is, and a backslash or any other byte as {@code \xNN}. */
public final class Printable {
    public static final int BYTES_PER_BYTE_MAX = 4;

    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

    private Printable() {}

    public static String text(byte[] bytes) {
        byte[] text = new byte[BYTES_PER_BYTE_MAX * bytes.length];
        return new String(text, 0, write(bytes, text, 0), StandardCharsets.US_ASCII);
    }

    /** Returns where the text ends. The array must have room for the worst case. */
    public static int write(byte[] bytes, byte[] text, int start) {
        int at = start;
        for (byte b : bytes) {
            if (b >= ' ' && b <= '~' && b != '\\') {
                text[at++] = b;
            } else {
                text[at++] = '\\';
                text[at++] = 'x';
                text[at++] = HEX_DIGITS[(b >> 4) & 0xf];
                text[at++] = HEX_DIGITS[b & 0xf];
            }
        }
        return at;
    }
}
