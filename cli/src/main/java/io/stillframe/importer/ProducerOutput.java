package io.stillframe.importer;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;

/** What a shell command prints. It ends only if the command has succeeded, and else fails in place of ending. */
public final class ProducerOutput extends InputStream {
    private final Process process;

    /** A plain shell would hide the failure of all but the last program of a pipeline or a list. */
    public ProducerOutput(String command) throws IOException {
        process = new ProcessBuilder("bash", "-e", "-o", "pipefail", "-c", command)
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
