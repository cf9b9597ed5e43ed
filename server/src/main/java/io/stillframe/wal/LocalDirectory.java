package io.stillframe.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stillframe.disk.BlockFile;
import io.stillframe.disk.BlockWriter;
import io.stillframe.disk.FailedReadException;
import io.stillframe.disk.Folders;
import io.stillframe.disk.PageCache;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A log's folder on the real file system. */
final class LocalDirectory implements LogDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(LocalDirectory.class);

    /** The JDK copies through a native buffer as large as the call, and each thread keeps its largest. */
    private static final int CALL_BYTES_MAX = 1 << 20;

    private final Path path;
    private final URI uri;
    private final BlockFile.Access access;
    private final Set<LocalFile> files = ConcurrentHashMap.newKeySet();
    private final List<BlockWriter> writers = new ArrayList<>();
    private boolean closed;

    LocalDirectory(Path path) throws IOException {
        this.path = Folders.open(path);
        this.uri = this.path.toUri();
        this.access = BlockFile.Access.of(this.path);
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.map(LocalDirectory::nameOf).toList();
        }
    }

    @Override
    public synchronized File open(String name) throws IOException {
        FileChannel channel = FileChannel.open(resolve(name), CREATE, READ, WRITE);
        LocalFile file = new LocalFile(resolve(name), channel);
        files.add(file);
        return file;
    }

    @Override
    public synchronized Writer newWriter() {
        BlockWriter writer = new BlockWriter(true);
        writers.add(writer);
        return new Writer() {
            @Override
            public void write(File file, long offset, ByteBuffer bytes) throws IOException {
                writer.write(((LocalFile) file).blocks, offset, bytes);
            }

            @Override
            public void sync() throws IOException {
                writer.sync();
            }
        };
    }

    @Override
    public void dropCached(String name) {
        PageCache.drop(path.resolve(name));
    }

    @Override
    public synchronized void rename(String from, String to) throws IOException {
        Files.move(resolve(from), resolve(to), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public synchronized void delete(String name) throws IOException {
        Files.delete(resolve(name));
    }

    @Override
    public void sync() throws IOException {
        Folders.sync(path);
    }

    @Override
    public synchronized void close() {
        closed = true;
        writers.forEach(writer -> closeOrWarn(writer::close));
        files.forEach(file -> closeOrWarn(file::close));
    }

    private void closeOrWarn(Closeable open) {
        try {
            open.close();
        } catch (IOException e) {
            LOG.warn("Could not close a file in {}", path, e);
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }

    private Path resolve(String name) throws IOException {
        if (closed) {
            throw new ClosedChannelException();
        }
        return Path.of(URI.create(uri + URLEncoder.encode(name, StandardCharsets.UTF_8)));
    }

    /** Names pass through URIs, which make them UTF-8 whatever the locale. */
    private static String nameOf(Path file) {
        String whole = file.toUri().getPath();
        return whole.substring(whole.lastIndexOf('/') + 1);
    }

    private final class LocalFile implements File {
        private final Path file;
        private final FileChannel channel;
        private final BlockFile blocks;

        LocalFile(Path file, FileChannel channel) {
            this.file = file;
            this.channel = channel;
            this.blocks = new BlockFile(file, channel, access);
        }

        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public ByteBuffer read(long offset, int length) throws IOException {
            ByteBuffer bytes = ByteBuffer.allocate(length);
            while (bytes.position() < length) {
                bytes.limit(bytes.position() + Math.min(length - bytes.position(), CALL_BYTES_MAX));
                if (readSome(bytes, offset + bytes.position()) < 0) {
                    break;
                }
            }
            return bytes.flip();
        }

        private int readSome(ByteBuffer into, long offset) throws FailedReadException {
            try {
                return channel.read(into, offset);
            } catch (IOException failure) {
                throw new FailedReadException(file, failure);
            }
        }

        @Override
        public void write(long offset, ByteBuffer bytes) throws IOException {
            blocks.forgetLastBlock();
            int written = 0;
            while (written < bytes.remaining()) {
                int length = Math.min(bytes.remaining() - written, CALL_BYTES_MAX);
                written += channel.write(bytes.slice(bytes.position() + written, length), offset + written);
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            files.remove(this);
            blocks.close();
            channel.close();
        }
    }
}
