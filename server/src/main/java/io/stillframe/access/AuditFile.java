package io.stillframe.access;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.stillframe.disk.Folders;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends events to a file, on a thread of its own. Those that find no room are counted, and the count is logged. */
public final class AuditFile implements AuditLog, AutoCloseable {
    static final int WAITING_MAX = 4096;

    /** A caller's refusals are logged up to this many at once, and then one a second, so they cannot push all else out. */
    static final int REFUSALS_BURST = 1000;

    private static final long REFUSAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long FILE_BYTES_MAX = 64 << 20;
    private static final int OLD_FILES = 7;
    private static final Duration WRITE_PERIOD = Duration.ofMillis(100);
    private static final Duration COUNT_PERIOD = Duration.ofSeconds(5);
    private static final Duration HANG_TIME = Duration.ofSeconds(2);

    /** A line that must be saved is kept aside if the file has not taken it by then. */
    private static final Duration PATIENCE = Duration.ofMillis(200);

    private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(3);

    static final FileAttribute<?> CLOSED_TO_OTHERS =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----"));

    private record Line(Supplier<String> text, CompletableFuture<Void> synced) {
        static Line of(AuditEvent event) {
            Instant time = Instant.now();
            return new Line(() -> event.toLine(time), new CompletableFuture<>());
        }
    }

