package io.stillframe.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file open for reading. It is also mapped, but only to ask which of its pages are in memory. Reading through the
 * mapping would hold up the garbage collector, and with it every thread, for as long as a page takes to come in.
 */
record OpenFile(FileChannel channel, Arena mapper, MemorySegment mapping) {
    static OpenFile of(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path);
        try {
            Arena mapper = Arena.ofShared();
            return new OpenFile(channel, mapper, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), mapper));
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    boolean isInMemory(int offset, int length) {
        try {
            return (long) offset + length <= mapping.byteSize()
                    && mapping.asSlice(offset, length).isLoaded();
        } catch (IllegalStateException _) {
            // Another thread has just closed it.
            return false;
        }
    }

    void close() throws IOException {
        mapper.close();
        channel.close();
    }
}
