package io.stillframe.archive;

import io.stillframe.archive.destination.DirectoryDestination;
import java.nio.file.Path;
import java.util.stream.LongStream;

/** Times the work on a collection in a folder, each time newly opened, without a cluster. See {@code bench/chains}. */
public final class CollectionAgeBenchmark {
    private static final int RUNS = 5;

    private CollectionAgeBenchmark() {}

    /** Takes the number of backups, and an empty folder. */
    public static void main(String[] args) {
        AgedCollection collection =
                new AgedCollection(new DirectoryDestination(Path.of(args[1])), Integer.parseInt(args[0]));
        collection.create();
        measure("list", () -> collection.open().contents().restorable());
        measure("choose a chain", () -> collection.open().state(null, null, true));
        measure("incremental", collection::takeIncremental);
        measure("first round", collection::takeFirstRound);
    }

    private static void measure(String what, Runnable work) {
        long[] millis =
                LongStream.range(0, RUNS).map(_ -> millisOf(work)).sorted().toArray();
        System.out.printf("%-16s %6d ms, at worst %6d%n", what, millis[RUNS / 2], millis[RUNS - 1]);
    }

    private static long millisOf(Runnable work) {
        long start = System.nanoTime();
        work.run();
        return (System.nanoTime() - start) / 1_000_000;
    }
}
