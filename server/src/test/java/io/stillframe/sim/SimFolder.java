package io.stillframe.sim;

import io.stillframe.wal.LogDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A folder on a simulated disk. It outlives processes, and a power cut loses any of what was not synced. */
public final class SimFolder {
    private final NavigableMap<String, SimFile> files = new TreeMap<>();
    private final NavigableMap<String, SimFile> syncedFiles = new TreeMap<>();
    private final List<NameChange> unsynced = new ArrayList<>();
    private long changesUntilCut = -1;
    private long syncsUntilFailure = -1;
    private RandomGenerator failureRandom;
    private boolean full;

    /** A creation has no old name, and a deletion no new one. */
    private record NameChange(
            @Nullable String from, @Nullable String to, SimFile file) {
        void applyTo(NavigableMap<String, SimFile> names) {
            if (from != null) {
                names.remove(from, file);
            }
            if (to != null) {
                names.put(to, file);
            }
        }
    }

    /** One process's access to the folder. */
    public LogDirectory mount() {
        return new Mount();
    }

    /** The files by name. Changing the map changes the folder. */
    public NavigableMap<String, SimFile> files() {
        return files;
    }

    /** Lets so many more writes, syncs and renames happen, and throws {@link PowerCut} from the next. */
    public void cutPowerAfter(int changes) {
        changesUntilCut = changes;
    }

    public void cancelPowerCut() {
        changesUntilCut = -1;
    }

    /** Lets so many more syncs of files succeed, and fails the next with {@link FailedSync}. */
    public void failSyncAfter(int syncs, RandomGenerator random) {
        syncsUntilFailure = syncs;
        failureRandom = random;
    }

    public void cancelSyncFailure() {
        syncsUntilFailure = -1;
    }

    /** While the disk is full, a write that extends a file fails. */
    public void setFull(boolean full) {
        this.full = full;
    }

    public void losePower(RandomGenerator random) {
        cancelPowerCut();
        for (NameChange change : unsynced) {
            if (random.nextBoolean()) {
                change.applyTo(syncedFiles);
            }
        }
        unsynced.clear();
        files.clear();
        files.putAll(syncedFiles);
        files.values().forEach(file -> file.losePower(random));
    }

    /** A copy such as a disk snapshot makes. */
    public SimFolder copy() {
        SimFolder copy = new SimFolder();
        files.forEach((name, file) -> copy.files.put(name, file.copy()));
        copy.syncedFiles.putAll(copy.files);
        return copy;
    }

    private final class Mount implements LogDirectory {
        private boolean closed;

        @Override
        public List<String> list() {
            return List.copyOf(files.keySet());
        }

        @Override
        public File open(String name) throws IOException {
            if (!files.containsKey(name)) {
                change(new NameChange(null, name, new SimFile()));
            }
            return new OpenFile(existing(name));
        }

        @Override
        public Writer newWriter() {
            return new Writer() {
                private final Set<OpenFile> written = new LinkedHashSet<>();

                @Override
                public void write(File file, long offset, ByteBuffer bytes) throws IOException {
                    file.write(offset, bytes);
                    written.add((OpenFile) file);
                }

                @Override
                public void sync() throws IOException {
                    for (OpenFile file : written) {
                        file.flush();
                    }
                    written.clear();
                    Trail.take(Trail.Step.SYNC, "of a file");
                }
            };
        }

        @Override
        public void dropCached(String name) {
            files.get(name).dropCached();
        }

        @Override
        public void rename(String from, String to) throws IOException {
            change(new NameChange(from, to, existing(from)));
        }

        @Override
        public void delete(String name) throws IOException {
            change(new NameChange(name, null, existing(name)));
        }

        @Override
        public void sync() throws IOException {
            beforeChange();
            Trail.take(Trail.Step.SYNC, "of a folder");
            unsynced.clear();
            syncedFiles.clear();
            syncedFiles.putAll(files);
        }

        @Override
        public void close() {
            closed = true;
        }

        @Override
        public String toString() {
            return "a simulated folder";
        }

        private SimFile existing(String name) throws IOException {
            SimFile file = files.get(name);
            if (file == null) {
                throw new NoSuchFileException(name);
            }
            return file;
        }

        private void change(NameChange change) throws IOException {
            beforeChange();
            change.applyTo(files);
            unsynced.add(change);
        }

        private void beforeChange() throws IOException {
            if (closed) {
                throw new ClosedChannelException();
            }
            if (changesUntilCut-- == 0) {
                throw new PowerCut();
            }
        }

        private final class OpenFile implements File {
            private @Nullable SimFile file;

            OpenFile(SimFile file) {
                this.file = file;
            }

            @Override
            public long size() throws IOException {
                return file().size();
            }

            @Override
            public ByteBuffer read(long offset, int length) throws IOException {
                return file().read(Math.toIntExact(offset), length);
            }

            @Override
            public void write(long offset, ByteBuffer bytes) throws IOException {
                beforeChange();
                if (full && offset + bytes.remaining() > size()) {
                    throw new IOException("No space left on device");
                }
                file().write(Math.toIntExact(offset), bytes);
            }

            @Override
            public void sync() throws IOException {
                flush();
                Trail.take(Trail.Step.SYNC, "of a file");
            }

            void flush() throws IOException {
                beforeChange();
                if (syncsUntilFailure-- == 0) {
                    file().failSync(failureRandom);
                    throw new FailedSync();
                }
                file().sync();
            }

            @Override
            public void close() {
                file = null;
            }

            private SimFile file() throws IOException {
                if (file == null || closed) {
                    throw new ClosedChannelException();
                }
                return file;
            }
        }
    }
}
