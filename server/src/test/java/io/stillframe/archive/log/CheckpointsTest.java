package io.stillframe.archive.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Random changes of a log with several parts, compared with a sorted set. */
class CheckpointsTest {
    private static final int TIMES = 3_000;

    @Property(tries = 10)
    void everyReadingHasExactlyTheBackupsFromItsTimeOn(@ForAll long seed) {
        Random random = new Random(seed);
        MemoryDestination destination = new MemoryDestination();
        CollectionLog log = new CollectionLog(destination);
        NavigableSet<BackupSummary> model = new TreeSet<>(BackupSummary.OLDEST_FIRST);
        IntStream.range(0, random.nextInt(14_000)).forEach(number -> model.add(backup("old-" + number, random)));
        log.begin(Entry.index(1, null, 0, List.copyOf(model), List.of(), List.of(), List.of()), "");

        for (int step = 0; step < 150; step++) {
            Entry newest = log.entry(log.newestNumber());
            List<BackupSummary> listed = new ArrayList<>(model);
            if (!newest.erasing().isEmpty()) {
                log.append(newest, newest.erased(newest.erasing()));
            } else if (random.nextInt(5) > 0 || model.isEmpty()) {
                BackupSummary backup = backup("new-" + step, random);
                model.add(backup);
                log.append(newest, newest.publishing(backup));
            } else {
                int first = random.nextBoolean() ? 0 : random.nextInt(listed.size());
                int count = random.nextInt(1, random.nextInt(10) == 0 ? 6_000 : 5);
                List<BackupSummary> going = listed.subList(first, Math.min(listed.size(), first + count));
                going.forEach(model::remove);
                log.append(
                        newest,
                        newest.deleting(going.stream().map(BackupSummary::id).toList(), listed));
            }

            long time = random.nextInt(-TIMES / 4, TIMES);
            long from = model.stream()
                    .mapToLong(BackupSummary::asOf)
                    .filter(asOf -> asOf <= time)
                    .max()
                    .orElse(0);
            CollectionLog reader = random.nextBoolean() ? log : new CollectionLog(destination);
            assertThat(reader.backups(reader.entry(reader.newestNumber()), backup -> backup.asOf() <= time))
                    .isEqualTo(model.stream()
                            .filter(backup -> backup.asOf() >= from)
                            .toList());
        }
        assertThat(log.faults()).isEmpty();
    }

    private static RestoreNote noteOf(String id) {
        return id.hashCode() % 3 == 0
                ? new RestoreNote(1, 2, null, null, Key.of(id))
                : new RestoreNote(1, 2, Key.of("p"), null);
    }

    private static BackupSummary backup(String id, Random random) {
        return new BackupSummary(
                id,
                "cluster-" + random.nextInt(2),
                Kind.values()[random.nextInt(3)],
                random.nextInt(TIMES),
                random.nextInt(TIMES),
                random.nextInt(9) > 0 ? List.of() : List.of(noteOf(id)),
                random.nextInt(1000),
                random.nextInt(1000),
                random.nextBoolean() ? null : "key",
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean());
    }
}
