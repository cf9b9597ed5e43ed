package io.stillframe.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.StillframeException;
import java.util.Arrays;
import java.util.function.Function;

/** What every binary decoder owes to any input. */
public final class Decoding {
    private Decoding() {}

    /** The input is refused as malformed, or gives a value that survives being written and read again. */
    public static <T> void check(byte[] input, Function<byte[], T> decode, Function<T, byte[]> encode) {
        T value;
        try {
            value = decode.apply(input);
        } catch (StillframeException refused) {
            return;
        }
        byte[] written = encode.apply(value);
        byte[] rewritten = encode.apply(decode.apply(written));
        // A map's entries may be written in any order.
        Arrays.sort(written);
        Arrays.sort(rewritten);
        assertThat(rewritten).isEqualTo(written);
    }
}
