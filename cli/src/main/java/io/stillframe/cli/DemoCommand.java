package io.stillframe.cli;

import io.stillframe.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Back up a throw-away cluster under traffic, and restore it. Takes about a minute.")
final class DemoCommand extends Action {
    private static final int RATE_PER_CORE = 500;
    private static final int RATE_MAX = 10_000;

    @Option(names = "--keys", paramLabel = "N", description = "How many keys to load. Default: ${DEFAULT-VALUE}.")
    int keys = 200_000;

    @Option(names = "--rate", paramLabel = "N", description = "Operations a second. Default here: ${DEFAULT-VALUE}.")
    int rate = Math.min(RATE_MAX, RATE_PER_CORE * Runtime.getRuntime().availableProcessors());

    @Override
    void run() throws IOException, InterruptedException {
        if (keys < Demo.RANGES_AFTER || rate < 1 || rate > 1_000_000) {
            throw badUsage("--keys must be at least " + Demo.RANGES_AFTER + ", and --rate from 1 to 1000000.");
        }
        CompletableFuture<Boolean> cleanedUp = new CompletableFuture<>();
        interruptOnShutdown(cleanedUp);
        try {
            Demo.Result result = runIn(Files.createTempDirectory("stillframe-demo-"));
            answer(result, () -> text(result));
            if (!result.isExact()) {
                throw new Failure("the demo found a difference or a wrong answer. This is a bug: please report it.");
            }
        } finally {
            cleanedUp.complete(true);
        }
    }

    private Demo.Result runIn(Path dir) throws IOException, InterruptedException {
        try {
            return new Demo(dir, keys, rate, err()).run();
        } finally {
            Thread.interrupted(); // Otherwise Ctrl-C would cut the cleaning up short too.
            Demo.stopClusters(dir);
            Folders.deleteTree(dir);
        }
    }

    /** The demo's own thread cleans up, since only it knows that no node is just being started. */
    private void interruptOnShutdown(CompletableFuture<Boolean> cleanedUp) {
        Thread demo = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!cleanedUp.isDone()) {
                note("The demo was interrupted, and is cleaning up.");
                demo.interrupt();
            }
            cleanedUp.join();
        }));
    }

    private static String text(Demo.Result result) {
        Table latency = new Table("", "WRITE P99, WORST 5 S", "LONGEST STALL");
        addRow(latency, "Without a backup", result.withoutBackup());
        addRow(latency, "During backups and splits", result.withBackup());
        Table fingerprints = new Table("", "FINGERPRINT", "KEYS")
                .row(
                        "Source, at the last backup",
                        result.source().fingerprint(),
                        Text.count(result.source().keys()))
                .row(
                        "Restored cluster",
                        result.restored().fingerprint(),
                        Text.count(result.restored().keys()));
        return "\n" + latency + "\n\n" + Text.count(result.operations()) + " operations, " + result.errors()
                + " errors, " + result.wrongAnswers() + " wrong answers.\n\n" + fingerprints + "\n\n"
                + (result.fingerprintsMatch() ? "The fingerprints match." : "The fingerprints DIFFER.") + "\n"
                + WorkloadText.books(result.books());
    }

    private static void addRow(Table table, String label, Demo.Phase phase) {
        table.row(
                label,
                Text.decimal(phase.worstWindowWriteP99Ms()) + " ms",
                Text.decimal(phase.longestStallMs()) + " ms");
    }
}
