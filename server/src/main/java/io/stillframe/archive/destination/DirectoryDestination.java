package io.stillframe.archive.destination;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stillframe.disk.DirectWriter;
import io.stillframe.disk.Folders;
import io.stillframe.disk.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory that every node has mounted. Files are written under a temporary name, synced, and then renamed.
 *
 * <p>While a share is unmounted its path still works, and leads to an empty folder on the node's own disk. A write
 * that made its folders would succeed there, a read would call the file missing, and a delete would call it gone. So
 * only a backup's start makes folders, and an absence counts only where the collection can be seen. See {@code
 * journal/destinations.md}.
 */
public final class DirectoryDestination implements Destination {
    /** The JDK keeps a native buffer as large as each thread's largest read. */
    private static final int READ_BYTES_MAX = 1 << 20;

    private static final String GROUP = "unix:gid";
    private static final String USER = "unix:uid";

    /** Whoever merges as root must leave files that the nodes can read and delete. */
    private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

    private static final Set<String> LOCAL_FILE_SYSTEMS = Set.of("ext4", "xfs");

    /** Finding out takes a reading of all mounts. */
    private record Disk(Object device, boolean local) {}

    private final Path root;
    private volatile @Nullable Disk lastDisk;

    public DirectoryDestination(Path root) {
        this.root = root;
    }

    @Override
    public void put(String name, List<byte[]> parts) {
        createFolderOf(name);
        Draft draft = new Draft(root.resolve(name));
        putThrough(draft, name, Parts.asBuffers(parts), UploadLimits.patient(0), () -> shareIfHold(name, draft));
    }

    private void shareIfHold(String name, Draft draft) {
        if (name.startsWith(Layout.HOLDS + "/")) {
            shareWithOwner(parent(draft.path));
            shareWithOwner(draft.path);
            if (IS_ROOT) {
                giveToOwnerOfData(parent(draft.path));
            }
        }
    }

    @Override
    public void putInExistingFolder(String name, List<ByteBuffer> parts, UploadLimits limits) {
        Draft draft = new Draft(root.resolve(name));
        putThrough(draft, name, parts, limits, () -> {
            if (IS_ROOT) {
                giveToOwnerOfData(draft.path);
            }
        });
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content) {
        createFolderOf(name);
        return putIfAbsent(name, content, "");
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content, String requiredFolder) {
        requireFolder(requiredFolder);
        createFolderOf(name);
        Path target = root.resolve(name);
        try (Draft draft = new Draft(target)) {
            draft.write(Parts.of(content), Long.MAX_VALUE, () -> {});
            if (IS_ROOT || !name.startsWith(Layout.DATA + "/")) {
                giveToOwnerOfData(draft.path);
            }
            shareIfHold(name, draft);
            // Again, now that the draft is on one file system or the other. The link fails unless it is on this one.
            requireFolder(requiredFolder);
            boolean created = link(target, draft.path);
            // Also when the name was taken: its writer may have died before syncing.
            syncFoldersAbove(target);
            return created;
        } catch (IOException e) {
            throw failure("write", name, e);
        }
    }

    @Override
    public byte @Nullable [] read(String name, long offset, int length) {
        Fetched read = read(name, offset, length, Fetched::exactly);
        return read == null ? null : read.array();
    }

    @Override
    public @Nullable Fetched fetch(String name, long offset, int length) {
        Fetched read = read(name, offset, length, Fetched::reusable);
        return read != null ? read : Fetched.of(readExpected(name, offset, length));
    }

    private @Nullable Fetched read(String name, long offset, int length, IntFunction<Fetched> room) {
        try (FileChannel file = FileChannel.open(root.resolve(name), READ)) {
            Fetched bytes = room.apply(Math.clamp(file.size() - offset, 0, length));
            int filled = 0;
            while (filled < bytes.length()) {
                ByteBuffer rest =
                        ByteBuffer.wrap(bytes.array(), filled, Math.min(READ_BYTES_MAX, bytes.length() - filled));
                int count = file.read(rest, offset + filled);
                if (count < 0) {
                    return Fetched.of(Arrays.copyOf(bytes.array(), filled));
                }
                filled += count;
            }
            return bytes;
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            throw failure("read", name, e);
        }
    }

    @Override
    public byte @Nullable [] readExpected(String name, long offset, int length) {
        byte[] bytes = read(name, offset, length);
        if (bytes != null) {
            return bytes;
        }
        requireCollection();
        // The share may have come back just now.
        return read(name, offset, length);
    }