    private final Path file;
    private final @Nullable PendingLines pending;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("audit-log").daemon().factory());

    // These three are guarded by this object, which is never held for a write.
    private final List<Line> waiting = new ArrayList<>();
    private final Map<String, Long> omitted = new TreeMap<>();
    private final Map<String, Long> refusalsPaidUntilNanos = new HashMap<>();

    // These belong to the thread.
    private boolean isNameSynced;
    private List<Line> unsynced = List.of();
    private boolean hasCheckedEnd;
    private ByteBuffer unwritten = ByteBuffer.allocate(0);
    private long countedNanos = System.nanoTime();

    private volatile long triedNanos = System.nanoTime();
    private volatile boolean writing;
    private volatile boolean closing;
    private volatile @Nullable String failure;

    public AuditFile(Path file) {
        this(file, null);
    }

    /** Lines that must be saved while the file hangs or fails wait in {@code pendingFolder}, through restarts too. */
    public AuditFile(Path file, @Nullable Path pendingFolder) {
        this.file = file;
        pending = pendingFolder == null ? null : new PendingLines(pendingFolder);
        if (pending != null) {
            pending.recover(text -> {
                waiting.add(new Line(() -> text, new CompletableFuture<>()));
                return waiting.getLast().synced();
            });
        }
        var _ = thread.scheduleWithFixedDelay(this::write, 0, WRITE_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public synchronized void record(AuditEvent event) {
        boolean hasRoom = event.isRefusal()
                ? waiting.size() < WAITING_MAX / 2 && tryPayForRefusal(event.who())
                : waiting.size() < WAITING_MAX;
        if (hasRoom) {
            waiting.add(Line.of(event));
        } else {
            omitted.merge(event.who(), 1L, Long::sum);
        }
    }

    @Override
    public CompletableFuture<Void> save(AuditEvent event) {
        return Futures.attempt(() -> save(Line.of(event), event.who()))
                .orTimeout(SAVE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(_ -> Futures.failed(
                        ErrorCode.UNAVAILABLE, describe(Objects.requireNonNullElse(failure, "it hangs"))));
    }

    private CompletableFuture<Void> save(Line line, String who) {
        synchronized (this) {
            if (waiting.size() < WAITING_MAX) {
                waiting.add(line);
                thread.execute(this::write);
            } else {
                omitted.merge(who, 1L, Long::sum);
            }
        }
        CompletableFuture<Void> saved = line.synced().copy();
        if (pending != null) {
            PendingLines aside = pending;
            saved.copy()
                    .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionallyCompose(_ -> aside.keep(line.text().get(), line.synced()))
                    .thenAccept(saved::complete);
        }
        return saved;
    }

    /** Each continues a sentence that starts with the writer's name. */
    public List<String> warnings() {
        String problem = writing && System.nanoTime() - triedNanos > HANG_TIME.toNanos() ? "it hangs" : failure;
        return problem == null ? List.of() : List.of(describe(problem));
    }

    private String describe(String problem) {
        return "cannot write its audit log, " + file + ": " + problem;
    }

    /** Writes what waits, unless the file hangs. */
    @Override
    public void close() {
        closing = true;
        thread.execute(this::write);
        thread.shutdown();
        try {
            var _ = thread.awaitTermination(HANG_TIME.plusSeconds(1).toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean tryPayForRefusal(String who) {
        long now = System.nanoTime();
        long owedNanos = Math.max(0, refusalsPaidUntilNanos.getOrDefault(who, now) - now) + REFUSAL_NANOS;
        boolean affordable = owedNanos <= REFUSALS_BURST * REFUSAL_NANOS;
        if (affordable) {
            refusalsPaidUntilNanos.put(who, now + owedNanos);
        }
        return affordable;
    }

    private synchronized List<Line> takeWaiting() {
        List<Line> taken = List.copyOf(waiting);
        waiting.clear();
        return taken;
    }

    private synchronized Map<String, Long> takeOmitted() {
        Map<String, Long> taken = new TreeMap<>(omitted);
        omitted.clear();
        return taken;
    }

    private void write() {
        triedNanos = System.nanoTime();
        try {
            append();
            StringBuilder lines = new StringBuilder();
            unsynced = takeWaiting();
            unsynced.forEach(line -> lines.append(line.text().get()));
            if (closing || System.nanoTime() - countedNanos >= COUNT_PERIOD.toNanos()) {
                countedNanos = System.nanoTime();
                takeOmitted()
                        .forEach((who, events) ->
                                lines.append(AuditEvent.omission(who, events).toLine(Instant.now())));
            }
            unwritten = US_ASCII.encode(lines.toString());
            append();
            failure = null;
        } catch (IOException e) {
            failure = e.toString();
        } finally {
            writing = false;
        }
    }

    /** The file is opened each time, so that another program may move it away. */
    private void append() throws IOException {
        if (!unwritten.hasRemaining()) {
            return;
        }
        writing = true;
        if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) && Files.size(file) >= FILE_BYTES_MAX) {
            rotate();
        }
        try (FileChannel channel = FileChannel.open(file, Set.of(CREATE, APPEND), CLOSED_TO_OTHERS)) {
            isNameSynced &= !Files.isRegularFile(file) || channel.size() > 0;
            if (!hasCheckedEnd && endsInsideLine()) {
                channel.write(US_ASCII.encode("\n"));
            }
            hasCheckedEnd = true;
            while (unwritten.hasRemaining()) {
                channel.write(unwritten);
            }
            if (Files.isRegularFile(file)) {
                channel.force(false);
                syncName();
            }
        }
        unsynced.forEach(line -> line.synced().complete(null));
    }

    private void syncName() throws IOException {
        if (!isNameSynced) {
            Path real = file.toRealPath();
            Folders.syncOrFileSystem(real.resolveSibling(""), real);
            isNameSynced = true;
        }
    }

    /** A power cut leaves it so, and so does a stop while the disk is full. */
    private boolean endsInsideLine() throws IOException {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer last = ByteBuffer.allocate(1);
            return channel.read(last, Math.max(0, channel.size() - 1)) == 1 && last.get(0) != '\n';
        }
    }

    private void rotate() throws IOException {
        for (int number = OLD_FILES; number > 0; number--) {
            Path newer = number == 1 ? file : Path.of(file + "." + (number - 1));
            if (Files.exists(newer)) {
                Files.move(newer, Path.of(file + "." + number), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
