package io.stillframe.cli;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A node's standard error, written by a thread of its own, so that a reader that is stuck cannot stop the node's loops.
 * A flush waits a moment for that thread, so that the last lines before a halt get out. Once one has waited in vain,
 * none waits until the reader has caught up, and what does not fit in the buffer meanwhile is dropped.
 */
final class LogOutput extends OutputStream {
    static final int BUFFER_BYTES = 1 << 20;

    private static final Duration PATIENCE = Duration.ofMillis(200);

    private final PrintStream target;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private long droppedBytes;
    private boolean unwritten;
    private boolean stuck;

    private LogOutput(PrintStream target) {
        this.target = target;
    }

    static PrintStream inFrontOf(PrintStream target) {
        LogOutput output = new LogOutput(target);
        Thread.ofPlatform().name("log-output").daemon().start(output::drain);
        return new PrintStream(output, true, target.charset());
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (droppedBytes > 0 || buffer.size() + length > BUFFER_BYTES) {
            droppedBytes += length;
        } else {
            buffer.write(bytes, offset, length);
        }
        unwritten = true;
        notifyAll();
    }

    @Override
    public synchronized void flush() {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        try {
            while (unwritten && !stuck) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
                stuck = unwritten && System.nanoTime() - deadlineNanos >= 0;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void drain() {
        try {
            while (true) {
                target.writeBytes(take());
                target.flush();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] take() throws InterruptedException {
        while (buffer.size() == 0 && droppedBytes == 0) {
            unwritten = false;
            stuck = false;
            notifyAll();
            wait();
        }
        if (droppedBytes > 0) {
            String note = "\n(" + droppedBytes + " bytes of this log were dropped while nothing read it)\n";
            buffer.writeBytes(note.getBytes(StandardCharsets.UTF_8));
            droppedBytes = 0;
        }
        byte[] bytes = buffer.toByteArray();
        buffer.reset();
        return bytes;
    }
}
