package io.stillframe.gateway;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a command typed on one line into words, with Redis's rules for quotes and escapes. */
final class InlineWords {
    private final byte[] line;
    private final int length;
    private final ByteArrayOutputStream word = new ByteArrayOutputStream();
    private int position;

    private InlineWords(byte[] line, int length) {
        this.line = line;
        this.length = length;
    }

    /** Returns null if a quote is left open, or is closed in the middle of a word. */
    static @Nullable List<byte[]> split(byte[] line, int length) {
        return new InlineWords(line, length).readWords(Integer.MAX_VALUE);
    }

    /** The first word of a line that may be incomplete, or an empty one. */
    static byte[] first(byte[] line, int length) {
        List<byte[]> words = new InlineWords(line, length).readWords(1);
        return words == null || words.isEmpty() ? new byte[0] : words.getFirst();
    }

    private @Nullable List<byte[]> readWords(int countMax) {
        List<byte[]> words = new ArrayList<>();
        while (position < length && words.size() < countMax) {
            if (atWordEnd()) {
                position++;
            } else if (readWord()) {
                words.add(word.toByteArray());
                word.reset();
            } else {
                return null;
            }
        }
        return words;
    }

    private boolean readWord() {
        while (!atWordEnd()) {
            byte next = line[position++];
            if (next == '"' || next == '\'') {
                return readQuoted(next) && atWordEnd();
            }
            word.write(next);
        }
        return true;
    }

    private boolean readQuoted(byte quote) {
        while (position < length) {
            byte next = line[position++];
            if (next == quote) {
                return true;
            }
            boolean escapes = next == '\\' && position < length && (quote == '"' || line[position] == '\'');
            word.write(escapes ? readEscape() : next);
        }
        return false;
    }

    private int readEscape() {
        byte code = line[position++];
        if (code == 'x' && isHexDigit(position) && isHexDigit(position + 1)) {
            position += 2;
            return 16 * HexFormat.fromHexDigit(line[position - 2]) + HexFormat.fromHexDigit(line[position - 1]);
        }
        return switch (code) {
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'b' -> '\b';
            case 'a' -> 7;
            default -> code;
        };
    }

    private boolean isHexDigit(int index) {
        return index < length && HexFormat.isHexDigit(line[index]);
    }

    private boolean atWordEnd() {
        return position == length || line[position] == ' ' || (line[position] >= '\t' && line[position] <= '\r');
    }
}
