package io.stillframe.archive.chain;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Parts;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.DamagedRecord;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.log.Entry;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores and reads manifests: a line of JSON, a line with its checksum and, if there is a key, one with its HMAC. */
public final class Manifests {
    private static final int BATCH_MAX = 64;
    private static final int FAILURES_MAX = 96;
    private static final int FORGOTTEN_MIN = 4096;

    /** Stands in the place of a manifest that must never come. */
    private static final byte[] SHUT_OUT = "shut out by a take-over\n".getBytes(UTF_8);

    private record Reading(
            String id,
            @Nullable BackupSummary backup,
            @Nullable ArchiveException damage) {}

    private final Destination destination;
    private final Keyring keys;
    private final Map<String, BackupSummary> remembered = new ConcurrentHashMap<>();
    private final LongAdder bytesRead = new LongAdder();

    public Manifests(Destination destination, Keyring keys) {
        this.destination = destination;
        this.keys = keys;
    }

    public static void rehearse() {
        var _ = CheckedJson.MAPPER.readerFor(JsonNode.class);
        for (Class<?> type : List.of(Manifest.class, Identity.class, Entry.class)) {
            var _ = CheckedJson.MAPPER.readerFor(type);
            var _ = CheckedJson.MAPPER.writerFor(type);
        }
    }

    /**
     * What these manifests say, without those that are gone. One that was read before is not read again. It does without old
     * ones that the store cannot read, which may be sound and needed: whoever deletes must allow for {@link Contents#unreadable}.
     */
    public Contents read(List<String> ids) {
        return readButLost(ids, DamagedRecord.class::isInstance);
    }

    /** The same, and counts every manifest that is refused as damaged, also one of an unknown format. */
    public Contents readLeniently(List<String> ids) {
        return readButLost(ids, failure -> !failure.isRetryable());
    }

    /** Counts all that cannot be read as damaged, unless the store fails so often that it must be down. */
    public Contents readWhatCanBe(List<String> ids) {
        AtomicInteger failures = new AtomicInteger();
        Predicate<ArchiveException> isDamage =
                failure -> !mayPass(failure) || failures.incrementAndGet() <= FAILURES_MAX;
        Contents contents = read(ids, isDamage);
        for (int again = 0; again < 2 && contents.mayHeal(); again++) {
            contents = read(ids, isDamage);
        }
        return contents;
    }

    /** Has all read again, so that damage shows that came later. */
    public void forget() {
        remembered.clear();
    }

    public void forget(List<String> ids) {
        ids.forEach(remembered::remove);
    }

    /** Reads the route's manifests now. Refuses if one is gone, or is not what the route was chosen for. */
    public Chain open(ChainOutline route) {
        Map<String, Manifest> opened = new HashMap<>();
        sideBySide(route.withLent(), this::open, backup -> opened.put(backup.id(), backup));
        return new Chain(route, backup -> Objects.requireNonNull(opened.get(backup.id())));
    }

    public Manifest open(BackupSummary listed) {
        Manifest manifest = find(listed.id());
        BackupSummary found = manifest == null ? null : summaryOf(manifest);
        if (manifest == null || found == null || !agree(listed, found)) {
            throw faultOf(listed.id(), found);
        }
        return manifest;
    }

    /** Those that are there, in the same order. */
    public List<Manifest> findAll(List<String> ids) {
        List<Manifest> backups = new ArrayList<>();
        sideBySide(ids, id -> Optional.ofNullable(find(id)), found -> found.ifPresent(backups::add));
        return backups;
    }

    /** Those whose manifests are gone, damaged or not as listed. One that the store refuses or fails to read is not among them. */
    public List<BackupSummary> faulty(List<BackupSummary> listed) {
        List<BackupSummary> faulty = new ArrayList<>();
        sideBySide(listed, backup -> Optional.of(backup).filter(this::isFaulty), found -> found.ifPresent(faulty::add));
        return faulty;
    }

    private boolean isFaulty(BackupSummary listed) {
        BackupSummary known = remembered.get(listed.id());
        Reading reading = known == null ? read(listed.id(), _ -> true) : new Reading(listed.id(), known, null);
        return reading.damage() == null
                ? reading.backup() == null || !agree(listed, reading.backup())
                : reading.damage() instanceof DamagedRecord;
    }

    public BackupSummary summaryOf(Manifest backup) {
        return BackupSummary.of(backup, keys);
    }

    public boolean agree(BackupSummary listed, BackupSummary ofManifest) {
        return listed.agreesWith(ofManifest, keys);
    }

    /** For a listed backup whose manifest says this, or is gone. */
    public static ArchiveException faultOf(String id, @Nullable BackupSummary ofManifest) {
        String name = Layout.manifestOf(id);
        return ArchiveException.refused(
                ofManifest == null
                        ? name + " is missing. Replace it from a copy, or remove its backup with `backup delete`"
                        : name
                                + " does not agree with the log, so one of them was changed. `backup reindex` takes the manifest's word");
    }

