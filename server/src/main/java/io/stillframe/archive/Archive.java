package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.archive.destination.Mounts;
import io.stillframe.archive.format.BackupReader;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.PieceLists;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.format.SectionsAhead;
import io.stillframe.archive.format.SuccessorClaims;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.inventory.BeyondTheLog;
import io.stillframe.archive.inventory.CatalogNames;
import io.stillframe.archive.inventory.ChainChooser;
import io.stillframe.archive.inventory.DamageNotes;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.LogFromManifests;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Traces;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.archive.prune.Eraser;
import io.stillframe.archive.read.LiveKeys;
import io.stillframe.archive.read.ReadAheadShares;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.archive.read.SharedReads;
import io.stillframe.archive.read.Slicer;
import io.stillframe.archive.verify.Verification;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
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
    private final Keyring keys;
    private final Manifests manifests;
    private final DataFiles files;
    private final ReaderHolds holds;
    private final Inventory inventory;
    private final ChainChooser judge;
    private final Eraser eraser;
    private final Ownership ownership;
    private final Deletions deletions;
    private final EmptyRounds emptyRounds;
    private final SharedReads sharedReads = new SharedReads();

    /** With a key, new backups are encrypted. Listing needs none. */
    public Archive(Destination destination, @Nullable EncryptionKey key) {
        this(destination, key, () -> true);
    }

    /**
     * For a cluster. Until all its nodes are upgraded, it gives no collection a log, and so only adds backups to it.
     */
    public Archive(Destination destination, @Nullable EncryptionKey key, BooleanSupplier upgraded) {
        this.destination = destination;
        Identities identities = new Identities(destination);
        CollectionLog log = new CollectionLog(destination);
        keys = new Keyring(key, log);
        manifests = new Manifests(destination, keys);
        files = new DataFiles(destination, keys);
        holds = new ReaderHolds(destination);
        inventory = new Inventory(
                log,
                manifests,
                new LogFromManifests(destination, log, identities, manifests, keys),
                new CatalogNames(destination));
        judge = new ChainChooser(inventory);
        eraser = new Eraser(destination, inventory, manifests, files);
        ownership = new Ownership(identities, keys, inventory, eraser, upgraded);
        emptyRounds = new EmptyRounds(destination, keys, inventory, files, eraser);
        deletions = new Deletions(this, destination, keys, inventory, files, holds, eraser);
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
        return ownership;
    }

    public SuccessorClaims successorClaims(String formerCluster) {
        return new SuccessorClaims(destination, formerCluster);
    }

    public Lineage lineage() {
        return new Lineage(this, keys, judge.lookingFurther(null), files);
    }

    public MergedFulls merges() {
        return new MergedFulls(this, destination, keys, inventory);
    }

    public Loans loans() {
        return new Loans(this);
    }

    public Marks marks() {
        return new Marks(this, destination, keys);
    }

    public Coverage coverage() {
        return new Coverage(this, keys, inventory, manifests);
    }

    public Follower follower() {
        return new Follower(this, judge, files, sharedReads);
    }

    public Pieces pieces() {
        return new Pieces(judge, files, sharedReads);
    }

    public States states() {
        return new States(this, judge, files);
    }

    public EmptyRounds emptyRounds() {
        return emptyRounds;
    }

    public Deletions deletions() {
        return deletions;
    }

    /** False where no backup or schedule has ever been started, as under the mount point of a share that is not mounted. */
    public boolean exists() {
        return Mounts.exists(destination);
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
        return publisher(spec, false).publish(lists, unlisted, random);
    }

    /**
     * The same for a backup that must be restorable from the moment that it is listed, whatever is being deleted.
     *
     * @throws ChainBroken if it is an incremental with nothing to follow any more
     */
    public Manifest publishInChain(BackupSpec spec, List<Section> lists, List<Piece> unlisted, RandomGenerator random) {
        return publisher(spec, true).publish(lists, unlisted, random);
    }

    /** Every backup. Of their manifests it reads only {@linkplain Inventory#CHECKED_MAX some}. */
    public Contents contents() {
        return freshView(Scope.ALL).contents();
    }

    /** Every listed backup with its standing, and what can be restored. */
    public View view() {
        manifests.forget();
        return inventory.view(Scope.ALL, notes().read().badManifests());
    }

    /** The backups that the log lists, whether or not their manifests can be read. */
    public List<BackupSummary> logged() {
        return inventory.snapshot(Scope.ALL).backups();
    }

    /** The ids of the complete backups that are later than all in the log. */
    public List<String> beyondTheLog() {
        return new BeyondTheLog(destination, inventory).ids();
    }

    /** The complete backups, without those that are known to be damaged, by rising {@code asOf}. */
    public List<BackupSummary> list() {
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
        Manifest backup = manifests.open(listed(id));
        return backup.borrows()
                ? lentRows(backup, Span.ALL)
                : new BackupReader(
                        new SectionsAhead(files.of(backup), new PieceIndex(files, backup, Span.ALL), executor));
    }

    /** Reads all of one backup and those it builds on or, given no id, all of every backup. */
    public Verification verify(@Nullable String id, Executor executor) {
        return checks().verify(id, executor);
    }

    /** Keeps the cluster's fingerprint with its backups of that time, for {@link #verify} to compare them with. */
    public void recordFingerprint(String clusterId, long asOf, Fingerprint fingerprint) {
        checks().recordFingerprint(clusterId, asOf, fingerprint);
    }

    public Chain chain(@Nullable Long asOf) {
        return chain(asOf, null);
    }

    /**
     * Chooses the backups that give the state at a time or, given none, the newest state. If those of several clusters
     * could, one must be named.
     */
    public Chain chain(@Nullable Long asOf, @Nullable String clusterId) {
        manifests.forget();
        return judge.reaching(asOf, clusterId)
                .require(Scope.ALL, view -> view.shortest(asOf, clusterId, false))
                .chain();
    }

    /** A state that may be given to a user. {@code mayLackKeys} only if that was accepted. */
    public record State(Chain chain, boolean mayLackKeys) {}

    /** {@link States#toRead} for all keys. */
    public State state(@Nullable Long asOf, @Nullable String clusterId, boolean acceptsIncomplete) {
        return states().toRead(asOf, clusterId, Span.ALL, acceptsIncomplete);
    }

    /** Refuses the newest state if a later time is known to have been saved here, unless its deletion is on record. */
    public void requireNoneLost(Chain newest, long savedThrough) {
        if (newest.asOf() < savedThrough) {
            traces().lossThrough(newest.backups().getFirst().clusterId(), savedThrough)
                    .ifPresent(loss -> {
                        throw Traces.refusal(loss, newest.asOf());
                    });
        }
    }

    public Traces traces() {
        return new Traces(inventory);
    }

    /** Notes that these backups may hold writes which their cluster has lost. Says whether it could. */
    public boolean noteLostWrites(Set<String> ids) {
        return ids.isEmpty() || notes().noteLostWrites(ids);
    }

    /** Opens a chain that was chosen earlier, whatever has been added to the collection since. */
    public Chain chain(List<String> ids, long asOf) {
        return judge.reopen(ids, backups -> new RestorableTimes(backups).at(asOf, keys));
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
        return liveKeys(chain, span, ReadAheadShares.bytesLeast(chain.withLent().size()));
    }

    /** The same with this much memory for fetched bytes. Up to {@link ReadAheadShares#bytesWanted}, more is faster. */
    public VersionSource liveKeys(Chain chain, Span span, long readAheadBytes) {
        return liveKeys(files, chain, span, readAheadBytes);
    }

    /** The same for one of many readers of neighbouring spans, which then share some requests. */
    public VersionSource liveKeysBesideOthers(Chain chain, Span span, long readAheadBytes) {
        return liveKeys(
                files.through((section, stored) -> sharedReads.openForIndexes(chain, section, stored)),
                chain,
                span,
                readAheadBytes);
    }

    VersionSource liveKeys(DataFiles source, Chain chain, Span span, long readAheadBytes) {
        return new LiveKeys(
                source,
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

    /** As {@link #liveKeys}, but if rounds are folded meanwhile, it goes on with the backups that replace them. */
    public Iterator<Version> scan(Chain chain, Span span) {
        return new LastingRead(this, chain).liveKeys(span);
    }

    /**
     * Gives the key's versions up to the chain's time, from all backups that led there, in no order and some of them more
     * than once. Of those that a restore wrote it gives only the last, once that restore has ended.
     */
    public void forEachVersion(Chain chain, Key key, Consumer<Version> action) {
        new KeyHistory(this, inventory, manifests, keys, files).forEachVersion(chain, key, action);
    }

    /** Keeps what a restore of the cluster's backups to {@code from} or later needs. It replaces the reader's last hold. */
    public void hold(String reader, String clusterId, long from, long expiresAt) {
        requireMounted();
        holds.put(reader, clusterId, from, expiresAt);
    }

    /** The same for so long. The owner judges a hold by its own time, which its backups show to be later if the reader's clock is slow. */
    public void holdFor(String reader, String clusterId, long from, long now, Duration lifetime) {
        hold(reader, clusterId, from, Math.max(now, inventory.newestTime()) + lifetime.toNanos());
    }

    /** Call it after the first hold on a chain. Once it has returned, no deletion that was chosen earlier takes any of that. */
    public void confirmHold(Chain chain) {
        new ChainHold(inventory, eraser.notices(), chain).confirm();
    }

    public void release(String reader) {
        holds.release(reader);
    }

    /**
     * Makes the log anew from the manifests, or gives the collection its first. Afterwards no earlier release reads or
     * writes it.
     */
    public void reindex() {
        inventory.reindex();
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
            reads.submit(
                    () -> reader.apply(action -> read.liveKeys(slice.span()).forEachRemaining(action)));
        }
        reads.awaitAll();
        return results;
    }

    /** What a borrowed full holds of the span. */
    Iterator<Version> lentRows(Manifest borrowed, Span span) {
        return scan(chain(List.of(borrowed.id()), borrowed.asOf()), span);
    }

    void requireMounted() {
        Mounts.requireMounted(destination);
    }

    Scope chainsFrom(String clusterId, long asOf) {
        return Scope.chainsFrom(clusterId, keys.encrypts(), asOf);
    }

    View freshView(Scope scope) {
        manifests.forget();
        return inventory.view(scope);
    }

    public BackupSummary listed(String id) {
        Manifest backup = manifests.get(id);
        if (!inventory.snapshot(Scope.since(backup.asOf())).lists(id)) {
            throw Manifests.noSuchBackup(id);
        }
        return manifests.summaryOf(backup);
    }

    public Destination destination() {
        return destination;
    }

    public Inventory inventory() {
        return inventory;
    }

    public Eraser eraser() {
        return eraser;
    }

    public DataFiles files() {
        return files;
    }

    public DamageNotes notes() {
        return inventory.notes();
    }

    BackupChecks checks() {
        return new BackupChecks(this, destination, keys, inventory);
    }

    Publisher publisher(BackupSpec spec, boolean inChain) {
        return new Publisher(destination, inventory, manifests, files, keys, ownership, eraser, spec, inChain, null);
    }
}
