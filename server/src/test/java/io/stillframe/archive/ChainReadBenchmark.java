package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Reads chains from a store in memory that takes 30 ms for each request. See {@code bench/chains}. */
public final class ChainReadBenchmark {
    private static final Duration REQUEST_TIME = Duration.ofMillis(30);
    private static final int VALUE_BYTES = 256;
    private static final int FILE_BYTES = 8 << 20;

    /** Of the keys, the share that an hour changes: a day's incrementals are then 13% of a chain's bytes. */
    private static final double CHANGED = 0.0062;

    private final MemoryDestination files = new MemoryDestination();
    private final Archive writer = new Archive(files, null);
    private final Random random = new Random(1);

    /** Of each value. The rest is zeros. */
    private final int randomBytes;

    private ChainReadBenchmark(int randomBytes) {
        this.randomBytes = randomBytes;
    }

    /** Takes what to measure and then, for a merge, each memory in MiB. 0 is what a reader gets by default. */
    public static void main(String[] args) {
        ChainReadBenchmark benchmark =
                new ChainReadBenchmark(args[0].equals("merge-random") ? VALUE_BYTES : VALUE_BYTES / 2);
        switch (args[0]) {
            case "merge", "merge-random" -> benchmark.merge(List.of(args).subList(1, args.length));
            case "plan" -> benchmark.plan();
            case "open" -> benchmark.open();
            default -> throw new IllegalArgumentException("no such measurement: " + args[0]);
        }
    }

    private void merge(List<String> memories) {
        writeChain(2_000_000, 24);
        for (String memory : memories) {
            long bytes = Long.parseLong(memory) << 20;
            SlowDestination store = new SlowDestination(files, REQUEST_TIME);
            Archive archive = new Archive(store, null);
            Chain chain = archive.chain(null);
            report("a full and 24 incrementals, " + memory + " MiB", store, () -> {
                VersionSource keys =
                        bytes == 0 ? archive.liveKeys(chain, Span.ALL) : archive.liveKeys(chain, Span.ALL, bytes);
                long[] count = {0};
                keys.offerTo(_ -> ++count[0] > 0);
                return count[0] + " keys";
            });
        }
    }

    private void open() {
        writeChain(500_000, 94);
        List<String> ids = writer.chain(null).ids();
        for (int run = 0; run < 3; run++) {
            SlowDestination store = new SlowDestination(files, REQUEST_TIME);
            Archive archive = new Archive(store, null);
            report(
                    "the first key of a chain of 95",
                    store,
                    () -> archive.liveKeys(archive.chain(ids, 95), Span.ALL.withStart(key(250_000)))
                            .next()
                            .key());
        }
    }

    private void plan() {
        int count = 2_500_000;
        byte[] content = new byte[99];
        List<Piece> pieces = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            String name = "data/full-1/" + randomHex(16) + ".data";
            files.files().put(name, content);
            pieces.add(new Piece(
                    i == 0 ? Positions.EDGE : Cursor.at(key(i)),
                    i == count - 1 ? Positions.EDGE : Cursor.at(key(i + 1)),
                    new Section(name, 99, 0, 99, 50, randomHex(32), 30_000, FILE_BYTES)));
        }
        writer.publish(History.full(1), pieces, random);
        pieces.clear();
        files.files().keySet().removeIf(name -> name.endsWith(".data"));
        SlowDestination store = new SlowDestination(files, REQUEST_TIME);
        Archive archive = new Archive(store, null);
        Chain chain = archive.chain(null);
        report(
                "planning over 2.5 million files",
                store,
                () -> archive.slices(chain, Span.ALL, 1L << 30).size() + " slices");
    }

    private static void report(String what, SlowDestination store, Supplier<Object> work) {
        long before = store.requests();
        long start = System.nanoTime();
        Object result = work.get();
        System.out.printf(
                "%-38s %6d requests %7.2f s  (%s)%n",
                what, store.requests() - before, (System.nanoTime() - start) / 1e9, result);
    }

    private void writeChain(int keys, int incrementals) {
        write(History.full(1), keys, 1);
        for (int time = 2; time < 2 + incrementals; time++) {
            write(History.incremental(time - 1, time), keys, CHANGED);
        }
    }

    private void write(BackupSpec spec, int keys, double share) {
        List<Piece> pieces = new ArrayList<>();
        DataFileWriter file = writer.newFile(spec.id(), random);
        Cursor start = Positions.EDGE;
        for (int i = 0; i < keys; i++) {
            if (file.storedBytes() >= FILE_BYTES) {
                file.endPiece(start, Cursor.at(key(i)));
                pieces.addAll(file.upload());
                file = writer.newFile(spec.id(), random);
                start = Cursor.at(key(i));
            }
            if (random.nextDouble() < share) {
                byte[] value = new byte[randomBytes];
                random.nextBytes(value);
                file.add(new Version(key(i), spec.asOf(), Arrays.copyOf(value, VALUE_BYTES)));
            }
        }
        file.endPiece(start, Positions.EDGE);
        pieces.addAll(file.upload());
        writer.publish(spec, pieces, random);
    }

    private String randomHex(int bytes) {
        byte[] value = new byte[bytes];
        random.nextBytes(value);
        return HexFormat.of().formatHex(value);
    }

    private static Key key(int number) {
        return Key.of("account/" + (10_000_000 + number));
    }
}