    private Contents readButLost(List<String> ids, Predicate<ArchiveException> isDamage) {
        try {
            return read(ids, isDamage);
        } catch (ArchiveException failure) {
            if (!mayPass(failure)) {
                throw failure;
            }
            return readAgain(ids, isDamage).filter(Contents::mayHeal).orElseThrow(() -> failure);
        }
    }

    /** Only a manifest that fails twice more, and was started before a full that can be read, counts as lost. */
    private Optional<Contents> readAgain(List<String> ids, Predicate<ArchiveException> isDamage) {
        // Newest first, so that an outage of the whole store ends this at its first read.
        Optional<String> newestFull = ids.stream()
                .sorted(Comparator.reverseOrder())
                .filter(id -> isReadableFull(id, isDamage))
                .findFirst();
        Predicate<ArchiveException> isDamageOrLoss = isDamage.or(Manifests::mayPass);
        return newestFull.map(full -> {
            Contents some = read(ids, isDamageOrLoss);
            Set<String> failed = some.damaged().keySet();
            Predicate<String> old = id -> Layout.startedBefore(id, full);
            return new Contents(some.backups(), new TreeMap<>(), Set.of())
                    .plus(read(failed.stream().filter(old.negate()).toList(), isDamage))
                    .plus(read(failed.stream().filter(old).toList(), isDamageOrLoss));
        });
    }

    private boolean isReadableFull(String id, Predicate<ArchiveException> isDamage) {
        BackupSummary known = remembered.get(id);
        BackupSummary backup = known != null ? known : read(id, isDamage).backup();
        return backup != null && backup.startsChain();
    }

    private static boolean mayPass(ArchiveException failure) {
        return failure.isRetryable() || failure instanceof SetupException;
    }

    private Contents read(List<String> ids, Predicate<ArchiveException> isDamage) {
        List<BackupSummary> backups = new ArrayList<>();
        NavigableMap<String, String> damaged = new TreeMap<>();
        Set<String> unreadable = new TreeSet<>();
        List<String> unknown = new ArrayList<>();
        for (String id : ids) {
            BackupSummary known = remembered.get(id);
            if (known != null) {
                backups.add(known);
            } else {
                unknown.add(id);
            }
        }
        sideBySide(unknown, id -> read(id, isDamage), reading -> {
            if (reading.backup() != null) {
                backups.add(reading.backup());
            } else if (reading.damage() != null) {
                damaged.put(reading.id(), reading.damage().getMessage());
                if (mayPass(reading.damage())) {
                    unreadable.add(reading.id());
                }
            }
        });
        backups.sort(BackupSummary.OLDEST_FIRST);
        return new Contents(backups, damaged, unreadable);
    }

    /** Gives the results in order. Many are read in batches, since in a folder a task costs more than its read. */
    private <T, R> void sideBySide(List<T> items, Function<T, R> reader, Consumer<R> onResult) {
        Parallel<List<R>> reads = new Parallel<>(destination.concurrentReads(), results -> results.forEach(onResult));
        items.stream()
                .gather(Gatherers.windowFixed(Math.clamp(items.size() / Parallel.UNFINISHED_MAX, 1, BATCH_MAX)))
                .forEach(batch -> reads.submit(() -> batch.stream().map(reader).toList()));
        reads.awaitAll();
    }

    /** Lets go of the manifests of deleted backups, once those are many. */
    public void keepOnly(List<BackupSummary> listed) {
        if (remembered.size() > listed.size() + FORGOTTEN_MIN) {
            remembered.keySet().retainAll(listed.stream().map(BackupSummary::id).collect(Collectors.toSet()));
        }
    }

    /** Null if there is no such backup, as when it was pruned after a listing. */
    public @Nullable Manifest find(String id) {
        return Downloads.present(Layout.manifestOf(id), () -> findUnexpected(id));
    }

    /** The same for one who can do without it, and so need not ask twice. */
    public @Nullable Manifest findUnexpected(String id) {
        return Downloads.checked(Layout.manifestOf(id), () -> download(id));
    }

    /** The manifest's file as it is, since a signature and any later release's fields must travel with it. */
    public byte[] contentOf(Manifest backup) {
        String name = Layout.manifestOf(backup.id());
        return Downloads.checked(name, () -> {
            byte[] content = destination.readExpected(name, 0, CheckedJson.BYTES_MAX);
            if (content == null || !backup.equals(decode(backup.id(), content))) {
                throw faultOf(backup.id(), null);
            }
            return content;
        });
    }

    /** Stores what {@link #contentOf} gave in another collection, also in place of a damaged file, and reads it back. */
    public void store(Manifest backup, byte[] content) {
        String name = Layout.manifestOf(backup.id());
        remembered.remove(backup.id());
        new ReaderHolds(destination).signLoan(backup);
        destination.putIfAbsent(name, content, Layout.folderOf(backup.id()));
        if (!Arrays.equals(content, destination.readExpected(name, 0, CheckedJson.BYTES_MAX))) {
            destination.putInExistingFolder(name, Parts.of(content), UploadLimits.patient(content.length));
            contentOf(backup);
        }
    }

    private @Nullable Manifest download(String id) {
        return decode(id, destination.readExpected(Layout.manifestOf(id), 0, CheckedJson.BYTES_MAX));
    }

