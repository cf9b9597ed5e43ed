package io.stillframe.archive.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Digests;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.log.Entry.Part;
import io.stillframe.archive.log.Entry.Removal;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold most of a log's backups, in parts by time. A reader takes only the parts that it needs, from the
 * newest back, and a new checkpoint shares all that did not change. So neither costs more as a collection ages.
 */
final class Checkpoints {
    static final int PART_BYTES_MAX = 256 << 20;

    /** A part of about 100 kB, and 61 of them for 250,000 backups. */
    private static final int PART_BACKUPS_MAX = 4096;

    private static final Kind[] KINDS = {Kind.FULL, Kind.FULL_WITH_HISTORY, Kind.INCREMENTAL};

    private final Destination destination;
    private final Twins twins;
    /** The newest parts of the last reading, for those who read every second. */
    private volatile Map<Part, List<BackupSummary>> remembered = Map.of();

    Checkpoints(Destination destination) {
        this.destination = destination;
        twins = new Twins(destination);
    }

    /** See {@link CollectionLog#backups}. */
    List<BackupSummary> backups(Entry entry, Predicate<BackupSummary> farEnough) {
        List<Part> parts = entry.checkpoint();
        Map<Part, List<BackupSummary>> loaded = new HashMap<>();
        List<BackupSummary> newestFirst = new ArrayList<>();
        BackupSummary oldest = null;
        for (int index = Math.max(0, parts.size() - 1); index >= 0 && oldest == null; index--) {
            if (!parts.isEmpty() && !loaded.containsKey(parts.get(index))) {
                // Twice as many each time, so that a reading of all takes a few round trips.
                load(parts.subList(Math.max(0, index - loaded.size()), index + 1), loaded);
            }
            List<BackupSummary> stored =
                    parts.isEmpty() ? List.of() : Objects.requireNonNull(loaded.get(parts.get(index)));
            for (BackupSummary backup : changed(entry, index, stored).reversed()) {
                if (oldest != null && backup.asOf() < oldest.asOf()) {
                    break;
                }
                newestFirst.add(backup);
                oldest = oldest == null && farEnough.test(backup) ? backup : oldest;
            }
        }
        loaded.keySet().retainAll(parts.subList(Math.max(0, parts.size() - 2), parts.size()));
        if (!loaded.isEmpty()) {
            remembered = loaded;
        }
        return List.copyOf(newestFirst.reversed());
    }

    List<BackupSummary> backupsAfter(Entry entry, long asOf, int count) {
        List<Part> parts = entry.checkpoint();
        for (int index = 0; index < Math.max(1, parts.size()); index++) {
            if (index + 1 < parts.size() && parts.get(index + 1).firstAsOf() <= asOf) {
                continue;
            }
            List<BackupSummary> later =
                    changed(entry, index, parts.isEmpty() ? List.of() : read(parts.get(index))).stream()
                            .filter(backup -> backup.asOf() > asOf)
                            .toList();
            if (!later.isEmpty()) {
                long last = later.get(Math.min(count, later.size()) - 1).asOf();
                return later.stream().filter(backup -> backup.asOf() <= last).toList();
            }
        }
        return List.of();
    }

    /** See {@link CollectionLog#sifted}. */
    @Nullable
    Entry sifted(Entry entry, long since, UnaryOperator<List<BackupSummary>> sieve) {
        List<Part> parts = entry.checkpoint();
        List<BackupSummary> left = List.of();
        int firstChanged = -1;
        for (int index = Math.max(0, parts.size() - 1); index >= 0; index--) {
            List<BackupSummary> offered =
                    new ArrayList<>(changed(entry, index, parts.isEmpty() ? List.of() : read(parts.get(index))));
            offered.addAll(left);
            left = sieve.apply(offered);
            firstChanged = left.size() < offered.size() ? index : firstChanged;
            if (index > 0 && parts.get(index).firstAsOf() < since) {
                break;
            }
        }
        if (firstChanged < 0) {
            return null;
        }
        long cut = firstChanged == 0 ? Long.MIN_VALUE : parts.get(firstChanged).firstAsOf();
        return entry.relisting(
                parts.subList(0, firstChanged),
                Stream.concat(
                                entry.added().stream().filter(backup -> backup.asOf() < cut),
                                left.stream().filter(backup -> backup.asOf() >= cut))
                        .toList(),
                entry.removed().stream().filter(removal -> removal.asOf() < cut).toList());
    }

