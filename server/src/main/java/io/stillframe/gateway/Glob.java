package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * A Redis glob pattern over bytes: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and backslash escapes. Matching
 * runs on a network loop, so it reads each byte of a text once, and follows all ways through the pattern together.
 *
 * <p>An <i>element</i> is what matches one byte after the prefix. Bit n of a set of states means that n elements have matched.
 */
final class Glob {
    static final Glob ANYTHING = new Glob(new byte[] {'*'});

    /** It keeps a set of states within a few words. */
    private static final int BYTES_AFTER_PREFIX_MAX = 256;

    private final byte[] pattern;
    private final int prefixLength;
    private final int elementCount;

    /** The states that a star follows, which any byte keeps. */
    private final long[] starred;

    /** For each value of a byte, the states whose next element matches it. */
    private final long[][] advancing;

    Glob(byte[] pattern) {
        this.pattern = pattern;
        int length = 0;
        while (length < pattern.length && "*?[\\".indexOf(pattern[length]) < 0) {
            length++;
        }
        prefixLength = length;
        if (pattern.length - prefixLength > BYTES_AFTER_PREFIX_MAX) {
            throw new Refusal(
                    ErrorCode.TOOLARGE,
                    "a pattern may have at most " + BYTES_AFTER_PREFIX_MAX + " bytes from its first wildcard");
        }
        starred = new long[(pattern.length - prefixLength) / Long.SIZE + 1];
        advancing = new long[1 << Byte.SIZE][starred.length];
        elementCount = readElements();
    }

    /** What every match starts with. */
    byte[] prefix() {
        return Arrays.copyOf(pattern, prefixLength);
    }

    boolean matches(byte[] text) {
        return text.length >= prefixLength
                && Arrays.equals(text, 0, prefixLength, pattern, 0, prefixLength)
                && matchesAfterPrefix(text.length, index -> text[index] & 0xff);
    }

    boolean matchesAfterPrefix(int length, IntUnaryOperator unsignedByteAt) {
        long[] states = new long[starred.length];
        set(states, 0);
        boolean endsInStar = has(starred, elementCount);
        for (int index = prefixLength; index < length && !(endsInStar && has(states, elementCount)); index++) {
            long[] matching = advancing[unsignedByteAt.applyAsInt(index)];
            long carry = 0;
            for (int word = 0; word < states.length; word++) {
                long advanced = states[word] & matching[word];
                states[word] = (states[word] & starred[word]) | (advanced << 1) | carry;
                carry = advanced >>> (Long.SIZE - 1);
            }
        }
        return has(states, elementCount);
    }

    /** Returns how many there are. */
    private int readElements() {
        int count = 0;
        int position = prefixLength;
        while (position < pattern.length) {
            if (pattern[position] == '*') {
                set(starred, count);
                position++;
                continue;
            }
            BitSet values = new BitSet();
            position = readElement(position, values);
            int element = count++;
            values.stream().forEach(value -> set(advancing[value], element));
        }
        return count;
    }

    /** Sets the values of the bytes that the element matches, and returns the position after it. */
    private int readElement(int position, BitSet values) {
        if (pattern[position] == '[') {
            return readSet(position + 1, values);
        }
        if (pattern[position] == '?') {
            values.set(0, advancing.length);
            return position + 1;
        }
        int literal = isEscape(position) ? position + 1 : position;
        values.set(pattern[literal] & 0xff);
        return literal + 1;
    }

    private int readSet(int start, BitSet values) {
        boolean negated = start < pattern.length && pattern[start] == '^';
        int position = negated ? start + 1 : start;
        while (position < pattern.length && pattern[position] != ']') {
            boolean escaped = isEscape(position);
            int first = escaped ? position + 1 : position;
            int last = !escaped && first + 2 < pattern.length && pattern[first + 1] == '-' ? first + 2 : first;
            int from = pattern[first] & 0xff;
            int to = pattern[last] & 0xff;
            values.set(Math.min(from, to), Math.max(from, to) + 1);
            position = last + 1;
        }
        if (negated) {
            values.flip(0, advancing.length);
        }
        return Math.min(position + 1, pattern.length);
    }

    private static void set(long[] states, int state) {
        states[state / Long.SIZE] |= 1L << (state % Long.SIZE);
    }

    private static boolean has(long[] states, int state) {
        return (states[state / Long.SIZE] & (1L << (state % Long.SIZE))) != 0;
    }

    private boolean isEscape(int position) {
        return pattern[position] == '\\' && position + 1 < pattern.length;
    }
}
