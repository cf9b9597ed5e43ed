package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.DamagedRecord;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.RunningRestore;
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
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores and reads manifests: a line of JSON, a line with its checksum and, if there is a key, one with its HMAC. */
final class Manifests {
    static final Comparator<Manifest> OLDEST_FIRST =
            Comparator.comparingLong(Manifest::asOf).thenComparing(Manifest::id);

    /** Stands in the place of a manifest that must never come. */
    private static final byte[] SHUT_OUT = "shut out by a take-over\n".getBytes(UTF_8);

    private record Reading(
            String id,
            @Nullable Manifest manifest,
            @Nullable ArchiveException damage) {}

    private final Destination destination;
    private final Keyring keys;
    private final Map<String, Manifest> remembered = new ConcurrentHashMap<>();
    private final LongAdder bytesRead = new LongAdder();

    Manifests(Destination destination, Keyring keys) {
        this.destination = destination;
        this.keys = keys;
    }

    static void rehearse() {
        var _ = CheckedJson.MAPPER.readerFor(JsonNode.class);
        for (Class<?> type : List.of(Manifest.class, Identity.class)) {
            var _ = CheckedJson.MAPPER.readerFor(type);
            var _ = CheckedJson.MAPPER.writerFor(type);
        }
    }

    Contents readAll() {
        return read(ids(), DamagedRecord.class::isInstance);
    }

    /** Like {@link #readAllButLost}, and counts every manifest that is refused as damaged, also one of an unknown format. */
    Contents readAllLeniently() {
        return readButLost(ids(), failure -> !failure.isRetryable());
    }

    /** Like {@link #readAll}, for a caller who looks every few seconds: a manifest that was read before is not read again. */
    List<Manifest> readNew() {
        return readNew(ids -> read(ids, DamagedRecord.class::isInstance)).backups();
    }

    /**
     * Like {@link #readAll}, but it does without old manifests that the store cannot read. Those may be sound and needed,
     * so whoever deletes on the word of this must allow for {@link Contents#unreadable}.
     */
    Contents readAllButLost() {
        return readButLost(ids(), DamagedRecord.class::isInstance);
    }

    /** The same for {@link #readNew}. */
    Contents readNewButLost() {
        return readNew(ids -> readButLost(ids, DamagedRecord.class::isInstance));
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
        Optional<String> newestFull = ids().stream()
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
        Manifest known = remembered.get(id);
        Manifest backup = known != null ? known : read(id, isDamage).manifest();
        return backup != null && backup.startsChain();
    }

    private static boolean mayPass(ArchiveException failure) {
        return failure.isRetryable() || failure instanceof SetupException;
    }

    private Contents readNew(Function<List<String>, Contents> reader) {
        List<String> ids = ids();
        remembered.keySet().retainAll(Set.copyOf(ids));
        // A copy, since another thread may forget some meanwhile.
        Map<String, Manifest> known = new HashMap<>(remembered);
        Contents added =
                reader.apply(ids.stream().filter(id -> !known.containsKey(id)).toList());
        for (Manifest backup : added.backups()) {
            known.put(backup.id(), backup);
            remembered.put(backup.id(), backup);
        }
        return new Contents(known.values().stream().sorted(OLDEST_FIRST).toList(), added.damaged(), added.unreadable());
    }

    /** Has {@link #readNew} read these again, so that it sees damage that came later. */
    void forget(List<String> ids) {
        ids.forEach(remembered::remove);
    }

    /** The backups with these ids and, in place of each round that has been deleted since, those that replaced it. Oldest first. */
    List<Manifest> reopen(List<String> ids) {
        Map<String, Manifest> found = read(ids, DamagedRecord.class::isInstance).backups().stream()
                .collect(Collectors.toMap(Manifest::id, backup -> backup));
        RestorableTimes present = new RestorableTimes(
                        found.size() == ids.size()
                                ? List.of()
                                : readNewButLost().backups())
                .only(keys::opens);
        Set<Manifest> backups = new TreeSet<>(OLDEST_FIRST);
        for (String id : ids) {
            RoundId round = found.containsKey(id) ? null : RoundId.parse(id);
            List<Manifest> wider = round == null ? List.of() : present.replacing(round);
            if (round != null && wider.isEmpty()) {
                // One that cannot be read may have replaced it, or one with a later key. The caller must hear of
                // either.
                wider = new RestorableTimes(readNew()).replacing(round);
            }
            backups.addAll(
                    wider.isEmpty() ? List.of(Objects.requireNonNullElseGet(found.get(id), () -> get(id))) : wider);
        }
        return List.copyOf(backups);
    }

