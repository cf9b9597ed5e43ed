package io.stillframe.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Operations on a folder itself. */
public final class Folders {
    private Folders() {}

    /** Makes the creations, renames and deletions in the folder durable. */
    public static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }
}
