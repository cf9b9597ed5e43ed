package io.stillframe.archive.log;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.FileFault;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps each file of the log under two names, so that one that is damaged or lost costs nothing, and shows. */
record Twins(Destination destination) {
    static final String COPY = ".copy";
    static final int BYTES_MAX = 16 << 20;

    /** Only the first name is raced for. If it has this content already, its writer may not have got to the copy. */
    boolean create(String name, byte[] content, String requiredFolder) {
        if (content.length > BYTES_MAX) {
            throw ArchiveException.refused(name + " would be too large to read back");
        }
        boolean created = destination.putIfAbsent(name, content, requiredFolder);
        if (created || Arrays.equals(content, destination.read(name, 0, BYTES_MAX))) {
            destination.putIfAbsent(name + COPY, content, requiredFolder);
        }
        return created;
    }

    /** The decoder gives null for damaged content. */
    <T> T read(String name, Function<byte[], @Nullable T> decoder) {
        return Downloads.checked(name, () -> readEither(name, decoder));
    }

    private <T> T readEither(String name, Function<byte[], @Nullable T> decoder) {
        ArchiveException failure = new DamagedLog(name);
        for (String twin : List.of(name, name + COPY)) {
            byte[] content;
            try {
                content = destination.readExpected(twin, 0, BYTES_MAX);
            } catch (ArchiveException unread) {
                failure = unread;
                continue;
            }
            T value = content == null ? null : decoder.apply(content);
            if (value != null) {
                return value;
            }
        }
        throw failure;
    }

    /** Frees the room of the copy, if the file is sound. */
    <T> void deleteCopy(String name, Function<byte[], @Nullable T> decoder) {
        if (faultOf(name, true, decoder) == null) {
            destination.deleteIfAllowed(List.of(name + COPY));
        }
    }

    <T> void restoreCopy(String name, String requiredFolder, Function<byte[], @Nullable T> decoder) {
        byte[] sound = read(name, content -> decoder.apply(content) == null ? null : content);
        destination.putIfAbsent(name + COPY, sound, requiredFolder);
    }

    /** What is wrong with this one name, if anything. */
    <T> @Nullable String faultOf(String twin, boolean required, Function<byte[], @Nullable T> decoder) {
        try {
            Downloads.checked(twin, () -> readSound(twin, required, decoder));
            return null;
        } catch (FileFault fault) {
            return fault.getMessage();
        }
    }

    private <T> byte @Nullable [] readSound(String twin, boolean required, Function<byte[], @Nullable T> decoder) {
        byte[] content = destination.readExpected(twin, 0, BYTES_MAX);
        if (content == null ? required : decoder.apply(content) == null) {
            throw new FileFault(twin + (content == null ? " is missing" : " is damaged"));
        }
        return content;
    }
}
