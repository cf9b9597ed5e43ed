package io.stillframe.archive;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.prune.Retention;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Every version that a cluster ever held: the model that backups are written from and compared with. */
public final class History {
    public static final String CLUSTER = "cluster-a";
    public static final EncryptionKey KEY = EncryptionKey.parse("0123456789abcdef".repeat(4), "the test key");

    private final NavigableMap<Key, List<Version>> byKey = new TreeMap<>();
    private final Random random;

    History(long seed) {
        random = new Random(seed);
    }

    /** One write at each timestamp from 1 to {@code writes}, some to groups, some deletes, a few larger than a block. */
    public static History random(long seed, int writes, int valueBytesMax) {
        History history = new History(seed);
        Random random = history.random;
        for (int timestamp = 1; timestamp <= writes; timestamp++) {
            byte[] value = new byte[random.nextInt(random.nextInt(40) == 0 ? 20 * valueBytesMax : valueBytesMax)];
            random.nextBytes(value);
            history.add(new Version(history.anyKey(), timestamp, random.nextInt(5) == 0 ? null : value));
        }
        return history;
    }

    Key anyKey() {
        return switch (random.nextInt(4)) {
            case 0 -> Key.of("{group" + random.nextInt(3) + "}" + random.nextInt(10));
            case 1 -> Key.of(new byte[] {(byte) (random.nextInt(3) - 1)});
            default -> Key.of("key" + random.nextInt(40));
        };
    }

    void add(Version version) {
        byKey.computeIfAbsent(version.key(), _ -> new ArrayList<>()).add(version);
    }

    public List<Version> stateAt(long timestamp) {
        return select(timestamp, timestamp, true);
    }

    List<Version> heldBy(BackupSpec spec) {
        return select(
                spec.kind() == Kind.FULL ? spec.asOf() : spec.from(), spec.asOf(), spec.kind() != Kind.INCREMENTAL);
    }

    public static BackupSpec full(long asOf) {
        return new BackupSpec("full-" + asOf, CLUSTER, Kind.FULL, 0, asOf, List.of());
    }

    static BackupSpec withHistory(long from, long asOf) {
        return new BackupSpec("history-" + from + "-" + asOf, CLUSTER, Kind.FULL_WITH_HISTORY, from, asOf, List.of());
    }

    public static BackupSpec incremental(long from, long asOf) {
        return new BackupSpec("inc-" + from + "-" + asOf, CLUSTER, Kind.INCREMENTAL, from, asOf, List.of());
    }

    /** A writer whose collection has no log, as those of earlier releases. */
    static Archive withoutLog(Destination destination, @Nullable EncryptionKey key) {
        Archive archive = new Archive(destination, key, () -> false);
        archive.ownership().claim(CLUSTER, false, new Random(1));
        return archive;
    }

    public void backUp(Archive archive, BackupSpec... specs) {
        for (BackupSpec spec : specs) {
            archive.publish(spec, export(archive, spec.id(), heldBy(spec)), random);
        }
    }

    /** Cuts at random, also inside a key's versions, and packs the pieces into two files in a random order. */
    public List<Piece> export(Archive archive, String id, List<Version> versions) {
        List<Consumer<DataFileWriter>> stretches = new ArrayList<>();
        Cursor start = Positions.EDGE;
        for (int from = 0; from <= versions.size(); ) {
            int to = from + random.nextInt(versions.size() / 2 + 2);
            List<Version> part = versions.subList(from, Math.min(to, versions.size()));
            Cursor end = to > versions.size() ? Positions.EDGE : cutBefore(versions, to, start);
            if (to > 0) {
                stretches.add(stretch(start, end, part));
                start = end;
            }
            from = to;
        }
        Collections.shuffle(stretches, random);
        List<DataFileWriter> files = List.of(archive.newFile(id, random), archive.newFile(id, random));
        stretches.forEach(stretch -> stretch.accept(files.get(random.nextInt(files.size()))));
        return files.stream()
                .flatMap(file -> file.upload().stream())
                .sorted(Comparator.comparing(Piece::start, Positions::compare)
                        .thenComparing(piece -> !piece.end().equals(piece.start())))
                .toList();
    }

