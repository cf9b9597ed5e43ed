package io.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.backup.drill.Drill;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.drill.TrialProcess;
import io.stillframe.backup.drill.TrialProcess.News;
import io.stillframe.protocol.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** The other end of a {@link TrialProcess}. Its temporary folder is its own, and is deleted when it ends. */
@Command(name = "drill-nodes", hidden = true, description = "Run the throw-away nodes of 'backup drill'.")
final class DrillNodesCommand extends Action {
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

    private volatile @Nullable String holdTag;

    @Override
    void run() throws IOException, InterruptedException {
        Path folder = Path.of(System.getProperty("java.io.tmpdir"));
        if (!String.valueOf(folder.getFileName()).startsWith(TrialProcess.FOLDER_PREFIX)) {
            throw badUsage("this is a part of 'backup drill'. Run that instead.");
        }
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        String line = input.readLine();
        if (line == null) {
            return;
        }
        TrialProcess.Order order = Json.fromBytes(line.getBytes(UTF_8), TrialProcess.Order.class);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(order.uri())));
        Thread.ofPlatform().daemon().start(() -> exitAtEndOf(input));
        try {
            DrillFolder.occupy(folder);
            Trial.Result result = new TrialRun(order, folder)
                    .run(tag -> holdTag = tag, progress -> tell(new News(progress, holdTag, null, null)));
            tell(new News(1, holdTag, result, null));
        } catch (IOException | RuntimeException e) {
            tell(new News(0, holdTag, null, Drill.causeOf(e)));
        }
    }

    private static void tell(News news) {
        System.out.writeBytes((TrialProcess.NEWS_PREFIX + toJson(news) + "\n").getBytes(UTF_8));
        System.out.flush();
    }

    private static void exitAtEndOf(BufferedReader input) {
        try {
            input.transferTo(Writer.nullWriter());
        } catch (IOException _) {
            // The input has ended all the same.
        }
        System.exit(1);
    }

    /** Nothing of the nodes is worth saving, and a collection that hangs must not keep their data on the disk. */
    private void leave(String uri) {
        try {
            var _ = Thread.ofPlatform()
                    .start(() -> TrialProcess.releaseHolds(uri, holdTag))
                    .join(RELEASE_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        Runtime.getRuntime().halt(0);
    }
}
