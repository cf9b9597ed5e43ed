package io.stillframe.workload;

import io.stillframe.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Turns numbers into keys that sort as the numbers do, such as {@code acct/0000000000000000042}. */
final class Keys {
    /** How much longer than an account's key the others may be. */
    static final int EXTRA_BYTES_MAX = 17;

    static final Key FEES = Key.of("fees");

    private static final String PREFIX = "acct/";

    private final byte[] zero;

    Keys(int keyBytes) {
        zero = (PREFIX + "0".repeat(keyBytes - PREFIX.length())).getBytes(StandardCharsets.US_ASCII);
    }

    static int bytesNeededFor(long number) {
        return PREFIX.length() + Long.toString(number).length();
    }

    Key account(long number) {
        byte[] key = zero.clone();
        int position = key.length;
        for (long rest = number; rest > 0; rest /= 10) {
            key[--position] = (byte) ('0' + rest % 10);
        }
        return Key.of(key);
    }

    /** Never written, and right after an account, so that a store cannot rule it out by its bounds. */
    Key absent(long number) {
        return after(number, "?");
    }

    Key payment(long account, long writeId) {
        return after(account, "/" + HexFormat.of().toHexDigits(writeId));
    }

    Key credits(long account) {
        return after(account, "+");
    }

    Key funds(long account) {
        return after(account, "$");
    }

    boolean isAccount(Key key) {
        return key.bytes().length == zero.length;
    }

    private Key after(long account, String suffix) {
        return Key.of(new String(account(account).bytes(), StandardCharsets.US_ASCII) + suffix);
    }

    /** One of the counters in an account's group. */
    Key balance(long number, String name) {
        return Key.of("{" + new String(account(number).bytes(), StandardCharsets.US_ASCII) + "}" + name);
    }

    static Key counter(int number) {
        return Key.of("count/" + number);
    }
}
