package io.stillframe.gateway;

import java.util.Arrays;

/**
 * A Redis glob pattern over bytes: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and backslash escapes. Unlike a
 * regular expression, it never takes longer than the pattern's length times the text's.
 */
final class Glob {
    static final Glob ANYTHING = new Glob(new byte[] {'*'});

    /** Matching runs on a network loop, so its cost must stay small. */
    private static final int BYTES_AFTER_PREFIX_MAX = 256;

    private static final int NO_MATCH = -1;

    private final byte[] pattern;
    private final int prefixLength;

    Glob(byte[] pattern) {
        this.pattern = pattern;
        int length = 0;
        while (length < pattern.length && "*?[\\".indexOf(pattern[length]) < 0) {
            length++;
        }
        prefixLength = length;
        if (pattern.length - prefixLength > BYTES_AFTER_PREFIX_MAX) {
            throw new Refusal(
                    "TOOLARGE a pattern may have at most " + BYTES_AFTER_PREFIX_MAX + " bytes from its first wildcard");
        }
    }

    /** What every match starts with. */
    byte[] prefix() {
        return Arrays.copyOf(pattern, prefixLength);
    }

    boolean matches(byte[] text) {
        int position = 0;
        int afterStar = NO_MATCH;
        int starEnd = 0;
        int index = 0;
        while (index < text.length) {
            if (position < pattern.length && pattern[position] == '*') {
                afterStar = ++position;
                starEnd = index;
                continue;
            }
            position = matchOne(position, text[index++]);
            if (position == NO_MATCH) {
                if (afterStar == NO_MATCH) {
                    return false;
                }
                position = afterStar;
                index = ++starEnd;
            }
        }
        while (position < pattern.length && pattern[position] == '*') {
            position++;
        }
        return position == pattern.length;
    }

    /** Returns the position after the pattern's next element, if that matches the byte. */
    private int matchOne(int position, byte actual) {
        if (position == pattern.length) {
            return NO_MATCH;
        }
        if (pattern[position] == '[') {
            return matchSet(position + 1, actual & 0xff);
        }
        if (pattern[position] == '?') {
            return position + 1;
        }
        int literal = isEscape(position) ? position + 1 : position;
        return pattern[literal] == actual ? literal + 1 : NO_MATCH;
    }

    private int matchSet(int start, int actual) {
        boolean negated = start < pattern.length && pattern[start] == '^';
        int position = negated ? start + 1 : start;
        boolean found = false;
        while (position < pattern.length && pattern[position] != ']') {
            boolean escaped = isEscape(position);
            int first = escaped ? position + 1 : position;
            int last = !escaped && first + 2 < pattern.length && pattern[first + 1] == '-' ? first + 2 : first;
            int from = pattern[first] & 0xff;
            int to = pattern[last] & 0xff;
            found |= actual >= Math.min(from, to) && actual <= Math.max(from, to);
            position = last + 1;
        }
        return found == negated ? NO_MATCH : Math.min(position + 1, pattern.length);
    }

    private boolean isEscape(int position) {
        return pattern[position] == '\\' && position + 1 < pattern.length;
    }
}