    @Override
    public List<String> list(String folder) {
        return names(folder, all -> all.sorted().toList());
    }

    @Override
    public List<String> listAfter(String folder, String name, int count) {
        return names(folder, all -> {
            NavigableSet<String> first = new TreeSet<>();
            all.filter(other -> other.compareTo(name) > 0).forEach(other -> {
                if (first.add(other) && first.size() > count) {
                    first.pollLast();
                }
            });
            return List.copyOf(first);
        });
    }

    private List<String> names(String folder, Function<Stream<String>, List<String>> choice) {
        try (Stream<Path> entries = Files.list(root.resolve(folder))) {
            return choice.apply(entries.map(entry -> entry.getFileName().toString()));
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException e) {
            throw failure("list", folder, e);
        } catch (UncheckedIOException e) {
            throw failure("list", folder, Objects.requireNonNull(e.getCause()));
        }
    }

    @Override
    public void listSizes(String folder, ObjLongConsumer<String> action) {
        for (String name : list(folder)) {
            try {
                BasicFileAttributes file =
                        Files.readAttributes(root.resolve(folder).resolve(name), BasicFileAttributes.class);
                if (file.isRegularFile()) {
                    action.accept(name, file.size());
                }
            } catch (NoSuchFileException e) {
                // It was deleted after the folder was listed.
            } catch (IOException e) {
                throw failure("list", folder, e);
            }
        }
    }

    @Override
    public Executor concurrentReads() {
        return ReadThreads.POOL;
    }

    @Override
    public void delete(List<String> names) {
        for (String name : names) {
            try {
                if (!Files.deleteIfExists(root.resolve(name))) {
                    requireCollection();
                    Files.deleteIfExists(root.resolve(name));
                }
            } catch (DirectoryNotEmptyException e) {
                deleteStrayFolder(name, e);
            } catch (IOException e) {
                throw failure("delete", name, e);
            }
        }
        names.stream().map(name -> parent(root.resolve(name))).distinct().forEach(this::settleDeletes);
    }

