package io.stillframe.archive.destination;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where a collection's files are kept. Names are relative paths with {@code /} between their parts. A file appears
 * whole or not at all, and is durable when the call that wrote it returns. Any thread may call; every failure is an
 * {@link ArchiveException}, after which a write or delete may or may not have happened.
 */
public interface Destination extends AutoCloseable {
    /** Stores the parts, joined, as one file, in place of any of the same name. It reads no part once it has returned. */
    void put(String name, List<byte[]> parts);

    /**
     * The same, but it never makes the file's folder, whose absence means that a share is not mounted. It tries
     * only once, since the caller must pay for each repeat. It leaves the parts' positions as they are.
     */
    default void putInExistingFolder(String name, List<ByteBuffer> parts, UploadLimits limits) {
        put(name, Parts.asArrays(parts));
    }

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

    /** As {@link #readExpected}, perhaps into an array that another reader has released. */
    default @Nullable Fetched fetch(String name, long offset, int length) {
        return Fetched.of(readExpected(name, offset, length));
    }

    /**
     * The names, without the folder, of the files directly in it, in order. An absent folder has none. In {@code data}
     * and below it gives folders too; elsewhere it may.
     */
    List<String> list(String folder);

    /** The first of those names, for the price of one request. They are all, or at least a thousand. */
    default List<String> listFirst(String folder) {
        return list(folder);
    }

    /**
     * The first of those names that is wanted. It reads little further, where a longer listing of a versioned bucket would
     * pass over every delete marker in the folder.
     */
    default Optional<String> firstName(String folder, Predicate<String> wanted) {
        return listFirst(folder).stream().filter(wanted).findFirst();
    }

    /**
     * The same where names count down without a gap. A store that reads only the start of a listing can then tell that
     * the rest is out of order.
     *
     * @param preceding gives the name that would come just before this one
     */
    default Optional<String> firstName(String folder, Predicate<String> wanted, UnaryOperator<String> preceding) {
        return firstName(folder, wanted);
    }

    /** Those that sort after this one, which need not exist. */
    default List<String> listAfter(String folder, String name) {
        return list(folder).stream().filter(other -> other.compareTo(name) > 0).toList();
    }

    /** The first of those, in memory that does not grow with the folder. They are all, or at least so many. */
    default List<String> listAfter(String folder, String name, int count) {
        return listAfter(folder, name).stream().limit(count).toList();
    }

    /** Gives the name, without the folder, and the size of each file directly in it, in no order. */
    void listSizes(String folder, ObjLongConsumer<String> action);

    /**
     * The wanted ones of the folders in this one, in order. Unlike {@link #list}, it leaves out those that a versioned
     * bucket goes on showing after their files were deleted. That costs a request for each, so want few.
     */
    default List<String> foldersWithFiles(String parent, Predicate<String> wanted) {
        return list(parent).stream().filter(wanted).toList();
    }

    /** Runs small reads side by side, if each mostly waits for an answer. */
    default Executor concurrentReads() {
        return Runnable::run;
    }

    /** Deletes those of the files that exist, and fails if the whole collection has vanished. A folder goes with its last file. */
    void delete(List<String> names);

    /**
     * The same for names that may be written again. Unless it throws an {@link UnansweredDelete}, nothing that it has sent takes
     * effect after it has ended.
     */
    default void deleteWithoutRetry(List<String> names) {
        delete(names);
    }

    /** Deletes files that do no harm if they stay, as they do with a key that may not delete. */
    default void deleteIfAllowed(List<String> names) {
        try {
            delete(names);
        } catch (SetupException forbidden) {
            // Whoever has backups to delete reports that.
        }
    }

    /** Refuses a store that would let {@link #putIfAbsent} replace a file. That call does so too, but it may come late. */
    default void requireConditionalWrites() {}

    /**
     * Throws a {@link SetupException} if deletes are forbidden. Ask before recording that a backup is going, which would
     * otherwise hide it from everybody. A directory may find out only when it is too late.
     */
    default void requireRightToDelete() {}

    /**
     * Why the file must stay, as under Object Lock; null if it need not, or is not there. It fails if it cannot tell.
     * {@link #delete} does not ask, and would hide such a file.
     */
    default @Nullable String whyLocked(String name) {
        return null;
    }

    /** What the store does by itself to files that must stay readable for this long, and the remedy; null if nothing. */
    default @Nullable String whyFilesMayBeLost(Duration neededFor) {
        return null;
    }

    /** Why deleting frees no space here, and the remedy; null if it does. It judges by the files read so far. */
    default @Nullable String whyDeletesFreeNothing() {
        return null;
    }

    @Override
    default void close() {}
}
