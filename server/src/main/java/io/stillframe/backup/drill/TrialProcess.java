package io.stillframe.backup.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.archive.format.KeyCommand;
import io.stillframe.archive.format.KeySource;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Trial} in a process of its own. The process ends when its input is closed, and so when this one dies. The shell
 * around it makes its folder, and deletes that however it has ended.
 */
public final class TrialProcess implements Trials.Running {
    public static final String FOLDER_PREFIX = "stillframe-drill-";

    /** Marks the lines that are {@link News}, among the process's log. */
    public static final String NEWS_PREFIX = "drill news: ";

    private static final int LOG_LINES_KEPT = 3;
    private static final Duration POLL = Duration.ofMillis(200);

    /** Whoever asked for the trial may have lost interest without a word, as a metadata leader that has died. */
    private static final Duration ABANDONED_AFTER = Duration.ofMinutes(1);

    /** In a session of its own, a kill of the command's process group spares the shell. */
    private static final String AT_FULL_SPEED = "exec $(command -v setsid) /bin/sh -c \"$0\" drill \"$@\"";

    /** It stays in the node's session, since Linux may weigh sessions equally however nice they are. */
    private static final String BESIDE_A_NODE =
            "echo 1000 2>/dev/null >/proc/$$/oom_score_adj; ionice -c 3 -p $$ 2>/dev/null;"
                    + " exec nice -n 19 /bin/sh -c \"$0\" drill \"$@\"";

    private static final String CLEANING_UP =
            "trap : HUP INT TERM PIPE; ulimit -c 0; mkdir -m 700 -- \"$2\" || exit; \"$1\" backup drill-nodes; rm -rf -- \"$2\"";

    private static final String HEAP_BESIDE_A_NODE = "512m";

    /**
     * The process's input, which is a pipe since other users can read a command line.
     *
     * @param keyPlace see {@link KeySource}
     * @param besideANode whether it must go unnoticed by a node that serves on this machine
     */
    public record Order(
            String uri, @Nullable String keyPlace, @Nullable String keyCommand, boolean besideANode, Trial trial) {}

    /** A line of its output. {@code holdTag} is in the name of each hold that its nodes leave in the collection. */
    public record News(
            double progress,
            @Nullable String holdTag,
            Trial.@Nullable Result result,
            @Nullable String error) {}

    private final Order order;
    private final Process process;
    private final CompletableFuture<Trial.Result> result = new CompletableFuture<>();
    private volatile News news = new News(0, null, null, null);
    private volatile long askedAtNanos = System.nanoTime();

    private TrialProcess(Order order, Process process) {
        this.order = order;
        this.process = process;
    }

    /** Trials of a collection, each in a new folder under {@code scratch}. */
    public static Trials of(String uri, @Nullable String keyPlace, KeySource keys, Path scratch, boolean besideANode) {
        KeyCommand command = keys.command();
        return trial ->
                start(new Order(uri, keyPlace, command == null ? null : command.text(), besideANode, trial), scratch);
    }

    /** The nodes are about to die, or have, and their holds would keep backups from being pruned for a day. */
    public static void releaseHolds(String uri, @Nullable String holdTag) {
        if (holdTag == null) {
            return;
        }
        try (Destination destination = Destinations.open(uri)) {
            ReaderHolds holds = new ReaderHolds(destination);
            holds.live(0).stream()
                    .map(ReaderHolds.Hold::reader)
                    .filter(reader -> reader.contains(holdTag))
                    .forEach(reader -> {
                        holds.expire(reader);
                        holds.release(reader);
                    });
        } catch (ArchiveException _) {
            // A hold expires by itself, and a collection that is read-only has none.
        }
    }

    private static TrialProcess start(Order order, Path scratch) {
        try {
            Path folder = scratch.toAbsolutePath().resolve(FOLDER_PREFIX + UUID.randomUUID());
            ProcessBuilder builder = new ProcessBuilder(
                            "/bin/sh",
                            "-c",
                            order.besideANode() ? BESIDE_A_NODE : AT_FULL_SPEED,
                            CLEANING_UP,
                            Path.of(System.getProperty("stillframe.home", ""), "bin", "stillframe")
                                    .toString(),
                            folder.toString())
                    .redirectErrorStream(true);
            builder.environment().put("TMPDIR", folder.toString());
            if (order.besideANode()) {
                builder.environment().put("STILLFRAME_HEAP", HEAP_BESIDE_A_NODE);
                builder.environment().put("STILLFRAME_GC", "Serial");
                builder.environment().remove("STILLFRAME_JAVA_OPTS");
            }
            TrialProcess trial = new TrialProcess(order, builder.start());
            Thread.ofPlatform().daemon().name("drill").start(trial::follow);
            return trial;
        } catch (IOException e) {
            throw new StillframeException(ErrorCode.ERR, "cannot start a drill's nodes in " + scratch + ": " + e);
        }
    }

    @Override
    public Trial.@Nullable Result poll() {
        askedAtNanos = System.nanoTime();
        try {
            return result.get(POLL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            return null;
        } catch (ExecutionException e) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    String.valueOf(e.getCause() == null ? e : e.getCause().getMessage()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the drill was interrupted");
        }
    }

    @Override
    public double progress() {
        return news.progress();
    }

    @Override
    public void abandon() {
        closeInput();
    }

    @Override
    public void close() {
        closeInput();
        result.handle((_, _) -> this).join();
    }

    /** The result comes only once the folder has gone. */
    private void follow() {
        Deque<String> log = new ArrayDeque<>();
        sendOrder();
        try (BufferedReader lines = process.inputReader(UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                int at = line.indexOf(NEWS_PREFIX);
                if (at >= 0) {
                    news = Json.fromBytes(
                            line.substring(at + NEWS_PREFIX.length()).getBytes(UTF_8), News.class);
                } else if (log.add(line) && log.size() > LOG_LINES_KEPT) {
                    log.remove();
                }
                if (System.nanoTime() - askedAtNanos > ABANDONED_AFTER.toNanos()) {
                    closeInput();
                }
            }
        } catch (IOException | RuntimeException e) {
            log.add(e.toString());
        }
        closeInput();
        process.onExit().join();
        if (news.result() != null) {
            result.complete(news.result());
        } else if (news.error() != null) {
            result.completeExceptionally(new IOException("the restore failed: " + news.error()));
        } else {
            releaseHolds(order.uri(), news.holdTag());
            result.completeExceptionally(
                    new IOException("the drill's nodes stopped before the end. " + String.join(" ", log)));
        }
    }

    private void sendOrder() {
        try {
            OutputStream input = process.getOutputStream();
            input.write(Json.toBytes(order));
            input.write('\n');
            input.flush();
        } catch (IOException _) {
            // It has died, and its output says why.
        }
    }

    private void closeInput() {
        try {
            process.getOutputStream().close();
        } catch (IOException _) {
            // Then nobody reads it any more.
        }
    }
}
