package io.stillframe.importer;

import io.stillframe.backup.api.ImportedFile;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import io.stillframe.storage.Stores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** All of a file's rows, of which any span can be read in key order. Any thread may use it. */
public final class SortedRows implements AutoCloseable {
    private static final int PART_BYTES_MIN = 256 << 10;
    private static final int SAMPLES_PER_PART = 16;
    private static final int COMPRESSION_SAMPLES = 8;
    private static final int COMPRESSION_SAMPLE_BYTES = 64 << 10;

    private final List<Run> runs;
    private final Sums sums;
    private final long runBytes;
    private final Span span;
    private final List<Key> cuts;
    private final CompletableFuture<Long> compressedBytes;

    /** The helper tries out compression meanwhile, whose library takes a while to load. */
    SortedRows(List<Run> runs, Sums sums, Executor helper) {
        this.runs = runs;
        this.sums = sums;
        this.runBytes = runs.stream().mapToLong(Run::bytes).sum();
        List<Span> spans = runs.stream().map(Run::span).toList();
        this.span = new Span(
                Collections.min(spans.stream().map(Span::start).toList()),
                Collections.max(spans.stream().map(Span::end).toList()));
        this.cuts = chooseCuts();
        this.compressedBytes = CompletableFuture.supplyAsync(this::estimateCompressedBytes, helper);
    }

    /** From the least key to just after the greatest. */
    public Span span() {
        return span;
    }

    public ImportedFile describe() {
        return new ImportedFile(sums.checksum(), sums.keys(), sums.bytes(), Futures.await(compressedBytes), cuts);
    }

    @Override
    public void close() {
        runs.forEach(Run::close);
    }

    long checksum() {
        return sums.checksum();
    }

    MergedRuns in(Span part) {
        return new MergedRuns(runs, part);
    }

    /** At most this many spans of about one size, which tile the whole. */
    List<Span> parts(int count) {
        List<Span> parts = new ArrayList<>();
        Span rest = span;
        int stride = Math.ceilDiv(cuts.size() + 1, count);
        for (int i = stride - 1; i < cuts.size(); i += stride) {
            parts.add(rest.withEnd(cuts.get(i)));
            rest = rest.withStart(cuts.get(i));
        }
        parts.add(rest);
        return parts;
    }

    /** The samples are at random places. At even ones, every run of a shuffled file would give nearly the same keys. */
    private List<Key> chooseCuts() {
        int parts = Math.clamp(runBytes / PART_BYTES_MIN, 1, ImportedFile.CUTS_MAX);
        List<Key> samples = new SplittableRandom(sums.checksum())
                .longs((long) parts * SAMPLES_PER_PART, 0, runBytes)
                .mapToObj(this::cutNear)
                .sorted()
                .toList();
        return IntStream.range(1, parts)
                .mapToObj(part -> samples.get(part * SAMPLES_PER_PART))
                .filter(span.start()::isBefore)
                .distinct()
                .toList();
    }

    /** The position counts through all runs. */
    private Key cutNear(long position) {
        int run = 0;
        long rest = position;
        while (rest >= runs.get(run).bytes()) {
            rest -= runs.get(run++).bytes();
        }
        Key group = runs.get(run).keyNear(rest).group();
        return Key.of(Arrays.copyOf(group.bytes(), Math.min(group.length(), ImportedFile.CUT_BYTES_MAX)));
    }

    private long estimateCompressedBytes() {
        long plain = 0;
        long compressed = 0;
        for (Span part : parts(COMPRESSION_SAMPLES)) {
            ByteWriter sample = new ByteWriter(COMPRESSION_SAMPLE_BYTES);
            MergedRuns rows = in(part);
            while (rows.peek() != null && sample.size() < COMPRESSION_SAMPLE_BYTES) {
                rows.moveTo(sample, Run.LINE_BYTES);
            }
            plain += sample.size();
            compressed += Stores.estimateCompressedBytes(sample.toBytes());
        }
        return (long) (sums.bytes() * Math.min(1, (double) compressed / plain));
    }
}
