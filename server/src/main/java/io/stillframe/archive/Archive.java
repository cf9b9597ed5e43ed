package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.BackupReader;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Holds;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.PieceLists;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.RecordedFingerprints;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.format.SectionsAhead;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection of backups. Any thread may call. Failures are {@link ArchiveException}s. A method that takes an executor
 * waits for its tasks, so a worker passes {@code Runnable::run}. An iterator holds nothing that must be closed; after
 * it fails, open another.
 */
public final class Archive implements AutoCloseable {
    private final Destination destination;
    private final Identities identities;
    private final Keyring keys;
    private final Manifests manifests;
    private final DataFiles files;
    private final Holds holds;
    private final Intents intents;
    private final CatalogNames catalogNames;
    private final SharedReads sharedReads = new SharedReads();

    /** With a key, new backups are encrypted. Listing needs none. */
    public Archive(Destination destination, @Nullable EncryptionKey key) {
        this.destination = destination;
        identities = new Identities(destination);
        keys = new Keyring(key, identities);
        manifests = new Manifests(destination, keys);
        files = new DataFiles(destination, keys);
        holds = new Holds(destination);
        intents = new Intents(destination);
        this.catalogNames = new CatalogNames(destination);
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

    public Ownership ownership() {
        return new Ownership(identities, keys, manifests);
    }

    /** False where no backup or schedule has ever been started, as under the mount point of a share that is not mounted. */
    public boolean exists() {
        return Stream.of(Layout.IDENTITY, Layout.MANIFESTS, Layout.DATA)
                .anyMatch(folder -> !destination.list(folder).isEmpty());
    }

    public void requireExists() {
        if (!exists()) {
            throw ArchiveException.refused(
                    "there is no collection of backups at that location. Check it, and that its share is mounted");
        }
    }

    /** Refuses a store that can take no backups, also where it has a copy of a collection that needs no claiming. */
    public void requireFitStore() {
        destination.requireConditionalWrites();
    }

    /** Leaves a mark by which other nodes can prove that they see the same destination and hold the same key. */
    public void mark(String backupId) {
        requireFitStore();
        destination.put(Layout.markOf(backupId), List.of(mark()));
    }

    /** Claims and marks for a writer that must not start the collection again, since that may be under a bare mount point. */
    public void markInExisting(String clusterId, String backupId, RandomGenerator random) {
        ownership().claimExisting(clusterId, random, this::requireMounted);
        String name = Layout.markOf(backupId);
        if (!destination.putIfAbsent(name, mark(), Layout.IDENTITY)) {
            destination.putInExistingFolder(name, List.of(mark()), UploadLimits.patient(0));
        }
    }

    /** Why deleting backups frees no space here, and the remedy; null if it does. Ask after reading something. */
    public @Nullable String whyDeletesFreeNothing() {
        return destination.whyDeletesFreeNothing();
    }

    /**
     * What the store's own rules do to backups that are needed, and the remedy; null if nothing.
     *
     * @param keepNanos for how long backups are kept. If that is 0 they pile up, and only the newest chain counts
     */
    public @Nullable String whyFilesMayBeLost(Contents contents, long keepNanos, long now) {
        List<Long> fulls = contents.backups().stream()
                .filter(Manifest::startsChain)
                .map(Manifest::asOf)
                .toList();
        long oldestNeeded = fulls.isEmpty() ? now : keepNanos > 0 ? fulls.getFirst() : fulls.getLast();
        return destination.whyFilesMayBeLost(Duration.ofNanos(Math.max(keepNanos, now - oldestNeeded)));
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

    /** Whether the job of this name writes here, whatever its key and its name for the collection. */
    public boolean hasStarted(String backupId) {
        return destination.read(Layout.markOf(backupId), 0, 1) != null;
    }

    /** Keeps a former owner's backup from completing, even if its manifest is on its way. Its files stay. */
    public void shutOut(String backupId) {
        if (hasStarted(backupId)) {
            manifests.shutOut(backupId);
        }
    }

    /** The backup that an incremental made by hand follows: the cluster's one with the highest {@code asOf}. */
    public Manifest parentForIncremental(String clusterId) {
        Set<String> going = intents.beingDeleted();
        Contents contents = contents();
        List<Manifest> own = new RestorableTimes(contents.backups()).backupsOf(clusterId);
        if (!own.isEmpty() && own.stream().map(Manifest::id).allMatch(going::contains)) {
            throw ArchiveException.refused("the cluster's backups in this collection are being deleted, so take a full"
                    + " backup first. If `backup delete` was interrupted, repeat it to finish");
        }
        return parents(contents, going, 0).newest(clusterId);
    }

    /**
     * Where a schedule's incremental starts, so as to leave no gap that the retained history can fill.
     *
     * @param heldFrom where the schedule believes its backups to end, or 0. It counts while a manifest is unreadable
     */
    public long startForSchedule(String clusterId, long oldestRetained, long heldFrom) {
        return parents(heldFrom).startOfFirstGap(clusterId, oldestRetained);
    }

    public Cover cover(String clusterId, long oldestRetained) {
        return cover(clusterId, oldestRetained, 0);
    }

    /** What is left for the cluster's schedule to save with this key. The times are as in {@link #startForSchedule}. */
    public Cover cover(String clusterId, long oldestRetained, long heldFrom) {
        return parents(heldFrom).cover(clusterId, oldestRetained);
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
     *
     * @throws BackupRejected if a file is not there as it was written, or the cluster may no longer write here
     */
    public Manifest publish(BackupSpec spec, List<Section> lists, List<Piece> unlisted, RandomGenerator random) {
        return publisher().publish(spec, lists, unlisted, random);
    }

    /**
     * The same for a backup that must be restorable from the moment that it is listed, whatever is being deleted.
     *
     * @throws ChainBroken if it is an incremental with nothing to follow any more
     */
    public Manifest publishInChain(BackupSpec spec, List<Section> lists, List<Piece> unlisted, RandomGenerator random) {
        return publisher().publishInChain(spec, lists, unlisted, random);
    }

    public Contents contents() {
        return manifests.readAllButLost();
    }

    /** The complete backups whose manifests can be read, by rising {@code asOf}. */
    public List<Manifest> list() {
        return contents().backups();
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
        return new BackupReader(new SectionsAhead(files.of(backup), new PieceIndex(files, backup, Span.ALL), executor));
    }

    /** Reads all of one backup and those it builds on or, given no id, all of every backup. */
    public Verification verify(@Nullable String id, Executor executor) {
        if (id != null) {
            return verifier(executor).verifyOne(manifests.get(id));
        }
        Set<String> plain = plainBeforeKey();
        Verification rest = verifier(executor).verifyAll(backup -> !plain.contains(backup.id()), this::unfinished);
        if (plain.isEmpty()) {
            return rest;
        }
        return new Archive(destination, null)
                .verifier(executor)
                .verifyAll(backup -> plain.contains(backup.id()), List::of)
                .followedBy(rest);
    }

    /** Keeps the cluster's fingerprint with its backups of that time, for {@link #verify} to compare them with. */
    public void recordFingerprint(String clusterId, long asOf, Fingerprint fingerprint) {
        List<Manifest> backups = new RestorableTimes(list())
                .backupsOf(clusterId).stream()
                        .filter(backup -> backup.asOf() == asOf)
                        .toList();
        if (backups.isEmpty()) {
            requireMounted();
            throw ArchiveException.refused("the backup was deleted before its fingerprint could be recorded");
        }
        backups.forEach(backup -> new RecordedFingerprints(destination, keys).put(backup, fingerprint));
    }

    public Chain chain(@Nullable Long asOf) {
        return chain(asOf, null);
    }

    /**
     * Chooses the backups that give the state at a time or, given none, the newest state. If those of several clusters
     * could, one must be named.
     */
    public Chain chain(@Nullable Long asOf, @Nullable String clusterId) {
        return readable(contents().chain(asOf, clusterId, keys, catalogNames::timeOf));
    }

    /** A state that may be given to a user. {@code mayLackKeys} only if that was accepted. */
    public record State(Chain chain, boolean mayLackKeys) {}

    /** As {@link #chain(Long, String)}, but it refuses a state that earlier releases may have saved wrongly. */
    public State state(@Nullable Long asOf, @Nullable String clusterId, boolean acceptsIncomplete) {
        Contents contents = contents();
        Chain chain = readable(contents.chain(asOf, clusterId, keys, catalogNames::timeOf));
        RestorableTimes timeline = new RestorableTimes(contents.backups());
        IncompleteBackups incomplete = new IncompleteBackups(timeline, keys);
        if (!acceptsIncomplete) {
            incomplete.requireNoneIn(chain);
        }
        if (timeline.isUnproven(chain, keys) && !liveKeys(chain, Span.ALL).hasNext()) {
            throw ProvenPast.refusalOfEmpty(chain);
        }
        return new State(chain, incomplete.firstIn(chain).isPresent());
    }

    /** The cluster's newest state, with no more care than {@link #quickDoubtAboutNewest} takes. */
    public Chain quickNewestChain(String clusterId) {
        return readable(contents().chain(null, clusterId, keys, _ -> 0));
    }

    /** See {@link Contents#doubtAboutNewest}. */
    public Optional<String> doubtAboutNewest(Contents contents, String clusterId, long reached) {
        return contents.doubtAboutNewest(clusterId, reached, catalogNames::timeOf);
    }

    /** The same without listing any backup's files, and so without noticing a damaged one whose job was overtaken. */
    public Optional<String> quickDoubtAboutNewest(Contents contents, String clusterId, long reached) {
        return contents.doubtAboutNewest(clusterId, reached, _ -> 0);
    }

    /**
     * The incrementals that lead on from a time as far as they can, of those that this key opens. The first may start
     * before it. Null if none does.
     */
    public @Nullable Chain following(String clusterId, long reached) {
        return new RestorableTimes(
                        latestContents().backups().stream().filter(keys::opens).toList())
                .following(clusterId, reached);
    }

    /** Like {@link #contents}, for a caller who asks every second: as in {@link #following}, only new manifests are read. */
    public Contents latestContents() {
        return manifests.readNewButLost();
    }

    /** Opens a chain that was chosen earlier, whatever has been added to the collection since. */
    public Chain chain(List<String> ids, long asOf) {
        return readable(new RestorableTimes(manifests.reopen(ids)).at(asOf, keys));
    }

    /** Opens incrementals that {@link #following} chose earlier. */
    public Chain incrementals(List<String> ids) {
        List<Manifest> backups = manifests.reopen(ids);
        RoundId last = RoundId.parse(ids.getLast());
        // Not the time of the newest of them, which may have replaced a round and reach further.
        Chain chain = new Chain(backups, last == null ? timeOf(ids.getLast(), backups) : last.asOf());
        // Unlike the round that it replaced, a wider backup has the half-loaded keys of a restore at the round's end.
        if (backups.stream()
                .anyMatch(backup -> backup.asOf() > chain.asOf()
                        && backup.restoresAt(chain.asOf()).findAny().isPresent())) {
            throw ArchiveException.refused("backup " + ids.getLast() + " has been folded into a wider one");
        }
        return readable(chain);
    }

    /**
     * What takes the span from its state at one backup's time to that at the end of the incrementals which follow: the
     * newest version of each key that changed, be it a delete. The rows of a restore that was running at the first time
     * count from its end, so they are changes however old their timestamps.
     */
    public VersionSource changes(Chain incrementals, long after, Span span) {
        List<Span> restored = incrementals.backups().stream()
                .flatMap(backup -> manifests.restoresAt(backup, after).stream())
                .map(RunningRestore::span)
                .toList();
        return new LiveKeys(
                files.through((section, stored) -> sharedReads.open(incrementals, section, stored)),
                incrementals,
                span,
                List.of(),
                // Shared reads mostly come from memory, and are not worth a thread.
                new LiveKeys.Fetching(
                        ReadAheadShares.bytesLeast(incrementals.backups().size()),
                        SharedReads.holdsAll(incrementals) ? Runnable::run : files.fetcher()),
                version -> version.timestamp() > after
                        || restored.stream().anyMatch(keys -> keys.contains(version.key())));
    }

    /** The newest that the chain has saved, if any. */
    public @Nullable Configuration configurationOf(Chain chain) {
        return chain.backups().reversed().stream()
                .map(backup -> Configuration.in(backup, keys.keyOf(backup)))
                .filter(Objects::nonNull)
                .findFirst()
                .map(Configuration::withoutRanges)
                .orElse(null);
    }

    /** Tells which of the backups version 0.4.0 may have written. */
    public IncompleteBackups incomplete(Contents contents) {
        return new IncompleteBackups(new RestorableTimes(contents.backups()), keys);
    }

    /** The periods, with both ends, in which every moment can be restored. */
    public List<Period> restorable(Contents contents) {
        return new RestorableTimes(contents.backups()).restorable(keys);
    }

    /** The periods, with both ends, of which only those moments can be restored that have keys. See {@link ProvenPast}. */
    public List<Period> unproven(Contents contents) {
        return new RestorableTimes(contents.backups()).unproven(keys);
    }

    /** As they were at the chain's full backup. */
    public RangeStarts rangesOf(Chain chain) {
        Manifest full = chain.backups().getFirst();
        return Configuration.rangesIn(full, keys.keyOf(full));
    }

    /** Slices that tile the span, in order. There is always at least one. */
    public List<RestoreSlice> slices(Chain chain, Span span, long sliceBytes) {
        return Slicer.cut(files, chain, span, sliceBytes);
    }

    /** The span's live keys at the chain's time, in order. To resume, start the span just after the last key. */
    public VersionSource liveKeys(Chain chain, Span span) {
        return liveKeys(chain, span, ReadAheadShares.bytesLeast(chain.backups().size()));
    }

    /** The same with this much memory for fetched bytes. Up to {@link ReadAheadShares#bytesWanted}, more is faster. */
    public VersionSource liveKeys(Chain chain, Span span, long readAheadBytes) {
        return new LiveKeys(
                files,
                chain,
                span,
                manifests.restoresAt(chain.backups().getLast(), chain.asOf()),
                new LiveKeys.Fetching(readAheadBytes, files.fetcher()));
    }

    /** Of data, catalogs and manifests. It grows while a source passes over old versions and deleted keys, and yields nothing. */
    public long bytesRead() {
        return files.bytesRead() + manifests.bytesRead();
    }

    public Fingerprint fingerprint(Chain chain, Span span, Executor executor) {
        List<Fingerprint> parts = readSlices(chain, span, executor, keys -> {
            Fingerprint.Builder part = new Fingerprint.Builder();
            keys.accept(part::add);
            return part.build();
        });
        return parts.stream().reduce(Fingerprint.EMPTY, Fingerprint::plus);
    }

    /** Gives the action every live key at the chain's time, in no order and from many threads at once. */
    public void forEachLiveKey(Chain chain, Executor executor, Consumer<Version> action) {
        readSlices(chain, Span.ALL, executor, keys -> {
            keys.accept(action);
            return true;
        });
    }

    /** Keeps what a restore of the cluster's backups to {@code from} or later needs. It replaces the reader's last hold. */
    public void hold(String reader, String clusterId, long from, long expiresAt) {
        requireMounted();
        holds.put(reader, clusterId, from, expiresAt);
    }

    public void release(String reader) {
        holds.release(reader);
    }

    /** Deletes the cluster's backups that nothing needs, and returns their ids. The newest state always stays. */
    public List<String> prune(Retention retention, Evidence evidence) {
        return new Pruner(manifests, keys, ownership(), holds, intents, eraser()).prune(retention, evidence);
    }

    /**
     * Deletes backups, unless another needs one of them or a reader holds one.
     * Returns the ids, without those that an interrupted attempt had deleted already.
     */
    public Set<String> delete(Set<String> named, long now, Executor executor) {
        Set<String> left = eraser().leftOf(named);
        List<String> halfErased = eraser().halfErased(left);
        Set<String> ids = new LinkedHashSet<>(left);
        halfErased.forEach(ids::remove);
        NamedDeletion deletion = new NamedDeletion(manifests, keys, holds, intents, eraser(), ids, now);
        readingBackHere(executor, evidence -> {
            deletion.run(evidence);
            return ids;
        });
        if (!halfErased.isEmpty()) {
            eraser().erase(halfErased);
        }
        return left;
    }

    /** Tries a deletion until it has all the evidence that it wants, which this process reads. */
    public <T> T readingBackHere(Executor executor, Function<Evidence, T> deletion) {
        Set<String> read = new HashSet<>();
        while (true) {
            Evidence evidence = new Evidence(read);
            T deleted = deletion.apply(evidence);
            if (evidence.wanted().isEmpty()) {
                return deleted;
            }
            for (String id : evidence.wanted()) {
                ReadBack reading = readBack(id);
                ReadBack.require(id, () -> reading.checkAll(executor));
            }
            read.addAll(evidence.wanted());
        }
    }

    public ReadBack readBack(String id) {
        Manifest backup = manifests.get(id);
        return new ReadBack(files.forChecking(backup), backup);
    }

    /** Deletes the rounds of continuous backup that wider backups, which end by the time, have replaced. */
    public List<String> deleteFoldedRounds(String clusterId, long endedBy, Evidence evidence) {
        return ownership().wasTakenFrom(clusterId)
                ? List.of()
                : new FoldedRounds(destination, manifests, keys, holds, intents, eraser())
                        .delete(clusterId, endedBy, evidence);
    }

    /** Whether the cluster has a chain to the time that this key can extend. Asking again reads only its manifests anew. */
    public boolean covers(String clusterId, long timestamp) {
        Supplier<@Nullable Chain> search =
                () -> new RestorableTimes(latestContents().backups()).chainTo(clusterId, keys.encrypts(), timestamp);
        Chain remembered = search.get();
        if (remembered == null) {
            return false;
        }
        manifests.forget(remembered.ids());
        return search.get() != null;
    }

    /** Deletes the files of backups whose deletion was cut short. */
    public void finishDeleting() {
        eraser().finishDeleting();
    }

    /** Deletes a complete backup's files that its manifest does not name, and counts them. */
    public int removeLeftovers(String backupId) {
        return eraser().removeLeftovers(backupId);
    }

    /** Deletes the files of a job that has failed or was cancelled, and counts them. */
    public int discard(String backupId) {
        return eraser().discard(backupId);
    }

    /** Deletes data without a manifest on an operator's word. If its job still runs, that job fails. */
    public void deleteUnfinished(String backupId, long now) {
        eraser().eraseUnfinished(backupId, "delete-" + now);
    }

    /** Ids with files but no manifest: running and failed jobs, of any cluster, and backups half pruned. */
    public List<String> unfinished() {
        return eraser().unfinished();
    }

    @Override
    public void close() {
        destination.close();
    }

    /** The reader is given what passes a slice's live keys to an action. */
    private <T> List<T> readSlices(
            Chain chain, Span span, Executor executor, Function<Consumer<Consumer<Version>>, T> reader) {
        LastingRead read = new LastingRead(this, chain);
        List<T> results = new ArrayList<>();
        Parallel<T> reads = new Parallel<>(executor, results::add);
        for (RestoreSlice slice : read.withChain(used -> Slicer.forReading(files, used, span))) {
            reads.submit(() -> reader.apply(action -> read.forEachLiveKey(slice.span(), action)));
        }
        reads.awaitAll();
        return results;
    }

    private static long timeOf(String id, List<Manifest> backups) {
        return backups.stream()
                .filter(backup -> backup.id().equals(id))
                .findFirst()
                .orElseThrow()
                .asOf();
    }

    private void requireMounted() {
        if (!exists()) {
            throw new ArchiveException("the collection has vanished. Check that its share is mounted", true, null);
        }
    }

    private Verifier verifier(Executor executor) {
        // Not this archive's own files, whose remembered indexes would hide later damage.
        return new Verifier(
                manifests,
                new DataFiles(destination, keys),
                keys,
                executor,
                backups -> new Prover(
                        new RecordedFingerprints(destination, keys),
                        chain -> fingerprint(chain, Span.ALL, executor),
                        backups));
    }

    /** The plain backups from before encryption began. A later one may stand in for an encrypted one, and is left out. */
    private Set<String> plainBeforeKey() {
        List<Manifest> backups =
                keys.given() == null ? List.of() : manifests.readAllLeniently().backups();
        if (backups.stream().noneMatch(keys::opens)) {
            return Set.of();
        }
        List<Manifest> encrypted = backups.stream().filter(Manifest::encrypted).toList();
        // An encrypted backup may have been taken as of an earlier time than plain ones that were made before it.
        return backups.subList(0, backups.indexOf(encrypted.getLast())).stream()
                .filter(backup -> !backup.encrypted())
                .filter(plain -> plain.asOf() <= encrypted.getFirst().asOf()
                        || encrypted.stream().noneMatch(other -> Layout.startedBefore(other.id(), plain.id())))
                .map(Manifest::id)
                .collect(Collectors.toSet());
    }

    private Parents parents(long heldFrom) {
        Set<String> going = intents.beingDeleted();
        return parents(contents(), going, heldFrom);
    }

    private Parents parents(Contents contents, Set<String> going, long heldFrom) {
        return new Parents(
                new RestorableTimes(contents.backups()).without(going), keys, contents.mayHeal() ? heldFrom : 0);
    }

    private Publisher publisher() {
        return new Publisher(destination, manifests, files, keys, ownership(), intents, eraser());
    }

    private Eraser eraser() {
        return new Eraser(destination, manifests, files, intents);
    }

    private Chain readable(Chain chain) {
        chain.backups().forEach(keys::requireOpens);
        return chain;
    }

    private byte[] mark() {
        return ("key " + Objects.requireNonNullElse(keys.givenId(), "none") + "\n").getBytes(UTF_8);
    }
}
