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
    record Set(
            Key key,
            byte @Nullable [] value,
            When when,
            byte @Nullable [] expected,
            boolean returnPrevious,
            Lifetime lifetime)
            implements Step {
        public Set(Key key, byte @Nullable [] value, When when, byte @Nullable [] expected, boolean returnPrevious) {
            this(key, value, when, expected, returnPrevious, Lifetime.UNLIMITED);
        }
    }

    /** Gives the key's value another lifetime, in a new version. It is skipped if the key has no value. */
    record Expire(Key key, Lifetime lifetime, Only only) implements Step {
        /** What the present lifetime must be like, or the new one beside it. An unlimited one is the latest. */
        public enum Only {
            ALWAYS,
            IF_UNLIMITED,
            IF_LIMITED,
            IF_LATER,
            IF_SOONER,
            IF_LIMITED_AND_SOONER
        }
    }

    /** Adds bytes to the value's end, and keeps its deadline. The result carries the new length, in decimal. */
    record Append(Key key, byte[] suffix) implements Step {}

    /** A step that changes nothing. */
    sealed interface ReadOnly extends Step {}

    /** The result carries the value's {@link Summary}, or null if there is no value. */
    record Inspect(Key key) implements ReadOnly {
        /** A lifetime that an earlier step has given may count from the write's timestamp. */
        public record Summary(int length, Lifetime lifetime) {
            /** Null for a delete. */
            public static @Nullable Summary of(Version version) {
                byte[] value = version.value();
                return value == null ? null : new Summary(value.length, Lifetime.ofDeadline(version.expires()));
            }

            public static Summary decode(byte[] result) {
                ByteReader in = new ByteReader(result);
                return new Summary(in.readInt(), in.readLifetime());
            }

            public byte[] encode() {
                return new ByteWriter(32)
                        .writeVarint(length)
                        .writeLifetime(lifetime)
                        .toBytes();
            }
        }
    }

    /** Adds to a decimal 64-bit integer, as Redis does, and keeps its deadline. The result carries the new value. */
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
    record Read(Key key) implements ReadOnly {}

    static Step put(Key key, byte[] value) {
        return new Set(key, value, When.ALWAYS, null, false);
    }

    static Step put(Key key, byte[] value, Lifetime lifetime) {
        return new Set(key, value, When.ALWAYS, null, false, lifetime);
    }

    static Step expire(Key key, Lifetime lifetime) {
        return new Expire(key, lifetime, lifetime.isUnlimited() ? Expire.Only.IF_LIMITED : Expire.Only.ALWAYS);
    }

    static Step delete(Key key) {
        return new Set(key, null, When.ALWAYS, null, false);
    }
}
