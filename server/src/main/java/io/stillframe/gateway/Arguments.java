package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Takes a command's words one at a time. A missing or bad one throws the {@link Refusal} that Redis gives. */
final class Arguments {
    /** Keywords and numbers are short, and errors quote no more than this of a word. */
    private static final int QUOTED_BYTES_MAX = 128;

    private final List<byte[]> words;
    private int position;

    Arguments(List<byte[]> words) {
        this.words = words;
    }

    int remaining() {
        return words.size() - position;
    }

    boolean hasMore() {
        return remaining() > 0;
    }

    void requireEnd() {
        if (hasMore()) {
            throw Refusal.syntax();
        }
    }

    byte[] bytes() {
        if (!hasMore()) {
            throw Refusal.syntax();
        }
        return words.get(position++);
    }

    /** The start of the next word, as text. */
    String text() {
        byte[] word = bytes();
        return new String(word, 0, Math.min(word.length, QUOTED_BYTES_MAX), StandardCharsets.UTF_8);
    }

    String keyword() {
        return text().toUpperCase(Locale.ROOT);
    }

    /** Takes the next word only if it is this keyword. */
    boolean takeIf(String keyword) {
        if (!hasMore()) {
            return false;
        }
        boolean matches = keyword().equals(keyword);
        position -= matches ? 0 : 1;
        return matches;
    }

    /** The word just taken, as the client wrote it. */
    String previous() {
        position--;
        return text();
    }

    /** The words not yet taken, as Redis quotes them in an error. */
    String quoteRest() {
        StringBuilder quoted = new StringBuilder();
        while (hasMore() && quoted.length() < QUOTED_BYTES_MAX) {
            quoted.append('\'').append(text()).append("' ");
        }
        return quoted.toString();
    }

    /** One end of a span: a key, the resume key after one, or empty for an open end. */
    Key bound() {
        return keyUpTo(Limits.KEY_BYTES_MAX + 1);
    }

    Key key() {
        Key key = keyUpTo(Limits.KEY_BYTES_MAX);
        if (key.isEmpty()) {
            throw new Refusal(ErrorCode.ERR, "a key must have at least one byte");
        }
        return key;
    }

    List<Key> remainingKeys() {
        List<Key> keys = new ArrayList<>(remaining());
        while (hasMore()) {
            keys.add(key());
        }
        return keys;
    }

    long integer() {
        return integer(Refusal.notAnInteger());
    }

    /** Like Redis, takes only the shortest form of a number: no plus sign, spaces or leading zeros. */
    long integer(Refusal otherwise) {
        String text = text();
        try {
            long value = Long.parseLong(text);
            if (Long.toString(value).equals(text)) {
                return value;
            }
            throw otherwise;
        } catch (NumberFormatException _) {
            throw otherwise;
        }
    }

    long integerAtLeast(long least, String problem) {
        Refusal otherwise = new Refusal(ErrorCode.ERR, problem);
        long value = integer(otherwise);
        if (value < least) {
            throw otherwise;
        }
        return value;
    }

    private Key keyUpTo(int bytesMax) {
        byte[] bytes = bytes();
        if (bytes.length > bytesMax) {
            throw new Refusal(ErrorCode.TOOLARGE, "a key of " + bytes.length + " bytes is over the limit of 8 KiB");
        }
        return Key.of(bytes);
    }
}
