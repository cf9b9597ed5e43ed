package io.stillframe.importer;

import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;

/** Turns chunks of rows into runs, several at once, and joins the smallest runs when there are too many. One thread feeds it. */
final class Sorter implements AutoCloseable {
    private final SortLimits limits;
    private final ExecutorService threads;
    private final Deque<CompletableFuture<Sums>> underWay = new ArrayDeque<>();

    /** Guarded by itself. */
    private final List<Run> runs = new ArrayList<>();

    private Sums sums = Sums.NONE;

    Sorter(SortLimits limits) {
        this.limits = limits;
        this.threads = Executors.newFixedThreadPool(
                limits.threads(), Thread.ofPlatform().name("sort-", 1).daemon().factory());
    }

    int chunkBytes() {
        return limits.chunkBytes();
    }

    /** Waits for a free thread, which then makes the rows. Chunks begin in order, and their failures are thrown in order. */
    void add(Supplier<RowBuffer> chunk) {
        if (underWay.size() == limits.threads()) {
            awaitOldest();
        }
        underWay.add(CompletableFuture.supplyAsync(() -> sort(chunk.get()), threads));
    }

    void awaitAll() {
        while (!underWay.isEmpty()) {
            awaitOldest();
        }
    }

    long countRows() {
        awaitAll();
        return sums.keys();
    }

    /** Refuses a file with no rows, or with a repeated key. The progress is that of the search for one. */
    SortedRows finish(DoubleConsumer progress) {
        awaitAll();
        if (runs.isEmpty()) {
            throw BadInput.of("it has no rows");
        }
        SortedRows rows = new SortedRows(List.copyOf(runs), sums, threads);
        List<CompletableFuture<Void>> checks = rows.parts(4 * limits.threads()).stream()
                .map(part -> CompletableFuture.runAsync(() -> requireSingleKeys(rows.in(part)), threads))
                .toList();
        for (int done = 0; done < checks.size(); done++) {
            progress.accept((double) done / checks.size());
            Futures.await(checks.get(done));
        }
        runs.clear();
        return rows;
    }

    @Override
    public void close() {
        // No interrupt, which would close the run that a thread is reading.
        threads.close();
        runs.forEach(Run::close);
    }

    private void awaitOldest() {
        sums = sums.plus(Futures.await(underWay.remove()));
    }

    private Sums sort(RowBuffer rows) {
        if (!rows.isEmpty()) {
            keep(Run.write(limits.dir(), limits.chunkBytes(), rows::writeSorted));
        }
        return rows.sums();
    }

    private void keep(Run run) {
        List<Run> smallest;
        synchronized (runs) {
            runs.add(run);
            if (runs.size() <= limits.runsMax()) {
                return;
            }
            runs.sort(Comparator.comparingLong(Run::bytes));
            smallest = List.copyOf(runs.subList(0, Math.max(2, limits.runsMax() / 4)));
            runs.removeAll(smallest);
        }
        keep(join(smallest));
    }

    private Run join(List<Run> parts) {
        try {
            MergedRuns rows = new MergedRuns(parts, Span.ALL);
            ByteWriter row = new ByteWriter(RunReader.BUFFER_BYTES_MIN);
            return Run.write(limits.dir(), parts.stream().mapToLong(Run::bytes).sum(), joined -> {
                while (rows.peek() != null) {
                    row.clear();
                    rows.moveTo(row, 0);
                    joined.add(row.array(), 0, row.size());
                }
            });
        } finally {
            parts.forEach(Run::close);
        }
    }

    private static void requireSingleKeys(MergedRuns rows) {
        VersionView previous = new VersionView();
        long previousLine = 0;
        for (RunReader next = rows.peek(); next != null; next = rows.peek()) {
            long line = next.line();
            if (next.row().compareKey(previous) == 0) {
                throw BadInput.at(
                        Math.max(line, previousLine),
                        "the key '%s' is repeated from line %d. Keep one row for each key"
                                .formatted(previous.key(), Math.min(line, previousLine)));
            }
            previous.copyKey(next.row());
            previousLine = line;
            rows.skip();
        }
    }
}
