package io.stillframe.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** Reads of whole files that tell a failure to read from a failure to open, which says nothing about the content. */
public final class FileReads {
    private static final int CHUNK_BYTES = 128 << 10;

    private FileReads() {}

    /** Unlike {@link Files#exists}, it does not take a failure to look for an absence. */
    public static boolean exists(Path file) throws IOException {
        try {
            Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    public static byte[] readAll(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            try {
                return in.readAllBytes();
            } catch (IOException failure) {
                throw new FailedReadException(file, failure);
            }
        }
    }

    /** Whether the file opens, and the disk then refuses some part of it. */
    public static boolean isUnreadable(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            PageCache.drop(file);
            return !readsToItsEnd(in);
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean readsToItsEnd(InputStream in) {
        byte[] chunk = new byte[CHUNK_BYTES];
        try {
            while (in.read(chunk) >= 0) {
                // Only whether it can be read matters.
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