    /** Stores the parts that the entry's recent changes touch, and gives the entry with those. */
    Entry write(Entry entry, String requiredFolder) {
        List<Part> before = entry.checkpoint();
        List<Part> parts = new ArrayList<>();
        for (int index = 0; index < Math.max(1, before.size()); index++) {
            List<BackupSummary> backups;
            if (before.isEmpty()) {
                backups = changed(entry, index, List.of());
            } else if (isTouched(entry, index)) {
                backups = changed(entry, index, read(before.get(index)));
            } else {
                parts.add(before.get(index));
                continue;
            }
            for (int from = 0, to; from < backups.size(); from = to) {
                to = Math.min(backups.size(), from + PART_BACKUPS_MAX);
                // One time belongs to one part.
                while (to < backups.size()
                        && backups.get(to).asOf() == backups.get(to - 1).asOf()) {
                    to++;
                }
                parts.add(store(entry.number(), backups.subList(from, to), requiredFolder));
            }
        }
        return entry.withCheckpoint(parts);
    }

    /** Deletes the parts that no entry from this one on can name. Those of later numbers may be on their way to an entry. */
    void trim(Entry kept) {
        Set<String> named =
                kept.checkpoint().stream().flatMap(Checkpoints::namesOf).collect(Collectors.toSet());
        String later = prefixOf(kept.number() + 1);
        destination.delete(destination.listFirst(Layout.CHECKPOINTS).stream()
                .map(name -> Layout.CHECKPOINTS + "/" + name)
                .filter(name -> name.matches(".*/\\d{10}\\..*") && name.compareTo(later) < 0 && !named.contains(name))
                .toList());
    }

    /** Lends the room of one part's copy. */
    void deleteACopy(Entry entry) {
        entry.checkpoint().stream()
                .limit(1)
                .forEach(part -> twins.deleteCopy(nameOf(part), stored -> decode(part, stored)));
    }

    void restoreThatCopy(Entry entry) {
        entry.checkpoint().stream()
                .limit(1)
                .forEach(part -> twins.restoreCopy(nameOf(part), Layout.LOG, stored -> decode(part, stored)));
    }

    /** Throws the store's own refusal. */
    void requireReadable(Entry entry) {
        entry.checkpoint().stream().limit(1).forEach(part -> destination.read(nameOf(part), 0, 1));
    }

    Stream<@Nullable String> faultsOf(Entry entry) {
        return entry.checkpoint().stream()
                .flatMap(part -> namesOf(part).map(name -> twins.faultOf(name, true, stored -> decode(part, stored))));
    }

    private void load(List<Part> parts, Map<Part, List<BackupSummary>> into) {
        Parallel<Map.Entry<Part, List<BackupSummary>>> reads = new Parallel<>(
                parts.size() == 1 ? Runnable::run : destination.concurrentReads(),
                part -> into.put(part.getKey(), part.getValue()));
        parts.forEach(part -> reads.submit(() -> Map.entry(part, read(part))));
        reads.awaitAll();
    }

    private List<BackupSummary> read(Part part) {
        List<BackupSummary> known = remembered.get(part);
        try {
            return known != null ? known : twins.read(nameOf(part), stored -> decode(part, stored));
        } catch (SetupException refusal) {
            // Its entry could be read. A part may be far older, and so be in an archive tier.
            throw new DamagedLog(refusal);
        }
    }

    private Part store(long number, List<BackupSummary> backups, String requiredFolder) {
        byte[] raw = encode(backups);
        byte[] stored = Zstd.compress(raw, 1);
        Part part = new Part(
                number,
                Digests.sha256Hex(stored),
                raw.length,
                backups.getFirst().asOf());
        twins.create(nameOf(part), stored, requiredFolder);
        return part;
    }

    /** A part's backups as the entry has them. The first part also takes all earlier times. */
    private static List<BackupSummary> changed(Entry entry, int index, List<BackupSummary> stored) {
        if (!isTouched(entry, index)) {
            return stored;
        }
        LongPredicate within = timesOf(entry, index);
        Set<String> removed = entry.removed().stream().map(Removal::id).collect(Collectors.toSet());
        return Stream.concat(
                        stored.stream().filter(backup -> !removed.contains(backup.id())),
                        entry.added().stream().filter(backup -> within.test(backup.asOf())))
                .sorted(BackupSummary.OLDEST_FIRST)
                .toList();
    }