    private @Nullable Manifest decode(String id, byte @Nullable [] content) {
        String name = Layout.manifestOf(id);
        if (content == null || Arrays.equals(content, SHUT_OUT)) {
            return null;
        }
        bytesRead.add(content.length);
        List<String> lines = CheckedJson.lines(name, content);
        Manifest manifest = parse(lines.get(0), name);
        if (!id.equals(manifest.id())) {
            throw new DamagedRecord(name, "it describes another backup, " + manifest.id());
        }
        if (lines.size() != (manifest.keyId() == null ? 2 : 3) || content[content.length - 1] != '\n') {
            throw new DamagedRecord(name, "it was cut short or added to");
        }
        EncryptionKey key = keys.find(manifest.keyId());
        if (key != null && !isSigned(key, lines)) {
            throw new DamagedRecord(name, "it was changed by someone without the key");
        }
        return manifest;
    }

    public long bytesRead() {
        return bytesRead.sum();
    }

    public Manifest get(String id) {
        Manifest manifest = find(id);
        if (manifest == null) {
            throw noSuchBackup(id);
        }
        return manifest;
    }

    public static ArchiveException noSuchBackup(String id) {
        return ArchiveException.refused(
                "there is no complete backup " + id + " in this collection. `backup list` shows the ids");
    }

    /** Stores the manifest, unless the backup has one. Returns the manifest that won. */
    public Manifest publish(Manifest manifest) {
        EncryptionKey key = keys.given();
        String json = CheckedJson.toJson(manifest);
        String text = CheckedJson.withChecksum(json) + (key == null ? "" : signature(key, json) + "\n");
        byte[] content = text.getBytes(UTF_8);
        if (content.length > CheckedJson.BYTES_MAX) {
            throw new BackupRejected("the manifest of backup " + manifest.id() + " is too large to read back. It names "
                    + manifest.restoresRunning().size()
                    + " restores and imports. Back up in shorter steps with --as-of, as a schedule does by itself");
        }
        String id = manifest.id();
        new ReaderHolds(destination).signLoan(manifest);
        if (destination.putIfAbsent(Layout.manifestOf(id), content, Layout.folderOf(id))) {
            return manifest;
        }
        requireNotShutOut(id);
        return get(id);
    }

    /** Takes the manifest's name, if that is free, from a publisher of an earlier release, which would not ask the log. */
    public void shutOut(String id) {
        destination.putIfAbsent(Layout.manifestOf(id), SHUT_OUT, Layout.DATA);
    }

    private void requireNotShutOut(String id) {
        if (Arrays.equals(destination.readExpected(Layout.manifestOf(id), 0, SHUT_OUT.length + 1), SHUT_OUT)) {
            throw new BackupRejected("another cluster took the collection over during the backup");
        }
    }

    /** The restores that the cluster was in the middle of at a time that the backup covers, in key order. */
    public List<RunningRestore> restoresAt(Manifest backup, long timestamp) {
        return restoresAt(backup, timestamp, keys);
    }

    public static List<RunningRestore> restoresAt(Manifest backup, long timestamp, Keyring keys) {
        return backup.restoresAt(timestamp)
                .map(restore -> restore.open(backup.id(), keys.keyOf(backup)))
                .sorted(Comparator.comparing(restore -> restore.span().start()))
                .toList();
    }

    private Reading read(String id, Predicate<ArchiveException> isDamage) {
        try {
            Manifest manifest = find(id);
            BackupSummary backup = manifest == null ? null : summaryOf(manifest);
            if (backup != null) {
                remembered.put(id, backup);
            }
            return new Reading(id, backup, null);
        } catch (ArchiveException failure) {
            if (!isDamage.test(failure)) {
                throw failure;
            }
            return new Reading(id, null, failure);
        }
    }

    private static Manifest parse(String json, String name) {
        JsonNode tree = CheckedJson.parse(name, json, Manifest.FORMAT_BORROWED);
        if (Stream.of("/cluster_id", "/kind", "/restores_running", "/catalog", "/catalog/file")
                .anyMatch(field -> tree.at(field).isNull())) {
            throw new DamagedRecord(name, "a field has no value");
        }
        for (JsonNode restore : tree.path("restores_running")) {
            if (!restore.isObject()) {
                throw new DamagedRecord(name, "its JSON is malformed");
            }
        }
        RestoreNote.completeAllIn(tree);
        ((ObjectNode) tree).putIfAbsent("configuration", NullNode.getInstance());
        ((ObjectNode) tree).putIfAbsent("formed", BooleanNode.FALSE);
        return CheckedJson.bind(name, tree, Manifest.class);
    }

    private static boolean isSigned(EncryptionKey key, List<String> lines) {
        return MessageDigest.isEqual(
                signature(key, lines.get(0)).getBytes(UTF_8), lines.get(2).getBytes(UTF_8));
    }

    private static String signature(EncryptionKey key, String json) {
        return HexFormat.of().formatHex(key.derive("manifest", json.getBytes(UTF_8)));
    }
}
