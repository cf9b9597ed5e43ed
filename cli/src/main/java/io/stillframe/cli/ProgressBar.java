package io.stillframe.cli;

import java.io.PrintWriter;

/** One line that is redrawn in place on a terminal. Elsewhere it prints nothing, so that logs stay readable. */
final class ProgressBar implements AutoCloseable {
    private static final int BAR_COLUMNS = 20;
    private static final int LINE_COLUMNS = 79;
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter err;
    private final boolean visible = Boolean.getBoolean("stillframe.terminal");

    ProgressBar(PrintWriter err) {
        this.err = err;
    }

    void show(double fraction, String detail) {
        int filled = Math.clamp(Math.round(fraction * BAR_COLUMNS), 0, BAR_COLUMNS);
        String line = "[" + "#".repeat(filled) + "-".repeat(BAR_COLUMNS - filled) + "] " + Text.percent(fraction) + " "
                + detail;
        draw(line.substring(0, Math.min(line.length(), LINE_COLUMNS)));
    }

    @Override
    public void close() {
        draw("");
    }

    private void draw(String line) {
        if (visible) {
            err.print(ERASE_LINE + line);
            err.flush();
        }
    }
}
