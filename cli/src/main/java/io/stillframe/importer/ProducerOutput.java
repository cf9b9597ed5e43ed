package io.stillframe.importer;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;

/** What a shell command prints. It ends only if the command has succeeded, and else fails in place of ending. */
public final class ProducerOutput extends InputStream {
    /**
     * The JDK closes the pipe when its child ends, whoever still writes, so {@code cat} keeps that child until the last writer has
     * gone. A plain shell would hide the failure of all but the last program of a pipeline or a list, and even {@code -e} hides
     * those in substitutions and in the background. Status 141 is that of a program whose reader has had enough.
     */
    private static final String WRAPPER = """
            failed=0
            trap 'failed=1' USR1
            bash -E -e -o pipefail -c '
              trap "((\\$? == 141 || BASH_SUBSHELL == 0)) || kill -USR1 $PPID" ERR
              trap "for job in \\$(jobs -p); do wait \\$job || exit \\$?; done" EXIT
              eval "set --; $1"' bash "$1" | cat || exit
            exit $failed
            """;

    private final Process process;

    public ProducerOutput(String command) throws IOException {
        process = new ProcessBuilder("bash", "-o", "pipefail", "-c", WRAPPER, "bash", command)
                .redirectInput(Redirect.INHERIT)
                .redirectError(Redirect.INHERIT)
                .start();
    }

    @Override
    public int read() throws IOException {
        return checked(process.getInputStream().read());
    }

    @Override
    public int read(byte[] into, int at, int length) throws IOException {
        return checked(process.getInputStream().read(into, at, length));
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroy);
        process.destroy();
    }

    private int checked(int read) throws IOException {
        try {
            if (read < 0 && process.waitFor() != 0) {
                throw BadInput.of("the command ended with status " + process.exitValue() + ", so rows may be missing");
            }
            return read;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("waiting for the command");
        }
    }
}
