package io.stillframe.backup.drill;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Spans that are chosen at random. The slices that they come from tile the keyspace, so a key that the backups lack can
 * be chosen as well as any other.
 *
 * @param bytes about how many a restore of them reads
 * @param share of the bytes that a whole restore reads
 */
public record Sampling(List<Span> spans, long bytes, double share) {
    /** Each is a job on both sides. */
    private static final int SPANS = 4;

    /** A small sample of a large backup is cut in two steps, so that no list of slices is long. */
    private static final int COARSE_SLICES = 1024;

    static Sampling of(Archive archive, Chain chain, long bytes, RandomGenerator random) {
        Sampling whole = new Sampling(List.of(Span.ALL), chain.logicalBytes(), 1);
        if (bytes >= whole.bytes) {
            return whole;
        }
        long spanBytes = Math.ceilDiv(bytes, SPANS);
        long coarseBytes = Math.max(spanBytes, chain.logicalBytes() / COARSE_SLICES);
        List<RestoreSlice> all = new ArrayList<>(archive.slices(chain, Span.ALL, coarseBytes));
        Collections.shuffle(all, random);
        List<RestoreSlice> chosen = new ArrayList<>();
        for (RestoreSlice slice : all) {
            if (chosen.size() == SPANS || RestoreSlice.bytesOf(chosen) >= bytes) {
                break;
            }
            List<RestoreSlice> parts =
                    coarseBytes > spanBytes ? archive.slices(chain, slice.span(), spanBytes) : List.of(slice);
            chosen.add(parts.get(random.nextInt(parts.size())));
        }
        List<Span> spans = new ArrayList<>();
        chosen.stream()
                .map(RestoreSlice::span)
                .sorted(Comparator.comparing(Span::start))
                .forEach(span -> Span.append(spans, span));
        long chosenBytes = RestoreSlice.bytesOf(chosen);
        return spans.equals(whole.spans)
                ? whole
                : new Sampling(spans, chosenBytes, Math.min(1, (double) chosenBytes / RestoreSlice.bytesOf(all)));
    }

    boolean isWhole() {
        return spans.equals(List.of(Span.ALL));
    }
}
