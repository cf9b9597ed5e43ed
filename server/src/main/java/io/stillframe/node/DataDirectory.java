package io.stillframe.node;

import io.stillframe.disk.DurableFiles;
import io.stillframe.disk.FailedReadException;
import io.stillframe.disk.FileReads;
import io.stillframe.disk.Folders;
import io.stillframe.environment.Environment;
import io.stillframe.environment.NodeMemory;
import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.range.olddisk.DiskOwnership;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import io.stillframe.storage.Stores;
import io.stillframe.wal.DamagedLogException;
import io.stillframe.wal.LogDirectory;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node's folder on this machine, locked for as long as it is open. */
final class DataDirectory implements NodeDisk, AutoCloseable {
    private static final String OWNER = "owner";
    private static final String STORE = "store";
    private static final String LOG = "log";
    private static final String DAMAGED = "damaged";
    private static final String DAMAGED_LOG = "damaged-log";
    private static final String FAILED_READ = "failed-read";

    /** The first line of {@link #DAMAGED_LOG} says where the damage is. */
    private static final Pattern LOCATED = Pattern.compile("^([0-9]{1,19})\n");

    private static final int DISK_PER_LOG_MIN = 4;

    private final Path root;

    /** Holds all that belongs to one node id, so that one rename sets it aside. */
    private final Path data;

    private final DiskOwnership ownership;
    private final long memoryBytes;
    private final FileChannel lock;
    private final FileStore disk;
    private final Ballast ballast;
    private final boolean isScratch;
    private volatile long headroomBytes;
    private volatile @Nullable Store store;

    private DataDirectory(Path root, Path memoFolder, long memoryBytes, FileChannel lock, boolean isScratch)
            throws IOException {
        this.isScratch = isScratch;
        this.root = root;
        this.disk = Files.getFileStore(root);
        this.ballast = new Ballast(root.resolve("ballast"));
        this.data = root.resolve("data");
        this.ownership = new DiskOwnership(data.resolve(OWNER), memoFolder);
        this.memoryBytes = memoryBytes;
        this.lock = lock;
    }

    /** {@code memoFolder} must be in memory, so that a reboot empties it and no disk snapshot includes it. */
    static DataDirectory open(Path path, Path memoFolder, long memoryBytes) throws IOException {
        return open(path, memoFolder, memoryBytes, false);
    }

    /** For a node that never starts again, and so needs no ballast. */
    static DataDirectory openScratch(Path path, long memoryBytes) throws IOException {
        return open(path, path, memoryBytes, true);
    }

