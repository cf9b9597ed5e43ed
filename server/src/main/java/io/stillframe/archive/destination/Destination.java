package io.stillframe.archive.destination;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a collection's files are kept. Names are relative paths with {@code /} between their parts. A file appears
 * whole or not at all, and is durable when the call that wrote it returns. Any thread may call; every failure is an
 * {@link ArchiveException}, after which a write or delete may or may not have happened.
 */
public interface Destination extends AutoCloseable {
    /** Stores the parts, joined, as one file. It replaces a file of the same name. */
    void put(String name, List<byte[]> parts);

    /**
     * The same, but it never makes the file's folder, whose absence means that a share is not mounted. It tries
     * only once, since the caller must pay for each repeat.
     */
    default void putInExistingFolder(String name, List<byte[]> parts, UploadLimits limits) {
        put(name, parts);
    }

    /**
     * The same for a backup's data, but {@link #stopUploads} can end it. The check runs once that is so, before the first
     * byte. An object store has no way to end an upload, and leaves the check out.
     */
    default void putInExistingFolder(String name, List<byte[]> parts, UploadLimits limits, Runnable check) {
        putInExistingFolder(name, parts, limits);
    }

    /** Makes such uploads for these backups fail if they have passed their check, and deletes what they have written. */
    default void stopUploads(Predicate<String> ofBackup) {}

    /** Stores a file unless the name is taken, and says whether it did. Of racing calls, at most one succeeds. */
    boolean putIfAbsent(String name, byte[] content);

    /** The same, but only where that other folder is, and so never under a bare mount point. */
    default boolean putIfAbsent(String name, byte[] content, String requiredFolder) {
        return putIfAbsent(name, content);
    }

    /** Up to {@code length} bytes, fewer only where the file ends; null if there is no such file. */
    byte @Nullable [] read(String name, long offset, int length);

    /** The same for a file that was there before: if the whole collection has vanished, that is a passing failure. */
    default byte @Nullable [] readExpected(String name, long offset, int length) {
        return read(name, offset, length);
    }

    /** The names, without the folder, of the files and folders directly in it, in order. An absent folder has none. */
    List<String> list(String folder);

    /** Gives the name, without the folder, and the size of each file directly in it, in no order. */
    void listSizes(String folder, ObjLongConsumer<String> action);

    /** Runs small reads side by side, if each mostly waits for an answer. */
    default Executor concurrentReads() {
        return Runnable::run;
    }

    /** Deletes those of the files that exist, and fails if the whole collection has vanished. A folder goes with its last file. */
    void delete(List<String> names);

    /** Refuses a store that would let {@link #putIfAbsent} replace a file. It is tried on this one, which exists. */
    default void requireConditionalWrites(String name, byte[] content) {}

    /** Why deleting frees no space here, and the remedy; null if it does. It judges by the files read so far. */
    default @Nullable String whyDeletesFreeNothing() {
        return null;
    }

    @Override
    default void close() {}
}