    private Contents read(List<String> ids, Predicate<ArchiveException> isDamage) {
        List<Manifest> backups = new ArrayList<>();
        NavigableMap<String, String> damaged = new TreeMap<>();
        Set<String> unreadable = new TreeSet<>();
        Parallel<Reading> reads = new Parallel<>(destination.concurrentReads(), reading -> {
            if (reading.manifest() != null) {
                backups.add(reading.manifest());
            } else if (reading.damage() != null) {
                damaged.put(reading.id(), reading.damage().getMessage());
                if (mayPass(reading.damage())) {
                    unreadable.add(reading.id());
                }
            }
        });
        ids.forEach(id -> reads.submit(() -> read(id, isDamage)));
        reads.awaitAll();
        backups.sort(OLDEST_FIRST);
        return new Contents(backups, damaged, unreadable);
    }

    /** Without those whose manifests came after their files were erased. */
    List<String> ids() {
        List<String> names = destination.list(Layout.MANIFESTS);
        Set<String> barred = idsWith(Layout.BAR_SUFFIX, names).collect(Collectors.toSet());
        return idsWith(Layout.MANIFEST_SUFFIX, names)
                .filter(id -> !barred.contains(id))
                .toList();
    }

    private static Stream<String> idsWith(String suffix, List<String> names) {
        return names.stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> name.substring(0, name.length() - suffix.length()))
                .filter(Layout::isId);
    }

    /** Null if there is no such backup, as when it was pruned after a listing. */
    @Nullable
    Manifest find(String id) {
        String name = Layout.manifestOf(id);
        byte[] content = destination.readExpected(name, 0, CheckedJson.BYTES_MAX);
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

    long bytesRead() {
        return bytesRead.sum();
    }

    Manifest get(String id) {
        Manifest manifest = find(id);
        if (manifest == null) {
            throw ArchiveException.refused(
                    "there is no complete backup " + id + " in this collection. `backup list` shows the ids");
        }
        return manifest;
    }

    /** Makes the backup exist, unless it does already. Returns the manifest that won. */
    Manifest publish(Manifest manifest) {
        EncryptionKey key = keys.given();
        String json = CheckedJson.toJson(manifest);
        String text = CheckedJson.withChecksum(json) + (key == null ? "" : signature(key, json) + "\n");
        byte[] content = text.getBytes(UTF_8);
        if (content.length > CheckedJson.BYTES_MAX) {
            throw ArchiveException.refused("the manifest of backup " + manifest.id() + " is too large to read back");
        }
        String id = manifest.id();
        if (destination.putIfAbsent(Layout.manifestOf(id), content, Layout.folderOf(id))) {
            return manifest;
        }
        requireNotShutOut(id);
        return get(id);
    }

    /**
     * Takes the manifest's name, unless the backup is complete. The destination decides which came first, so neither a
     * slow upload nor a stale listing can mislead.
     */
    void shutOut(String id) {
        if (destination.putIfAbsent(Layout.manifestOf(id), SHUT_OUT, Layout.DATA)) {
            destination.putIfAbsent(Layout.barOf(id), new byte[0], Layout.DATA);
        }
    }

    void requireNotShutOut(String id) {
        if (Arrays.equals(destination.readExpected(Layout.manifestOf(id), 0, SHUT_OUT.length + 1), SHUT_OUT)) {
            throw new BackupRejected("another cluster took the collection over during the backup");
        }
    }

    /** The restores that the cluster was in the middle of at a time that the backup covers, in key order. */
    List<RunningRestore> restoresAt(Manifest backup, long timestamp) {
        return backup.restoresAt(timestamp)
                .map(restore -> restore.open(backup.id(), keys.keyOf(backup)))
                .sorted(Comparator.comparing(RunningRestore::prefix))
                .toList();
    }

    private Reading read(String id, Predicate<ArchiveException> isDamage) {
        try {
            return new Reading(id, find(id), null);
        } catch (ArchiveException failure) {
            if (!isDamage.test(failure)) {
                throw failure;
            }
            return new Reading(id, null, failure);
        }
    }

    private static Manifest parse(String json, String name) {
        JsonNode tree = CheckedJson.parse(name, json, Manifest.FORMAT_WITH_PREFIXES);
        if (Stream.of("/cluster_id", "/kind", "/restores_running", "/catalog", "/catalog/file")
                .anyMatch(field -> tree.at(field).isNull())) {
            throw new DamagedRecord(name, "a field has no value");
        }
        for (JsonNode restore : tree.path("restores_running")) {
            if (!(restore instanceof ObjectNode fields)) {
                throw new DamagedRecord(name, "its JSON is malformed");
            }
            // Earlier releases wrote one or neither.
            fields.putIfAbsent("prefix", fields.nullNode());
            fields.putIfAbsent("replaced", fields.nullNode());
        }
        ((ObjectNode) tree).putIfAbsent("configuration", NullNode.getInstance());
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
