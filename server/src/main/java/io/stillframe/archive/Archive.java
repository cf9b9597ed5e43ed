package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A collection of backups. Any thread may call. Failures are {@link ArchiveException}s. A method that takes an executor
 * waits for its tasks, so a worker passes {@code Runnable::run}. An iterator holds nothing that must be closed; after
 * it fails, open another.
 */
public final class Archive implements AutoCloseable {
    private final Destination destination;
    private final Manifests manifests;
    private final DataFiles files;
    private final @Nullable EncryptionKey key;

    /** With a key, new backups are encrypted. Listing needs none. */
    public Archive(Destination destination, @Nullable EncryptionKey key) {
        this.destination = destination;
        this.key = key;
        manifests = new Manifests(destination, key);
        files = new DataFiles(destination, key);
    }

    public static Archive open(String uri, @Nullable Path keyFile) {
        EncryptionKey key = keyFile == null ? null : EncryptionKey.read(keyFile);
        return new Archive(Destinations.open(uri), key);
    }

    /** Does the slow parts of a first use. A node calls this as it starts. */
    public static void rehearse(Path existingFolder) {
        NativeCalls.rehearse(existingFolder);
        Manifests.rehearse();
    }

    /** Leaves a mark by which other nodes can prove that they see the same destination and hold the same key. */
    public void mark(String backupId) {
        destination.put(Layout.markOf(backupId), List.of(mark()));
    }

    /** Whether this destination has the mark. One that was made with another key is refused. */
    public boolean isMarked(String backupId) {
        byte[] found = destination.read(Layout.markOf(backupId), 0, 1024);
        if (found != null && !Arrays.equals(found, mark())) {
            throw ArchiveException.refused("the key file differs from the one that backup " + backupId
                    + " started with. Give every node the same key");
        }
        return found != null;
    }

    /** The backup that a new incremental follows: the one with the highest {@code asOf}. */
    public Manifest parentForIncremental(String clusterId) {
        List<Manifest> backups = list();
        if (backups.isEmpty()) {
            throw ArchiveException.refused(
                    "the collection has no complete backup. Check its location, or take a full backup first");
        }
        Timeline timeline = new Timeline(backups);
        Manifest parent = timeline.newestBackup();
        if (!parent.clusterId().equals(clusterId)) {
            throw ArchiveException.refused("the collection's newest backup, " + parent.id()
                    + ", is of another cluster. Take a full backup first");
        }
        if (timeline.chainTo(parent) == null) {
            throw ArchiveException.refused("the collection's newest backup, " + parent.id()
                    + ", follows a gap and cannot be restored. Take a full backup first");
        }
        if (parent.keyId() == null && key != null) {
            throw ArchiveException.refused("the collection's newest backup, " + parent.id()
                    + ", is not encrypted. To start encrypting, take a full backup with the key file");
        }
        manifests.requireKey(parent);
        return parent;
    }

    public DataFileWriter newFile(String backupId, RandomGenerator random) {
        return files.create(backupId, "data", random);
    }

    /** Stores a list of some of an unfinished backup's pieces, so that the caller need not keep them. */
    public Section storeList(String backupId, List<Piece> pieces, RandomGenerator random) {
        return new PieceLists(files, backupId).store(pieces, random);
    }

    public Manifest publish(BackupSpec spec, List<Piece> pieces, RandomGenerator random) {
        return publish(spec, List.of(), pieces, random);
    }

    /**
     * Completes a backup, if the listed pieces and the others cover the keyspace exactly once. It may be repeated, or
     * raced by another caller: the first manifest stays, and is returned to all.
     */
    public Manifest publish(BackupSpec spec, List<Section> lists, List<Piece> unlisted, RandomGenerator random) {
        CatalogWriter catalog = new CatalogWriter(spec, files.create(spec.id(), "catalog", random));
        new PieceLists(files, spec.id()).merge(lists, unlisted, catalog::add);
        Manifest published = manifests.publish(catalog.finish(key));
        if (!published.clusterId().equals(spec.clusterId()) || published.asOf() != spec.asOf()) {
            throw ArchiveException.refused("the collection already has a different backup with the id " + spec.id());
        }
        return published;
    }

    /** The complete backups, by rising {@code asOf}. */
    public List<Manifest> list() {
        return list(Runnable::run);
    }

    public List<Manifest> list(Executor executor) {
        List<Manifest> backups = new ArrayList<>();
        Parallel<Optional<Manifest>> reads = new Parallel<>(executor, found -> found.ifPresent(backups::add));
        manifests.ids().forEach(id -> reads.submit(() -> Optional.ofNullable(manifests.find(id))));
        reads.awaitAll();
        backups.sort(Manifests.OLDEST_FIRST);
        return backups;
    }