    /** A backup of one piece that holds just these versions, whether or not they belong in it. */
    public static Manifest backUpExactly(Archive archive, BackupSpec spec, List<Version> versions) {
        Random random = new Random(spec.asOf());
        DataFileWriter file = archive.newFile(spec.id(), random);
        stretch(Positions.EDGE, Positions.EDGE, versions).accept(file);
        return archive.publish(spec, file.upload(), random);
    }

    /** The same, but its catalog has the checksum of other versions: those that were read for it. */
    public static void backUpWrongly(Archive archive, BackupSpec spec, List<Version> read, List<Version> written) {
        Random random = new Random(spec.asOf());
        DataFileWriter file = archive.newFile(spec.id(), random);
        stretch(Positions.EDGE, Positions.EDGE, written).accept(file);
        CRC32C checksum = new CRC32C();
        read.forEach(version -> checksum.update(Pack.of(version).encoded().toBytes()));
        Section section = file.upload().getFirst().section();
        archive.publish(spec, List.of(new Piece(Positions.EDGE, Positions.EDGE, section, checksum.getValue())), random);
    }

    public static List<String> prune(Archive archive, String clusterId, long keepFrom) {
        return prune(archive, new Retention(clusterId, keepFrom, Set.of(), 0));
    }

    public static List<String> prune(Archive archive, Retention retention) {
        return archive.deletions()
                .readingBackHere(Runnable::run, evidence -> archive.deletions().prune(retention, evidence, _ -> {}));
    }

    /** Gives the id of the full of that moment, or of the newest. */
    public static String merge(Archive archive, @Nullable Long asOf, RandomGenerator random) {
        MergedFulls.Start start = archive.merges().begin(asOf, 1, 0, random, _ -> 1);
        if (start.merge() != null) {
            new MergeRun(archive.merges(), start.merge(), () -> 0)
                    .run(MergeRun.Part.WHOLE, Runnable::run, 0, random, _ -> {});
        }
        return start.id();
    }

    static List<String> fold(Archive archive, long endedBy) {
        return archive.deletions()
                .readingBackHere(
                        Runnable::run, evidence -> archive.deletions().deleteFoldedRounds(CLUSTER, endedBy, evidence));
    }

    /** In each data file of the backup. Doing it again mends them. */
    public static void flipABitOf(MemoryDestination destination, String id) {
        destination.files().forEach((name, content) -> {
            if (name.startsWith(Layout.folderOf(id) + "/") && name.endsWith(".data")) {
                content[content.length / 2] ^= 1;
            }
        });
    }

    static List<Version> drain(Iterator<Version> versions) {
        List<Version> all = new ArrayList<>();
        versions.forEachRemaining(all::add);
        return all;
    }

    public static List<Version> restore(Archive archive, @Nullable Long asOf) {
        return drain(archive.liveKeys(archive.chain(asOf), Span.ALL));
    }

    private static Consumer<DataFileWriter> stretch(Cursor start, Cursor end, List<Version> versions) {
        return file -> {
            versions.forEach(file::add);
            file.endPiece(start, end);
        };
    }

    private Cursor cutBefore(List<Version> versions, int index, Cursor atLeast) {
        if (index == 0) {
            return atLeast;
        }
        Version last = versions.get(index - 1);
        boolean betweenKeys =
                index < versions.size() && !versions.get(index).key().equals(last.key());
        Cursor cut = betweenKeys && random.nextBoolean()
                ? Cursor.at(versions.get(index).key())
                : Positions.justAfter(last);
        return Positions.compare(cut, atLeast) < 0 ? atLeast : cut;
    }

    private List<Version> select(long from, long to, boolean withBase) {
        List<Version> selected = new ArrayList<>();
        for (List<Version> versions : byKey.values()) {
            versions.stream()
                    .filter(version -> withBase && version.timestamp() <= from)
                    .max(Comparator.comparingLong(Version::timestamp))
                    .filter(Version::isLive)
                    .ifPresent(selected::add);
            versions.stream()
                    .filter(version -> from < version.timestamp() && version.timestamp() <= to)
                    .forEach(selected::add);
        }
        return selected;
    }
}