    private static boolean isTouched(Entry entry, int index) {
        LongPredicate within = timesOf(entry, index);
        return entry.added().stream().mapToLong(BackupSummary::asOf).anyMatch(within)
                || entry.removed().stream().mapToLong(Removal::asOf).anyMatch(within);
    }

    private static LongPredicate timesOf(Entry entry, int index) {
        List<Part> parts = entry.checkpoint();
        return asOf -> (index == 0 || asOf >= parts.get(index).firstAsOf())
                && (index >= parts.size() - 1 || asOf < parts.get(index + 1).firstAsOf());
    }

    private static Stream<String> namesOf(Part part) {
        return Stream.of(nameOf(part), nameOf(part) + Twins.COPY);
    }

    private static String nameOf(Part part) {
        return prefixOf(part.number()) + "." + part.sha256();
    }

    private static String prefixOf(long number) {
        return String.format(Locale.ROOT, "%s/%010d", Layout.CHECKPOINTS, number);
    }

    /** The notes' spans come last, where version 0.6.0 does not look. */
    private static byte[] encode(List<BackupSummary> backups) {
        ByteWriter out = new ByteWriter(128 * backups.size()).writeList(backups, Checkpoints::encode);
        List<RestoreNote> notes = backups.stream()
                .flatMap(backup -> backup.restoresRunning().stream())
                .toList();
        if (notes.stream().anyMatch(note -> note.span() != null)) {
            notes.forEach(note -> out.writeNullableBytes(bytesOf(note.span())));
        }
        return out.toBytes();
    }

    private static void encode(ByteWriter out, BackupSummary backup) {
        out.writeString(backup.id()).writeString(backup.clusterId());
        out.writeString(Objects.requireNonNullElse(backup.keyId(), ""));
        out.writeByte(List.of(KINDS).indexOf(backup.kind()))
                .writeLong(backup.from())
                .writeLong(backup.asOf());
        out.writeList(
                backup.restoresRunning(),
                (_, restore) -> out.writeLong(restore.first())
                        .writeLong(restore.last())
                        .writeNullableBytes(bytesOf(restore.prefix()))
                        .writeNullableBytes(bytesOf(restore.replaced())));
        out.writeVarint(backup.versions()).writeVarint(backup.storedBytes());
        out.writeBoolean(backup.hasConfiguration())
                .writeBoolean(backup.mayLackKeys())
                .writeBoolean(backup.soundPast());
    }

    private static @Nullable List<BackupSummary> decode(Part part, byte[] stored) {
        if (!Digests.sha256Hex(stored).equals(part.sha256())) {
            return null;
        }
        // A few clusters and keys are named by thousands of backups.
        Map<String, String> names = new HashMap<>();
        UnaryOperator<String> shared = name -> names.computeIfAbsent(name, _ -> name);
        try {
            byte[] raw = Zstd.decompress(stored, part.bytes());
            ByteReader rest = new ByteReader(raw);
            List<BackupSummary> withoutSpans = rest.readList(in -> decode(in, shared, null));
            return rest.hasMore() ? new ByteReader(raw).readList(in -> decode(in, shared, rest)) : withoutSpans;
        } catch (ZstdException | StillframeException malformed) {
            return null;
        }
    }

    private static BackupSummary decode(ByteReader in, UnaryOperator<String> shared, @Nullable ByteReader spans) {
        String id = in.readString();
        String clusterId = shared.apply(in.readString());
        String keyId = shared.apply(in.readString());
        return new BackupSummary(
                id,
                clusterId,
                in.readEnum(KINDS),
                in.readLong(),
                in.readLong(),
                in.readList(_ -> decodeRestore(in, spans)),
                in.readVarint(),
                in.readVarint(),
                keyId.isEmpty() ? null : keyId,
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean());
    }

    private static RestoreNote decodeRestore(ByteReader in, @Nullable ByteReader spans) {
        return new RestoreNote(
                in.readLong(),
                in.readLong(),
                keyOf(in.readNullableBytes()),
                keyOf(in.readNullableBytes()),
                spans == null ? null : keyOf(spans.readNullableBytes()));
    }

    private static byte @Nullable [] bytesOf(@Nullable Key key) {
        return key == null ? null : key.bytes();
    }

    private static @Nullable Key keyOf(byte @Nullable [] bytes) {
        return bytes == null ? null : Key.of(bytes);
    }
}