    public Manifest manifest(String id) {
        return manifests.get(id);
    }

    /** Every version in one backup, by key and then by rising timestamp. */
    public Iterator<Version> dump(String id) {
        return dump(id, Runnable::run);
    }

    public Iterator<Version> dump(String id, Executor executor) {
        Manifest backup = manifests.get(id);
        manifests.requireKey(backup);
        return new BackupReader(new SectionsAhead(files, new Catalog(files, backup, Span.ALL), executor));
    }

    /** Reads all of one backup and those it builds on or, given no id, all of every backup. */
    public Verification verify(@Nullable String id, Executor executor) {
        // Not this archive's own files, whose remembered indexes would hide later damage.
        Verifier verifier = new Verifier(manifests, new DataFiles(destination, key), executor);
        if (id == null) {
            return verifier.verifyAll();
        }
        Manifest backup = manifests.get(id);
        return verifier.verifyOne(backup, new Timeline(backup.startsChain() ? List.of() : list(executor)));
    }

    /** Chooses the backups that give the state at a time or, given none, the newest state. */
    public Chain chain(@Nullable Long asOf) {
        Timeline timeline = new Timeline(list());
        return readable(asOf == null ? timeline.newest() : timeline.at(asOf));
    }

    /** Opens a chain that was chosen earlier, whatever has been added to the collection since. */
    public Chain chain(List<String> ids, long asOf) {
        return readable(new Timeline(ids.stream().map(manifests::get).toList()).at(asOf));
    }

    /** Slices that tile the span, in order. There is always at least one. */
    public List<Slice> slices(Chain chain, Span span, long sliceBytes) {
        return Slicer.cut(files, chain, span, sliceBytes);
    }

    /** The span's live keys at the chain's time, in order. To resume, start the span just after the last key. */
    public VersionSource liveKeys(Chain chain, Span span) {
        List<Span> gaps = manifests.spansBeingRestored(chain.backups().getLast(), chain.asOf());
        return new LiveKeys(files, chain, span, gaps);
    }

    public Fingerprint fingerprint(Chain chain, Span span, Executor executor) {
        List<Fingerprint> parts = readSlices(chain, span, executor, keys -> {
            Fingerprint.Builder part = new Fingerprint.Builder();
            keys.forEachRemaining(part::add);
            return part.build();
        });
        return parts.stream().reduce(Fingerprint.EMPTY, Fingerprint::plus);
    }

    /** Gives the action every live key at the chain's time, in no order and from many threads at once. */
    public void forEachLiveKey(Chain chain, Executor executor, Consumer<Version> action) {
        readSlices(chain, Span.ALL, executor, keys -> {
            keys.forEachRemaining(action);
            return true;
        });
    }

    /**
     * Deletes the cluster's backups that no restore to {@code keepFrom} or later needs, and returns their ids. The
     * newest state always stays. Files left by a call that failed show up in {@link #unfinished}.
     */
    public List<String> prune(String clusterId, long keepFrom) {
        return pruner().prune(new Timeline(list()).backupsOf(clusterId), keepFrom);
    }

    /**
     * Deletes a backup's files that its manifest does not name, or all of them if it has none, and counts them. The
     * caller must know that the job has ended, and can no longer publish a manifest.
     */
    public int removeLeftovers(String backupId) {
        return pruner().removeLeftovers(backupId);
    }

    /** Ids with files but no manifest: running and failed jobs, of any cluster, and backups half pruned. */
    public List<String> unfinished() {
        return pruner().unfinished();
    }

    @Override
    public void close() {
        destination.close();
    }

    private <T> List<T> readSlices(Chain chain, Span span, Executor executor, Function<VersionSource, T> reader) {
        List<T> results = new ArrayList<>();
        Parallel<T> reads = new Parallel<>(executor, results::add);
        for (Slice slice : Slicer.forReading(files, chain, span)) {
            reads.submit(() -> reader.apply(liveKeys(chain, slice.span())));
        }
        reads.awaitAll();
        return results;
    }

    private Pruner pruner() {
        return new Pruner(destination, manifests, files);
    }

    private Chain readable(Chain chain) {
        chain.backups().forEach(manifests::requireKey);
        return chain;
    }

    private byte[] mark() {
        return ("key " + Objects.requireNonNullElse(manifests.keyId(), "none") + "\n").getBytes(UTF_8);
    }
}
