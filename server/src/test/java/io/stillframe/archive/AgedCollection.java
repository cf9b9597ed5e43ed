package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.archive.log.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Hourly empty backups, with a full every 25. Only the newest have any files, and the others are just in the log. */
record AgedCollection(Destination destination, int count) {
    private static final long HOUR = Duration.ofHours(1).toNanos();
    private static final long END = 1_800_000_000_000_000_000L;

    void create() {
        Archive archive = open();
        archive.ownership().claim(CLUSTER, false, new Random(1));
        int onPaper = Math.max(0, count - Inventory.CHECKED_MAX - 25);
        List<BackupSummary> old = IntStream.range(0, onPaper)
                .mapToObj(this::spec)
                .map(spec -> PaperBackups.of(spec.id(), spec.kind(), spec.from(), spec.asOf()))
                .toList();
        CollectionLog log = new CollectionLog(destination);
        log.begin(Entry.index(2, log.identity(), 1, old, List.of(), List.of(), List.of()), Layout.LOG);
        IntStream.range(onPaper, count).mapToObj(this::spec).forEach(spec -> {
            archive.marks().mark(spec.id());
            History.backUpExactly(archive, spec, List.of());
        });
    }

    /** What the coordinator of an incremental by hand does, each step in a collection that it has just opened. */
    void takeIncremental() {
        Archive archive = open();
        archive.coverage().cover(CLUSTER, END - HOUR);
        long from = archive.coverage().parentForIncremental(CLUSTER).asOf();
        String id = Layout.idAt(from + 1) + CLUSTER + "-" + from;
        archive.ownership().claim(CLUSTER, false, new Random(1));
        archive.marks().mark(id);
        publish(open(), id, from);
        open().deletions().removeLeftovers(id);
    }

    /** What a new continuous schedule does until it has saved a round. */
    void takeFirstRound() {
        long from = open().coverage().cover(CLUSTER, END - HOUR).newest();
        String id = new RoundId(CLUSTER, 0, from, from + 1).toString();
        Archive archive = open();
        archive.marks().markInExisting(CLUSTER, id, new Random(1));
        publish(archive, id, from);
    }

    Archive open() {
        return new Archive(destination, null);
    }

    private static void publish(Archive archive, String id, long from) {
        BackupSpec spec = new BackupSpec(id, CLUSTER, Kind.INCREMENTAL, from, from + 1, List.of());
        archive.publishInChain(spec, List.of(), new History(1).export(archive, id, List.of()), new Random(1));
    }

    private BackupSpec spec(int number) {
        long asOf = END - (count - 1L - number) * HOUR;
        String id = Layout.idAt(asOf) + CLUSTER + "-" + number;
        return number % 25 == 0
                ? new BackupSpec(id, CLUSTER, Kind.FULL, 0, asOf, List.of())
                : new BackupSpec(id, CLUSTER, Kind.INCREMENTAL, asOf - HOUR, asOf, List.of());
    }
}
