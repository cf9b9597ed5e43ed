package io.stillframe.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One part of a write. Each step sees the ones before it, and each changed key gets one version. */
public sealed interface Step {
    Key key();

    /** When a step takes effect. Unlike a failed {@link Condition}, a skipped step does not stop the others. */
    enum When {
        ALWAYS,
        IF_ABSENT,
        IF_PRESENT,
        IF_EQUAL
    }

    /**
     * Sets a value, or deletes the key if the value is null.
     *
     * @param expected the value that {@link When#IF_EQUAL} compares with
     * @param returnPrevious whether the result carries the value from before the step
     */
    record Set(Key key, byte @Nullable [] value, When when, byte @Nullable [] expected, boolean returnPrevious)
            implements Step {}

    /** Adds to a decimal 64-bit integer, as Redis does. The result carries the new value. */
    record Increment(Key key, long delta) implements Step {
        /** Only the plain spelling counts, as in Redis: no plus sign, spaces or leading zeros. */
        public static OptionalLong integerIn(byte @Nullable [] value) {
            if (value == null) {
                return OptionalLong.of(0);
            }
            String text = new String(value, US_ASCII);
            try {
                long number = Long.parseLong(text);
                return Long.toString(number).equals(text) ? OptionalLong.of(number) : OptionalLong.empty();
            } catch (NumberFormatException notANumber) {
                return OptionalLong.empty();
            }
        }
    }

    /** The result carries the current value. */
    record Read(Key key) implements Step {}

    static Step put(Key key, byte[] value) {
        return new Set(key, value, When.ALWAYS, null, false);
    }

    static Step delete(Key key) {
        return new Set(key, null, When.ALWAYS, null, false);
    }
}
