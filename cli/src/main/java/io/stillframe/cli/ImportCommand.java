package io.stillframe.cli;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.importer.Declared;
import io.stillframe.importer.ImportFile;
import io.stillframe.importer.ProducerOutput;
import io.stillframe.importer.Sender;
import io.stillframe.importer.SortLimits;
import io.stillframe.importer.SortedRows;
import io.stillframe.importer.Spaces;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Load a file's keys and values, all at once or not at all.",
            "No live key may lie between its least and greatest. Run it again to resume."
        })
final class ImportCommand extends ClusterAction {
    static final Path STANDARD_INPUT = Path.of("-");
    static final String IN_BACKGROUND = "--in-background-for";

    @Parameters(
            paramLabel = "FILE",
            arity = "0..1",
            description =
                    "JSON lines as 'backup dump' prints them, or CSV with the columns key and value. - is standard input. A pipe needs --rows.")
    @Nullable
    Path file;

    @Option(
            names = "--run",
            paramLabel = "COMMAND",
            description = "In place of FILE: import what this shell command prints, if it succeeds.")
    @Nullable
    String producer;

    @Option(
            names = "--rows",
            paramLabel = "N",
            description = "Import nothing unless there are exactly this many rows, without the header.")
    @Nullable
    Long rowCount;

    @Option(
            names = "--header-line",
            paramLabel = "N",
            description = "The CSV header is on this line. Leave out all above it, even what could be a row.")
    @Nullable
    Integer headerLine;

    @Option(
            names = "--spaces",
            paramLabel = "HOW",
            description =
                    "For spaces around a CSV field without quotes: keep, trim, or check, which keeps those of a value and refuses those of a key. Default: check.")
    Spaces spaces = Spaces.CHECK;

    @Option(
            names = "--detach",
            description = "Return once the job has started. A process on this machine goes on sending the rows.")
    boolean detach;

    /** For {@link DetachedImport}: what to call the file on standard input. */
    @Option(names = IN_BACKGROUND, hidden = true)
    @Nullable
    String backgroundName;

    @Override
    void run() throws IOException, InterruptedException {
        if ((file == null) == (producer == null)) {
            throw badUsage("give either a FILE or --run COMMAND.");
        }
        cluster().servingNode(); // A wrong address should not cost the time that the file takes.
        if (detach) {
            DetachedImport.start(this);
            return;
        }
        try (SortedRows rows = sort()) {
            JobInfo job =
                    cluster().call(new ImportCalls.StartImport(Remote.newRequestId(), rows.span(), rows.describe()));
            if (job.doneBytes() > 0) {
                note("Resuming job " + job.job() + ", which has loaded " + Text.bytes(job.doneBytes()) + ".");
            }
            if (backgroundName != null) {
                JobWatch.answer(this, job, /* detach= */ true);
                JobWatch.requireComplete(send(rows, job));
            } else {
                JobWatch.answer(this, send(rows, job), /* detach= */ false);
            }
        }
    }

    @Override
    boolean isRelayed() {
        return backgroundName != null;
    }

    String fileName() {
        if (backgroundName != null) {
            return backgroundName;
        }
        if (file == null) {
            return "the output of --run";
        }
        return file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
    }

    private SortedRows sort() throws IOException {
        try {
            if (file != null) {
                return sort(file);
            }
            try (InputStream output = new ProducerOutput(requireNonNull(producer))) {
                return sort(output, false, 0);
            }
        } catch (StillframeException refusal) {
            throw new Failure(fileName() + ": " + refusal.getMessage() + ". Nothing was imported.");
        }
    }

    private SortedRows sort(Path path) throws IOException {
        boolean piped = path.equals(STANDARD_INPUT);
        File source = (piped ? Path.of("/dev/stdin") : path).toFile();
        boolean isFile = source.isFile();
        long size = source.length();
        long modified = source.lastModified();
        try (InputStream in = piped ? System.in : new FileInputStream(source)) {
            SortedRows rows = sort(in, !isFile, size);
            if (isFile && (source.length() != size || source.lastModified() != modified)) {
                rows.close();
                throw new StillframeException(
                        ErrorCode.ERR, "it changed while it was read. Wait for the program that writes it to end");
            }
            return rows;
        }
    }

    private SortedRows sort(InputStream source, boolean isPipe, long size) throws IOException {
        try (ProgressBar bar = new ProgressBar(err())) {
            Declared declared = new Declared(spaces, rowCount, headerLine);
            return ImportFile.sort(source, isPipe, declared, SortLimits.ofThisProcess(), new Reading(bar, size));
        }
    }

    private JobInfo send(SortedRows rows, JobInfo job) throws InterruptedException {
        Thread advice = new Thread(() -> note(
                ("Job %d may not have ended, and its keys stay closed until it has. Run this command again to resume it,"
                                + " or undo it with: stillframe job cancel %<d")
                        .formatted(job.job())));
        Runtime.getRuntime().addShutdownHook(advice);
        try (Sender sender = new Sender(rows, job.job(), cluster()::callNode, this::note)) {
            JobInfo ended = JobWatch.await(
                    cluster(), job, err(), () -> sender.advance(cluster().servingNode()));
            Runtime.getRuntime().removeShutdownHook(advice);
            return ended;
        }
    }

    private final class Reading implements ImportFile.Listener {
        private static final long BYTES_PER_REDRAW = 4 << 20;

        private final ProgressBar bar;

        /** 0 for a pipe. */
        private final long size;

        private long shownBytes;

        Reading(ProgressBar bar, long size) {
            this.bar = bar;
            this.size = size;
        }

        @Override
        public void onRead(long bytes) {
            if (bytes - shownBytes >= BYTES_PER_REDRAW) {
                shownBytes = bytes;
                bar.show(size == 0 ? 0 : (double) bytes / size, "sorting, " + Text.bytes(bytes) + " read");
            }
        }

        @Override
        public void onChecked(double fraction) {
            bar.show(fraction, "looking for repeated keys");
        }

        @Override
        public void onNote(String note) {
            note(note);
        }
    }
}
