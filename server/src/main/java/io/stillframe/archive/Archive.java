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
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Holds;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.MergeId;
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
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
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
    /** How far a schedule looks back beyond its retained history or its last fold, for gaps and for rounds. */
    private static final long RECENT_NANOS = Duration.ofDays(2).toNanos();

    private final Destination destination;
    private final Keyring keys;
    private final Manifests manifests;
    private final DataFiles files;
    private final Holds holds;
    private final Inventory inventory;
    private final Chooser chooser;
    private final Eraser eraser;
    private final Ownership ownership;
    private final SharedReads sharedReads = new SharedReads();

    /** The time up to which the last complete pass has folded, or 0. */
    private volatile long foldedBy;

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
        holds = new Holds(destination);
        inventory = new Inventory(log, manifests, new Importer(destination, log, identities, manifests, keys));
        chooser = new Chooser(inventory, manifests, keys, new CatalogNames(destination));
        eraser = new Eraser(destination, inventory, manifests, files);
        ownership = new Ownership(identities, keys, inventory, eraser, upgraded);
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

    public Merges merges() {
        return new Merges(this, destination, keys, inventory);
    }

    /** False where no backup or schedule has ever been started, as under the mount point of a share that is not mounted. */
    public boolean exists() {
        return exists(destination);
    }

    private static boolean exists(Destination destination) {
        return Stream.of(Layout.IDENTITY, Layout.LOG, Layout.MANIFESTS, Layout.DATA)
                .anyMatch(folder -> !destination.listFirst(folder).isEmpty());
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
                .filter(BackupSummary::startsChain)
                .map(BackupSummary::asOf)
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

    /** The backup that an incremental made by hand follows: the cluster's one with the highest {@code asOf}. */
    public BackupSummary parentForIncremental(String clusterId) {
        View view = freshView(chainsFrom(clusterId, Long.MAX_VALUE));
        List<BackupSummary> own = new RestorableTimes(view.contents().backups()).backupsOf(clusterId);
        if (!own.isEmpty() && own.stream().map(BackupSummary::id).allMatch(view.leaving()::contains)) {
            throw ArchiveException.refused("the cluster's backups in this collection are being deleted, so take a full"
                    + " backup first. If `backup delete` was interrupted, repeat it to finish");
        }
        return new Parents(view.dependable(), keys, 0).newest(clusterId);
    }

    /**
     * Where a schedule's incremental starts, so as to leave no gap that the retained history can fill.
     *
     * @param heldFrom where the schedule believes its backups to end, or 0. It counts while a manifest is unreadable
     */
    public long startForSchedule(String clusterId, long oldestRetained, long heldFrom) {
        return parents(clusterId, oldestRetained, heldFrom).startOfFirstGap(clusterId, oldestRetained);
    }

    public Cover cover(String clusterId, long oldestRetained) {
        return cover(clusterId, oldestRetained, 0);
    }

    /** What is left for the cluster's schedule to save with this key. The times are as in {@link #startForSchedule}. */
    public Cover cover(String clusterId, long oldestRetained, long heldFrom) {
        return parents(clusterId, oldestRetained, heldFrom).cover(clusterId, oldestRetained);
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

    /** The same for at least the last days before the time, at a cost that does not grow with the collection. */
    public Contents recentContents(String clusterId, long time) {
        return freshView(chainsFrom(clusterId, time - RECENT_NANOS)).contents();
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
        return new BackupReader(new SectionsAhead(files.of(backup), new PieceIndex(files, backup, Span.ALL), executor));
    }

    /** Reads all of one backup and those it builds on or, given no id, all of every backup. */
    public Verification verify(@Nullable String id, Executor executor) {
        if (id != null) {
            return verifier(executor).verifyOne(listed(id));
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
        List<BackupSummary> backups = new RestorableTimes(
                        freshView(Scope.since(asOf)).contents().backups())
                .backupsOf(clusterId).stream()
                        .filter(backup -> backup.asOf() == asOf)
                        .toList();
        if (backups.isEmpty()) {
            requireMounted();
            throw ArchiveException.refused("the backup was deleted before its fingerprint could be recorded");
        }
        backups.forEach(backup -> new RecordedFingerprints(destination, keys).put(manifests.open(backup), fingerprint));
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
        return chooser.at(Scope.ALL, asOf, clusterId, false).chain();
    }

    /** A state that may be given to a user. {@code mayLackKeys} only if that was accepted. */
    public record State(Chain chain, boolean mayLackKeys) {}

    /** As {@link #chain(Long, String)}, but it refuses a state that earlier releases may have saved wrongly. */
    public State state(@Nullable Long asOf, @Nullable String clusterId, boolean acceptsIncomplete) {
        manifests.forget();
        Chooser.Chosen chosen = chooser.at(Scope.ALL, asOf, clusterId, false);
        Chain chain = chosen.chain();
        RestorableTimes timeline = new RestorableTimes(chosen.contents().backups());
        IncompleteBackups incomplete = new IncompleteBackups(timeline);
        if (!acceptsIncomplete) {
            incomplete.requireNoneIn(chain);
        }
        if (timeline.isUnproven(chain.route()) && !liveKeys(chain, Span.ALL).hasNext()) {
            throw ProvenPast.refusalOfEmpty(chain.route());
        }
        return new State(chain, incomplete.firstIn(chain).isPresent());
    }

    /**
     * What a follower of the cluster needs to know that has its state at a time. It may ask every second, since only new
     * manifests are read.
     *
     * @param doubt see {@link Contents#doubtAboutNewest}
     */
    public record Latest(Contents contents, Optional<String> doubt) {}

    /** If quick, it lists no backup's files, and so may miss a damaged one whose job was overtaken before there was a log. */
    public Latest latest(String clusterId, long reached, boolean quick) {
        View view = inventory.view(chainsFrom(clusterId, reached));
        return new Latest(
                view.contents(), view.contents().doubtAboutNewest(clusterId, reached, chooser.mayBeLater(view, quick)));
    }

    /** The cluster's newest state, with as much care as {@link #latest} takes. */
    public Chain newestChain(String clusterId, boolean quick) {
        return chooser.at(chainsFrom(clusterId, Long.MAX_VALUE), null, clusterId, quick)
                .chain();
    }

    /**
     * The incrementals that lead on from a time, of those that this key opens: the first few, and as many more as it takes
     * to reach another time. The first may start before it. Null if none does.
     */
    public @Nullable Chain following(String clusterId, long reached, int count, long leastAsOf) {
        Chooser.Chosen chosen = chooser.choose(Scope.since(reached), view -> {
            Route all = new RestorableTimes(view.contents().backups())
                    .only(keys::opens)
                    .following(clusterId, reached);
            return all == null ? null : all.start(count, leastAsOf);
        });
        return chosen == null ? null : chosen.chain();
    }

    /** Opens a chain that was chosen earlier, whatever has been added to the collection since. */
    public Chain chain(List<String> ids, long asOf) {
        return chooser.reopen(ids, backups -> new RestorableTimes(backups).at(asOf, keys));
    }

    /** Opens incrementals that {@link #following} chose earlier. */
    public Chain incrementals(List<String> ids) {
        RoundId last = RoundId.parse(ids.getLast());
        // Not the time of the newest of them, which may have replaced a round and reach further.
        Chain chain = chooser.reopen(
                ids, backups -> new Route(backups, last == null ? timeOf(ids.getLast(), backups) : last.asOf()));
        // Unlike the round that it replaced, a wider backup has the half-loaded keys of a restore at the round's end.
        if (chain.backups().stream()
                .anyMatch(backup -> backup.asOf() > chain.asOf()
                        && backup.restoresAt(chain.asOf()).findAny().isPresent())) {
            throw ArchiveException.refused("backup " + ids.getLast() + " has been folded into a wider one");
        }
        return chain;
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

    private VersionSource liveKeys(DataFiles source, Chain chain, Span span, long readAheadBytes) {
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
     * Gives the key's versions up to the chain's time, from all backups of its cluster, in no order and some of them more
     * than once. Of those that a restore wrote it gives only the last, once that restore has ended.
     */
    public void forEachVersion(Chain chain, Key key, Consumer<Version> action) {
        new KeyHistory(inventory, manifests, keys, files).forEachVersion(chain, key, action);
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
        return new Pruner(holds, eraser, merges().proofs()).prune(retention, evidence);
    }

    /** Deletes backups, unless another needs one of them or a reader holds one. It finishes an attempt that was interrupted. */
    public void delete(Set<String> ids, long now, Executor executor) {
        manifests.forget();
        Snapshot before = inventory.snapshot(Scope.ALL);
        Set<String> known = before.ids();
        known.addAll(before.entry().erasing());
        ids.stream().filter(id -> !known.contains(id)).sorted().findFirst().ifPresent(id -> {
            throw Manifests.noSuchBackup(id);
        });
        before.requireLog();
        eraser.eraseIfBarred(ids);
        NamedDeletion deletion = new NamedDeletion(holds, eraser, ids, now);
        readingBackHere(executor, evidence -> {
            deletion.run(evidence);
            return ids;
        });
    }

    /**
     * Makes the log anew from the manifests, or gives the collection its first. Afterwards no earlier release reads or
     * writes it.
     */
    public void reindex() {
        inventory.reindex();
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
                if (!merges().proofs().isTrusted(id)) {
                    ReadBack.require(id, () -> merges().requireEqualToInputs(id, executor));
                }
            }
            read.addAll(evidence.wanted());
        }
    }

    public ReadBack readBack(String id) {
        Manifest backup = manifests.get(id);
        Route alone = new Route(List.of(manifests.summaryOf(backup)), backup.asOf());
        return new ReadBack(files.forChecking(backup), new Chain(alone, List.of(backup)));
    }

    /**
     * Deletes the rounds of continuous backup that wider backups, which end by the time, have replaced. Once that has been
     * done for the whole collection, asking again costs only what is recent.
     */
    public List<String> deleteFoldedRounds(String clusterId, long endedBy, Evidence evidence) {
        boolean mayDelete = Ownership.mayDelete(inventory.head(), clusterId);
        List<String> folded = !mayDelete
                ? List.of()
                : new FoldedRounds(destination, keys, holds, eraser)
                        .delete(clusterId, Math.max(0, foldedBy - RECENT_NANOS), endedBy, evidence);
        if (mayDelete && evidence.wanted().isEmpty()) {
            foldedBy = endedBy;
        }
        return folded;
    }

    /** Whether the cluster has a chain to the time that this key can extend. It reads its newest manifests anew. */
    public boolean covers(String clusterId, long timestamp) {
        Supplier<@Nullable Route> search = () -> new RestorableTimes(inventory
                        .view(chainsFrom(clusterId, timestamp))
                        .contents()
                        .backups())
                .chainTo(clusterId, keys.encrypts(), timestamp);
        Route remembered = search.get();
        if (remembered == null) {
            return false;
        }
        manifests.forget(remembered.ids());
        return search.get() != null;
    }

    /** Checks the manifests of a few backups that are later than the time or, if there are none, of the oldest. */
    public ManifestScrub scrub(String clusterId, long after) {
        return ManifestScrub.step(inventory, chainsFrom(clusterId, Long.MAX_VALUE), clusterId, after);
    }

    /** Deletes the files of backups whose deletion was cut short. */
    public void finishDeleting() {
        eraser.finishDeleting();
    }

    /** Deletes a complete backup's files that its manifest does not name, and counts them. */
    public int removeLeftovers(String backupId) {
        return eraser.removeLeftovers(backupId);
    }

    /** Deletes the files of a job that has failed or was cancelled, and counts them. */
    public int discard(String backupId) {
        return eraser.discard(backupId);
    }

    /** Deletes data without a manifest on an operator's word. If its job still runs, that job fails. */
    public void deleteUnfinished(String backupId) {
        eraser.eraseUnfinished(backupId);
        if (MergeId.isMerged(backupId)) {
            merges().forget(backupId);
        }
    }

    /** Ids with files that are not listed: running and failed jobs, of any cluster, and backups half pruned. */
    public List<String> unfinished() {
        return eraser.unfinished();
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

    private static long timeOf(String id, List<BackupSummary> backups) {
        return backups.stream()
                .filter(backup -> backup.id().equals(id))
                .findFirst()
                .orElseThrow()
                .asOf();
    }

    private void requireMounted() {
        requireMounted(destination);
    }

    static void requireMounted(Destination destination) {
        if (!exists(destination)) {
            throw new ArchiveException("the collection has vanished. Check that its share is mounted", true, null);
        }
    }

    private Verifier verifier(Executor executor) {
        // Not this archive's own files, whose remembered indexes would hide later damage.
        return new Verifier(
                inventory,
                new DataFiles(destination, keys),
                executor,
                backups -> new Prover(
                        new RecordedFingerprints(destination, keys),
                        chain -> fingerprint(chain, Span.ALL, executor),
                        backups,
                        keys));
    }

    /** The plain backups from before encryption began. A later one may stand in for an encrypted one, and is left out. */
    private Set<String> plainBeforeKey() {
        List<BackupSummary> backups = keys.given() == null
                ? List.of()
                : inventory.wholeView().contents().backups();
        if (backups.stream().noneMatch(keys::opens)) {
            return Set.of();
        }
        List<BackupSummary> encrypted =
                backups.stream().filter(BackupSummary::encrypted).toList();
        // A merged full's id tells its moment, and not when it was made.
        List<BackupSummary> exported = encrypted.stream()
                .filter(backup -> !MergeId.isMerged(backup.id()))
                .toList();
        List<BackupSummary> witnesses = exported.isEmpty() ? encrypted : exported;
        // An encrypted backup may have been taken as of an earlier time than plain ones that were made before it.
        return backups.subList(0, backups.indexOf(encrypted.getLast())).stream()
                .filter(backup -> !backup.encrypted())
                .filter(plain -> plain.asOf() <= witnesses.getFirst().asOf()
                        || witnesses.stream().noneMatch(other -> Layout.startedBefore(other.id(), plain.id())))
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
    }

    private Parents parents(String clusterId, long oldestRetained, long heldFrom) {
        View view = freshView(chainsFrom(clusterId, oldestRetained - RECENT_NANOS));
        return new Parents(view.dependable(), keys, view.contents().mayHeal() ? heldFrom : 0);
    }

    private Scope chainsFrom(String clusterId, long asOf) {
        return Scope.chainsFrom(clusterId, keys.encrypts(), asOf);
    }

    private View freshView(Scope scope) {
        manifests.forget();
        return inventory.view(scope);
    }

    private BackupSummary listed(String id) {
        Manifest backup = manifests.get(id);
        if (!inventory.snapshot(Scope.since(backup.asOf())).lists(id)) {
            throw Manifests.noSuchBackup(id);
        }
        return manifests.summaryOf(backup);
    }

    Publisher publisher(BackupSpec spec, boolean inChain) {
        return new Publisher(destination, inventory, manifests, files, keys, ownership, eraser, spec, inChain, null);
    }

    private byte[] mark() {
        return ("key " + Objects.requireNonNullElse(keys.givenId(), "none") + "\n").getBytes(UTF_8);
    }
}
