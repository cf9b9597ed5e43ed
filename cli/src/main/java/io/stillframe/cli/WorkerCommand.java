package io.stillframe.cli;

import io.stillframe.archive.Archive;
import io.stillframe.archive.KeyChange;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.KeySource;
import io.stillframe.backup.drill.TrialProcess;
import io.stillframe.backup.tasks.Answer;
import io.stillframe.backup.tasks.BackupWorker;
import io.stillframe.backup.tasks.Task;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "worker",
        description =
                "Merge, read back and drill for a schedule with --merge or --drill, in place of its nodes, until stopped. Needs no cluster.")
final class WorkerCommand extends BackupCommands.OnCollection {
    private static final int EXCHANGES_PER_KEY_CHECK = 5;
    private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(5);

    @Option(names = "--scratch", paramLabel = "DIR", description = DrillCommand.SCRATCH_HELP)
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    private final MergeThreads threads = MergeThreads.ofThisProcess();
    private final CountDownLatch stopping = new CountDownLatch(1);
    private final CountDownLatch stopped = new CountDownLatch(1);
    private @Nullable String lastTrouble;

    @Override
    void run(Archive given) throws InterruptedException {
        DrillFolder.sweep(scratch);
        given.ownership().requirePresentKey();
        RandomGenerator random = new SecureRandom();
        String name = "%d-%08x".formatted(ProcessHandle.current().pid(), random.nextInt());
        answer(
                Map.of("worker", name),
                () -> "Worker " + name + " serves " + collection.uri() + " until it is stopped.");
        Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
        Executor executor = threads.start();
        KeySource keys = collection.source();
        String place = null;
        try {
            do {
                try (Archive archive =
                        place == null ? collection.open() : KeyFileOption.open(collection.uri(), keys.read(place))) {
                    serve(
                            archive,
                            new BackupWorker(
                                    name,
                                    archive,
                                    TrialProcess.of(
                                            collection.uri(),
                                            place == null ? collection.keyFile() : place,
                                            keys,
                                            scratch,
                                            false),
                                    executor,
                                    threads.count(),
                                    threads.readAheadBytes(),
                                    random,
                                    this::onAnswer));
                    place = placeOfNextKey(archive, keys);
                } catch (ArchiveException failure) {
                    noteTrouble(failure.getMessage());
                }
            } while (pause());
        } finally {
            stopped.countDown();
        }
    }

    /** Returns when it is stopped, or the collection's key has changed. */
    private void serve(Archive archive, BackupWorker worker) throws InterruptedException {
        int exchanges = 0;
        do {
            try {
                if (exchanges++ % EXCHANGES_PER_KEY_CHECK == 0
                        && !archive.ownership().hasGivenKey()) {
                    archive.requireExists();
                    break;
                }
                worker.exchange(Moment.nanosOf(Instant.now()));
            } catch (ArchiveException failure) {
                noteTrouble(failure.getMessage());
            }
        } while (pause());
        worker.leave();
    }

    /** Null unless this machine has the collection's new key. The given file may then come to hold it. */
    private @Nullable String placeOfNextKey(Archive archive, KeySource keys) {
        KeyChange change = archive.ownership().keyChange(keys::read).orElse(null);
        if (change != null && change.atHand()) {
            return change.keyFile();
        }
        if (change != null) {
            noteTrouble("the collection's key has been changed to " + change.keyId()
                    + ". Start the worker again with that key");
        }
        return null;
    }

    private void onAnswer(Task task, Answer answer) {
        if (answer instanceof Answer.Failed failed) {
            noteTrouble(failed.trouble().reason());
        } else if (answer instanceof Answer.Planned plan && plan.slices() > 0) {
            noteNews("Merging " + plan.id() + ": " + plan.slicesLeft().size() + " of " + plan.slices()
                    + " slices are left.");
        } else if (answer instanceof Answer.Restored restored) {
            noteNews("Restored " + Text.bytes(restored.result().bytes()) + " for a drill.");
        } else if (task instanceof Task.CompleteMerge merge) {
            noteNews("Merged " + merge.id() + ".");
        }
    }

    private synchronized void noteTrouble(@Nullable String trouble) {
        if (!Objects.equals(trouble, lastTrouble)) {
            noteNews("Warning: " + trouble + ".");
        }
        lastTrouble = trouble;
    }

    private synchronized void noteNews(String news) {
        lastTrouble = null;
        note(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + news);
    }

    /** False once it is to stop. */
    private boolean pause() throws InterruptedException {
        return !stopping.await(BackupWorker.PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void stop() {
        stopping.countDown();
        try {
            var _ = stopped.await(LEAVE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