    private static DataDirectory open(Path path, Path memoFolder, long memoryBytes, boolean isScratch)
            throws IOException {
        Path root = Folders.open(path).toRealPath();
        requireUsableName(root);
        FileChannel lock = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!tryLock(lock)) {
            lock.close();
            throw new StillframeException(
                    ErrorCode.ERR, "another node is running in " + root + "; stop it, or use another --dir");
        }
        DataDirectory directory = new DataDirectory(root, memoFolder, memoryBytes, lock, isScratch);
        directory.ballast.makeRoomToStart(directory.measure());
        Folders.open(directory.data);
        return directory;
    }

    /** RocksDB and the C library are given a path as text. If that named another place, sound files would seem lost. */
    private static void requireUsableName(Path root) {
        String text = root.toString();
        String asUtf8 = root.toUri().getPath();
        boolean plain = text.chars().noneMatch(unit -> unit == '\uFFFD' || Character.isSurrogate((char) unit));
        if (!plain || !(asUtf8.equals(text) || asUtf8.equals(text + "/"))) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "cannot use " + asUtf8 + " as a data directory, since its path is not ASCII; start the node under a"
                            + " UTF-8 locale, such as LANG=C.UTF-8, or move the directory to a plainer path");
        }
    }

    @Override
    public byte @Nullable [] read(Item item) throws IOException {
        Path path = pathOf(item);
        if (FileReads.exists(path)) {
            return FileReads.readAll(path);
        }
        if (item == Item.IDENTITY && (FileReads.exists(data.resolve(STORE)) || FileReads.exists(data.resolve(LOG)))) {
            throw new NodeFiles.DamagedIdentityException(new NoSuchFileException(path.toString()));
        }
        return null;
    }

    @Override
    public void write(Item item, byte[] content) throws IOException {
        DurableFiles.replace(pathOf(item), _ -> content);
    }

    @Override
    public DiskAge age(long logPosition) throws IOException {
        return ownership.check(logPosition);
    }

    @Override
    public void claim() throws IOException {
        ownership.claim();
    }

    @Override
    public void noteLogPosition(long position) {
        ownership.noteLogPosition(position);
    }

    @Override
    public ByteBuffer clockMemory() {
        return ownership.clockMemory();
    }

    @Override
    public boolean hasStore() {
        return Stores.exists(data.resolve(STORE));
    }

    @Override
    public Store openStore(Environment environment, Loop timers) {
        Store opened = Stores.open(data.resolve(STORE), memoryBytes, environment, timers);
        store = opened;
        return opened;
    }

    @Override
    public Wal openLog(Environment environment, Loop rangeLoop, Wal.Past past) throws IOException {
        Wal log = Wal.open(
                environment,
                rangeLoop,
                LogDirectory.at(data.resolve(LOG)),
                WalOptions.withBudget(
                                Math.min(WalOptions.DEFAULT.budgetBytes(), disk.getTotalSpace() / DISK_PER_LOG_MIN))
                        .within(environment
                                .memory()
                                .budget(NodeMemory.Share.LOG)
                                .limitBytes()),
                past);
        try {
            requireNotedDamageSkipped(log);
            return log;
        } catch (IOException failure) {
            log.close();
            throw failure;
        }
    }

    /** If the last run met damage and recovery has not got past that place, it may have taken it for a torn write. */
    private void requireNotedDamageSkipped(Wal log) throws IOException {
        String met = readNote(DAMAGED_LOG);
        if (met == null) {
            return;
        }
        Matcher located = LOCATED.matcher(met);
        if (!located.find() || !log.hasSkipped(Long.parseLong(located.group(1)))) {
            note(DAMAGED, located.replaceFirst(""));
            Files.delete(data.resolve(DAMAGED_LOG));
            throw new DamagedLogException("the last run could not read it, and this start cannot tell where");
        }
        Files.delete(data.resolve(DAMAGED_LOG));
    }

    @Override
    public DiskUse use(long newHeadroomBytes) throws IOException {
        headroomBytes = newHeadroomBytes;
        return use();
    }

    @Override
    public void dropBallast() throws IOException {
        ballast.drop();
    }

    DiskUse use() throws IOException {
        if (!isScratch) {
            ballast.adjustTo(measure().less(headroomBytes));
        }
        return measure().less(headroomBytes);
    }

    /** Leaves a note for the next start if the failure, which ends the process, puts the data in question. */
    void noteFailure(Throwable failure) throws IOException {
        Path unread = FailedReadException.fileBehind(failure);
        if (failure instanceof DamagedLogException damage) {
            // A start reads the whole log, and may get past its damage.
            note(DAMAGED_LOG, damage.location() + "\n" + damage.getMessage());
        } else if (Damage.explains(failure)) {
            note(DAMAGED, String.valueOf(failure.getMessage()));
        } else if (unread != null && unread.startsWith(data)) {
            note(FAILED_READ, data.relativize(unread).toString());
        }
    }

    /** Why the data cannot be used, if the last run found that, or failed on a file that still cannot be read. */
    @Nullable
    String notedDamage() throws IOException {
        String unread = readNote(FAILED_READ);
        if (unread != null) {
            // The disk took one note after the first failure. If it takes this one too, it is not merely away.
            if (FileReads.isUnreadable(data.resolve(unread))) {
                note(DAMAGED, "the disk cannot read " + data.resolve(unread));
            }
            Files.delete(data.resolve(FAILED_READ));
        }
        return readNote(DAMAGED);
    }

    private void note(String name, String text) throws IOException {
        DurableFiles.replace(data.resolve(name), _ -> text.getBytes(StandardCharsets.UTF_8));
    }

    private @Nullable String readNote(String name) throws IOException {
        Path note = data.resolve(name);
        return FileReads.exists(note) ? Files.readString(note) : null;
    }

    /** Moves the data to a new folder beside it, and returns that. Only {@link SetAsideData} deletes one. */
    Path setAside() throws IOException {
        int number = 1;
        while (FileReads.exists(root.resolve("set-aside-" + number))) {
            number++;
        }
        Path aside = ownership.moveAside(root.resolve("set-aside-" + number));
        Folders.open(data);
        return aside;
    }

    void closeStore() {
        Store open = store;
        store = null;
        if (open != null) {
            open.close();
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private DiskUse measure() throws IOException {
        return new DiskUse(disk.getTotalSpace(), disk.getUsableSpace());
    }

    private Path pathOf(Item item) {
        return switch (item) {
            case IDENTITY -> data.resolve("identity.json");
            case TIMELINES -> data.resolve("timelines.json");
            case TRANSACTIONS -> root.resolve("transactions.json");
            case UPGRADE_HOLD -> root.resolve("upgrade-hold.json");
            case PEERS -> root.resolve("peers.json");
        };
    }

    private static boolean tryLock(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }
}
