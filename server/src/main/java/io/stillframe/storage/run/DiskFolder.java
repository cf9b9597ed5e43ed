package io.stillframe.storage.run;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.stillframe.disk.AsyncReader;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DirectWriter;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.disk.Folders;
import io.stillframe.disk.PageCache;
import io.stillframe.disk.RandomReader;
import io.stillframe.environment.OpenFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Segments as the files of one directory. */
public final class DiskFolder implements SegmentFolder {
    private static final Logger LOG = LoggerFactory.getLogger(DiskFolder.class);
    private static final String SUFFIX = ".seg";
    private static final int NAME_DIGITS_MIN = 12;

    /** A file is synced in slices, so that an fsync of the node's log never queues behind much. */
    private static final int BYTES_PER_SYNC = 2 << 20;

    private final Path directory;
    private final PageCachePolicy policy;
    private final AtomicBoolean toldOfRefusal = new AtomicBoolean();

    /** A store of 2 TB has 130,000 files, and its lookups go to any of them. */
    private final LoadingCache<Opening, RandomReader> readers = Caffeine.newBuilder()
            .maximumSize(OpenFiles.SEGMENTS.max())
            .executor(Runnable::run)
            .<Opening, RandomReader>removalListener(
                    (_, reader, _) -> Objects.requireNonNull(reader).release())
            .build(this::open);

    private final Map<Long, DirectWriter> unfinished = new ConcurrentHashMap<>();
    private boolean suitsDirectWrites;

    private record Opening(long id, boolean direct) {}

    private interface Action {
        void run() throws IOException;
    }

    /** The page cache is taken to have about this many bytes for the store. */
    public DiskFolder(Path directory, long pageCacheBytes) {
        this.directory = directory;
        attempt(() -> {
            Files.createDirectories(directory);
            Folders.sync(directory.resolve(".."));
            suitsDirectWrites = DirectWriter.suits(directory);
        });
        this.policy = new PageCachePolicy(
                pageCacheBytes,
                list().values().stream().mapToLong(length -> length).sum());
    }

    @Override
    public void write(long id, int offset, ByteBuffer part, boolean last) {
        StandardOpenOption mode = offset == 0 ? StandardOpenOption.CREATE_NEW : StandardOpenOption.APPEND;
        attempt(() -> {
            try (FileChannel file = FileChannel.open(pathOf(id), mode, StandardOpenOption.WRITE)) {
                for (int done = 0; done < part.remaining(); ) {
                    int length = Math.min(part.remaining() - done, BYTES_PER_SYNC - (offset + done) % BYTES_PER_SYNC);
                    int written = file.write(part.slice(part.position() + done, length));
                    policy.onGrown(written);
                    done += written;
                    if ((offset + done) % BYTES_PER_SYNC == 0 || (last && done == part.remaining())) {
                        file.force(false);
                    }
                }
            }
            if (last) {
                Folders.sync(directory);
                policy.onWritten(id, (long) offset + part.remaining()).forEach(this::uncache);
            }
        });
    }

    @Override
    public void writeUncached(long id, int offset, ByteBuffer part, boolean last) {
        if (offset == 0 && suitsDirectWrites && policy.isOutgrown()) {
            attempt(() -> beginDirectly(id));
        }
        DirectWriter file = unfinished.get(id);
        if (file == null) {
            SegmentFolder.super.writeUncached(id, offset, part, last);
            return;
        }
        attempt(() -> {
            file.append(part);
            policy.onGrown(part.remaining());
            if (last) {
                file.finish();
                endDirectly(id);
                Folders.sync(directory);
            }
        });
    }

    @Override
    public void read(long id, int offset, byte[] into, int length, boolean bulk) {
        Opening opening = new Opening(id, policy.readsDirectly(id, offset, bulk));
        try {
            while (!readers.get(opening).tryRead(offset, into, length)) {
                // It has just been closed to make room for another file.
                Thread.onSpinWait();
            }
        } catch (EOFException e) {
            throw new DamagedStoreException(pathOf(id) + " is cut short", e);
        } catch (IOException e) {
            throw new DiskFailureException(e.toString(), e);
        }
    }

    @Override
    public @Nullable ReadQueue newReadQueue(int depth) {
        try {
            return new DiskReadQueue(new AsyncReader(depth), policy, this::readerIfOpen);
        } catch (IOException e) {
            if (!toldOfRefusal.getAndSet(true)) {
                LOG.info(
                        "Cold gets will take more CPU, since the system refuses asynchronous I/O: {}.", e.getMessage());
            }
            return null;
        }
    }

    @Override
    public void uncache(long id) {
        policy.forget(id);
        if (policy.isOutgrown()) {
            PageCache.drop(pathOf(id));
        }
    }

    @Override
    public void delete(long id) {
        endDirectly(id);
        readers.invalidateAll(List.of(new Opening(id, false), new Opening(id, true)));
        policy.forget(id);
        policy.onGrown(-pathOf(id).toFile().length());
        attempt(() -> Files.deleteIfExists(pathOf(id)));
    }

    @Override
    public Map<Long, Long> list() {
        Map<Long, Long> lengths = new TreeMap<>();
        attempt(() -> {
            try (DirectoryStream<Path> files =
                    Files.newDirectoryStream(directory, "[0-9]".repeat(NAME_DIGITS_MIN) + "*" + SUFFIX)) {
                for (Path file : files) {
                    lengths.put(Long.parseLong(file.getFileName().toString().replace(SUFFIX, "")), Files.size(file));
                }
            }
        });
        return lengths;
    }

    @Override
    public void close() {
        readers.invalidateAll();
        unfinished.keySet().forEach(this::endDirectly);
    }

    private void beginDirectly(long id) throws IOException {
        DirectWriter file = DirectWriter.open(Files.createFile(pathOf(id)));
        if (file != null) {
            unfinished.put(id, file);
        } else {
            Files.delete(pathOf(id));
        }
    }

    private void endDirectly(long id) {
        DirectWriter file = unfinished.remove(id);
        if (file != null) {
            file.close();
        }
    }

    private @Nullable RandomReader readerIfOpen(long id, boolean direct) {
        return readers.getIfPresent(new Opening(id, direct));
    }

    private RandomReader open(Opening opening) {
        long id = opening.id();
        try {
            return RandomReader.open(pathOf(id), opening.direct());
        } catch (NoSuchFileException e) {
            throw new DamagedStoreException(pathOf(id) + " is missing", e);
        } catch (IOException e) {
            throw new DiskFailureException(e.toString(), e);
        }
    }

    private Path pathOf(long id) {
        String digits = Long.toString(id);
        return directory.resolve("0".repeat(Math.max(0, NAME_DIGITS_MIN - digits.length())) + digits + SUFFIX);
    }

    private static void attempt(Action action) {
        try {
            action.run();
        } catch (IOException e) {
            throw new DiskFailureException(e.toString(), e);
        }
    }
}
