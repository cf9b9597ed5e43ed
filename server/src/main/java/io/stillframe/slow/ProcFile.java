package io.stillframe.slow;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/** Reads the kernel's small files. One that is missing, as for a thread that has ended or on another system, is empty. */
final class ProcFile {
    private ProcFile() {}

    static String text(String path) {
        try (InputStream in = new FileInputStream(path)) {
            StringBuilder text = new StringBuilder();
            byte[] part = new byte[256];
            for (int bytes = in.read(part); bytes > 0; bytes = in.read(part)) {
                text.append(new String(part, 0, bytes, StandardCharsets.ISO_8859_1));
            }
            return text.toString();
        } catch (IOException absent) {
            return "";
        }
    }

    /** The first runs of digits in the text. Those that it lacks are 0. */
    static long[] numbers(String text, int count) {
        long[] numbers = new long[count];
        int next = 0;
        for (int at = 0; at < text.length() && next < count; at++) {
            if (Character.isDigit(text.charAt(at))) {
                numbers[next] = 10 * numbers[next] + text.charAt(at) - '0';
            } else if (at > 0 && Character.isDigit(text.charAt(at - 1))) {
                next++;
            }
        }
        return numbers;
    }
}
