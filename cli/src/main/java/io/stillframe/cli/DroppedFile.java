package io.stillframe.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.disk.Folders;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The versions that a former source drops, as {@code changes} prints them. The file appears whole and synced, or not at all. Any thread may add. */
final class DroppedFile implements AutoCloseable {
    private final Path path;
    private final Path partial;
    private final FileChannel channel;
    private final JsonGenerator out;
    private long versions;

    /** Only its owner may read it, since it holds values. */
    DroppedFile(Path file) throws IOException {
        path = file.toAbsolutePath();
        Path folder = path.getParent();
        if (folder == null || Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            throw new Failure(
                    path + " exists, and may have the only copy of earlier writes. Give --dropped a new file.");
        }
        if (!Files.isDirectory(folder)) {
            throw new Failure("there is no folder " + folder + ". Make it, or give --dropped another file.");
        }
        partial = Files.createTempFile(folder, ".dropped-", ".partial");
        partial.toFile().deleteOnExit();
        channel = FileChannel.open(partial, StandardOpenOption.WRITE);
        out = Json.MAPPER.createGenerator(Channels.newOutputStream(channel)).setRootValueSeparator(null);
    }

    /** Like the {@code resolved} lines of a feed, it has no key. */
    synchronized void warn(String warning) throws IOException {
        out.writeStartObject();
        out.writeStringField("warning", warning);
        out.writeEndObject();
        out.writeRaw('\n');
    }

    synchronized void add(List<Version> page) throws IOException {
        for (Version version : page) {
            VersionJson.write(out, version);
            out.writeRaw('\n');
        }
        versions += page.size();
    }

    synchronized long versions() {
        return versions;
    }

    synchronized void publish() throws IOException {
        out.flush();
        channel.force(true);
        Files.move(partial, path);
        Folders.syncOrFileSystem(requireNonNull(path.getParent()), path);
    }

    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(partial);
    }
}
