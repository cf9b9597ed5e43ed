package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;

import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Parents;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.prune.Evidence;
import io.stillframe.archive.prune.FoldedRounds;
import io.stillframe.archive.prune.Pruner;
import io.stillframe.archive.prune.Retention;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Times the questions that are asked of a collection's backups, once those are in memory. See {@code bench/chains}. */
public final class ChainChoiceBenchmark {
    private static final long START = 1_800_000_000_000_000_000L;
    private static final long STEP = 60_000_000_000L;
    private static final Keyring PLAIN = new Keyring(null, new Identities(new MemoryDestination()));

    private ChainChoiceBenchmark() {}

    /** Takes the number of backups, and then the questions. */
    public static void main(String[] args) {
        int count = Integer.parseInt(args[0]);
        List<String> questions = List.of(args).subList(1, args.length);
        measure("a full every 25", chains(count, 25), questions);
        measure("one chain", chains(count, count), questions);
        measure("only fulls", chains(count, 1), questions);
        measure("rounds, folded by 60", rounds(count), questions);
    }

    private static void measure(String shape, List<BackupSummary> backups, List<String> questions) {
        for (String question : questions) {
            Supplier<Object> ask = () -> answer(question, backups);
            System.out.printf("%-22s %-8s %7d ms, again %7d ms%n", shape, question, millisOf(ask), millisOf(ask));
        }
    }

    private static Object answer(String question, List<BackupSummary> backups) {
        RestorableTimes timeline = new RestorableTimes(backups);
        return switch (question) {
            case "periods" -> new Contents(backups, new TreeMap<>(), Set.of()).restorable();
            case "chain" -> timeline.newest(PLAIN);
            case "cover" -> new Parents(timeline, PLAIN, 0).cover(CLUSTER, START);
            case "prune" -> expired(timeline.backupsOf(CLUSTER));
            case "fold" ->
                FoldedRounds.replaced(ids(backups), timeline, PLAIN, CLUSTER, Long.MAX_VALUE, Long.MAX_VALUE);
            default -> throw new IllegalArgumentException("no such question: " + question);
        };
    }

    private static List<String> expired(List<BackupSummary> backups) {
        Retention retention = new Retention(CLUSTER, Long.MAX_VALUE, Set.of(), 0);
        BackupSummary base = Pruner.baseAmong(
                backups.reversed(),
                full -> !Pruner.replacedBy(full, backups, false, retention).isEmpty(),
                new Evidence(ids(backups.stream().filter(BackupSummary::startsChain).toList().reversed().stream()
                        .limit(1)
                        .toList())));
        return base == null ? List.of() : Pruner.replacedBy(base, backups, false, retention);
    }

    private static List<String> ids(List<BackupSummary> backups) {
        return backups.stream().map(BackupSummary::id).toList();
    }

    private static List<BackupSummary> chains(int count, int fullEvery) {
        return LongStream.range(0, count)
                .mapToObj(n -> n % fullEvery == 0
                        ? PaperBackups.of(idAt(n), Kind.FULL, 0, timeOf(n))
                        : PaperBackups.of(idAt(n), Kind.INCREMENTAL, timeOf(n - 1), timeOf(n)))
                .toList();
    }

    private static List<BackupSummary> rounds(int count) {
        List<BackupSummary> backups = new ArrayList<>(chains(1, 1));
        for (long n = 1; backups.size() < count; n++) {
            backups.add(round(0, n - 1, n));
            if (n % 60 == 0) {
                backups.add(round(1, n - 60, n));
            }
        }
        return backups;
    }

    private static BackupSummary round(int level, long first, long last) {
        RoundId id = new RoundId(CLUSTER, level, timeOf(first), timeOf(last));
        return PaperBackups.of(id.toString(), Kind.INCREMENTAL, id.from(), id.asOf());
    }

    private static String idAt(long n) {
        return Layout.ID_TIME.format(Instant.EPOCH.plusNanos(timeOf(n))) + "-" + CLUSTER + "-" + n;
    }

    private static long timeOf(long n) {
        return START + n * STEP;
    }

    private static long millisOf(Supplier<Object> work) {
        long start = System.nanoTime();
        var _ = work.get();
        return (System.nanoTime() - start) / 1_000_000;
    }
}
