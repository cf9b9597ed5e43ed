package io.stillframe.wal;

import io.stillframe.environment.Environment;
import io.stillframe.runtime.Loop;
import java.io.IOException;
import java.util.concurrent.Executor;

/** Runs the log's I/O off the loop. Each kind has one thread, so its tasks run in order. */
final class LogThreads {
    private final Environment environment;
    private final Loop loop;
    private final Loop strand;
    private final LogDirectory directory;
    private final Executor writer;
    private final Executor reader;
    private final Executor filer;
    private volatile boolean stopped;

    /** Blocking work. It returns what the loop is to do next. */
    interface Task {
        Runnable run() throws IOException;
    }

    LogThreads(Environment environment, Loop loop, Loop strand, LogDirectory directory) {
        this.environment = environment;
        this.loop = loop;
        this.strand = strand;
        this.directory = directory;
        writer = environment.newUrgentWorker("wal-write");
        reader = environment.newWorkers("wal-read", 1);
        filer = environment.newWorkers("wal-files", 1);
    }

    /** What follows runs on the log's strand. */
    void write(Task task) {
        submit(writer, task, strand);
    }

    void read(Task task) {
        submit(reader, task, loop);
    }

    void manageFiles(Task task) {
        submit(filer, task, loop);
    }

    void close() {
        stopped = true;
        directory.close();
    }

    private void submit(Executor thread, Task task, Loop next) {
        if (!stopped) {
            thread.execute(() -> run(task, next));
        }
    }

    private void run(Task task, Loop next) {
        try {
            if (!stopped) {
                next.execute(task.run());
            }
        } catch (DamagedLogException e) {
            fail(e);
        } catch (IOException e) {
            // After a failed sync, the system may have dropped the pages, so trying again would prove nothing.
            fail(new IOException(
                    "The write-ahead log in " + directory + " failed: " + e.getMessage()
                            + ". Nothing that was acknowledged is lost. Free space or repair the disk, then start the"
                            + " node again.",
                    e));
        }
    }

    private void fail(IOException cause) {
        if (!stopped) {
            stopped = true;
            environment.halt(cause);
        }
    }
}