    /** A share may accept direct writes, and then make each a round trip, or refuse the cut at the file's end. */
    private boolean isOnLocalDisk(Path file) {
        try {
            Object device = Files.getAttribute(file, "unix:dev");
            Disk known = lastDisk;
            if (known == null || !known.device().equals(device)) {
                known = new Disk(
                        device,
                        LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(file).type()) && DirectWriter.suits(file));
                lastDisk = known;
            }
            return known.local();
        } catch (IOException unknown) {
            return false;
        }
    }

    private void putThrough(Draft draft, String name, List<ByteBuffer> parts, UploadLimits limits, Runnable check) {
        Path target = root.resolve(name);
        try (draft) {
            draft.write(parts, limits.bytesPerSecond(), check);
            Files.move(draft.path, target, StandardCopyOption.ATOMIC_MOVE);
            syncFoldersAbove(target);
        } catch (IOException e) {
            throw failure("write", name, e);
        }
    }

    /** A reader may run as another user, whose own group the collection's owner is not in. */
    private void shareWithOwner(Path path) {
        try {
            Files.setAttribute(path, GROUP, Files.getAttribute(root.resolve(Layout.MANIFESTS), GROUP));
        } catch (IOException | UnsupportedOperationException notAllowed) {
            // It is not this user's, or access is arranged in another way. The owner warns if it cannot read a hold.
        }
    }

    /** File servers keep folders of their own beside files, such as {@code .AppleDouble}. Only a backup's are deleted. */
    private void deleteStrayFolder(String name, DirectoryNotEmptyException refusal) {
        Path stray = root.resolve(name);
        if (!root.resolve(Layout.DATA).equals(parent(stray).getParent())) {
            throw failure("delete", name, refusal);
        }
        try {
            Folders.deleteTree(stray);
        } catch (IOException e) {
            throw failure("delete", name, e);
        } catch (UncheckedIOException e) {
            throw failure("delete", name, Objects.requireNonNull(e.getCause()));
        }
    }

    private void requireCollection() {
        if (!Files.isDirectory(root.resolve(Layout.LOG)) && !Files.isDirectory(root.resolve(Layout.MANIFESTS))) {
            requireFolder(Layout.DATA);
        }
    }

    private void requireFolder(String folder) {
        if (!Files.isDirectory(root.resolve(folder))) {
            throw vanished(root.resolve(folder));
        }
    }

    private static ArchiveException vanished(Path folder) {
        return new ArchiveException(
                "the folder " + folder + " is not there. Check the path, and that its share is mounted", true, null);
    }

    private void createFolderOf(String name) {
        Path folder = parent(root.resolve(name));
        boolean firstRecord = (root.equals(folder.getParent()) || (IS_ROOT && name.startsWith(Layout.DATA + "/")))
                && !name.startsWith(Layout.HOLDS + "/")
                && !Files.isDirectory(folder);
        try {
            createFolder(folder);
        } catch (IOException e) {
            throw failure("write", name, e);
        }
        if (firstRecord) {
            giveToOwnerOfData(folder);
        }
    }

    /** A deletion by root writes records, and may make their folder. The nodes must still read those, and add more. */
    private void giveToOwnerOfData(Path path) {
        try {
            for (String attribute : List.of(GROUP, USER)) {
                Object wanted = Files.getAttribute(root.resolve(Layout.DATA), attribute);
                if (!wanted.equals(Files.getAttribute(path, attribute))) {
                    Files.setAttribute(path, attribute, wanted, LinkOption.NOFOLLOW_LINKS);
                }
            }
        } catch (IOException | UnsupportedOperationException notAllowed) {
            // There is no data, or this user may not give it away.
        }
    }

    /** A deleted manifest must not come back after a power cut, when the files it names are gone. */
    private void settleDeletes(Path folder) {
        try {
            Folders.syncOrFileSystem(folder, folder);
            // An operator may have opened the folder of holds to a standby's user.
            if (!Files.isSymbolicLink(folder) && !folder.equals(root.resolve(Layout.HOLDS))) {
                Files.delete(folder);
            }
        } catch (DirectoryNotEmptyException | NoSuchFileException e) {
            // The folder is still in use, or is gone already.
        } catch (IOException e) {
            throw failure("delete in", root.relativize(folder).toString(), e);
        }
    }

    /** Unlike a rename, a link never replaces a file, also on NFS. */
    boolean link(Path target, Path existing) throws IOException {
        try {
            Files.createLink(target, existing);
            return true;
        } catch (FileAlreadyExistsException e) {
            return false;
        } catch (IOException e) {
            if (Folders.isUnsupported(e)) {
                throw new SetupException(
                        "the file system of " + root + " has no hard links, without which two writers could destroy"
                                + " each other's backups. Use one that has, such as NFS, or S3",
                        e);
            }
            throw e;
        }
    }

    /** Every level, since another writer may have made a folder and not yet synced it. A clean one costs little. */
    private void syncFoldersAbove(Path file) throws IOException {
        for (Path folder = parent(file); folder != null && folder.startsWith(root); folder = folder.getParent()) {
            Folders.syncOrFileSystem(folder, parent(file));
        }
    }

    private static void createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            createFolder(parent(folder));
            Files.createDirectories(folder);
            Folders.syncOrFileSystem(parent(folder), folder);
        }
    }

    private static Path parent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    private ArchiveException failure(String verb, String name, IOException cause) {
        String what = "cannot " + verb + " " + root.resolve(name) + ": ";
        return switch (cause) {
            case NoSuchFileException _ -> vanished(parent(root.resolve(name)));
            case AccessDeniedException _ ->
                new SetupException(
                        what + "permission denied. Give the user " + System.getProperty("user.name") + " access to "
                                + root,
                        cause);
            case FileAlreadyExistsException _, NotDirectoryException _ ->
                new SetupException(what + cause.getMessage() + " is not a directory", cause);
            default ->
                Files.isRegularFile(root)
                        ? new SetupException(what + cause, cause)
                        : new ArchiveException(what + cause, true, cause);
        };
    }

    /** A file under a temporary name beside the given path. Closing removes that name. */
    private final class Draft implements AutoCloseable {
        private final Path path;

        Draft(Path target) {
            long unique = ThreadLocalRandom.current().nextLong();
            path = target.resolveSibling("%s.%016x%s".formatted(target.getFileName(), unique, Layout.DRAFT_SUFFIX));
        }

        void write(List<ByteBuffer> parts, long bytesPerSecond, Runnable onceCreated) throws IOException {
            try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE)) {
                onceCreated.run();
                boolean large = parts.stream().mapToLong(ByteBuffer::remaining).sum() >= PageCache.WORTH_DROPPING_BYTES;
                try (DirectWriter direct = large && isOnLocalDisk(path) ? DirectWriter.open(path) : null) {
                    new PacedWriter(file, direct, bytesPerSecond).write(parts);
                    if (large && direct == null) {
                        PageCache.drop(path);
                    }
                }
            }
        }

        @Override
        public void close() throws IOException {
            Files.deleteIfExists(path);
        }
    }
}
