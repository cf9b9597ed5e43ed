package io.stillframe.audit;

import io.stillframe.archive.format.StateHash;
import io.stillframe.environment.Courtesy;
import io.stillframe.environment.Environment;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Hashes what this node's replica of a span held at a timestamp, on a thread of its own. */
public final class SpanHasher {
    /** While the disk is slow, those who ask give up and ask again, and their pages must not pile up. */
    private static final int WAITING_MAX = 16;

    private static final int PAGE_VERSIONS_MAX = 16_384;

    record Hashed(Span span, StateHash hash, long scannedBytes) {}

    private final Loop loop;
    private final Executor worker;
    private final SealedData data;
    private int waiting;

    SpanHasher(Environment environment, Loop loop, SealedData data) {
        this.loop = loop;
        this.worker = environment.newBackgroundWorkers("audit", 1);
        this.data = data;
    }

    /** Hashes the start of the span: about as much as one page holds, and at least one key. For {@code bornAt}, see {@link StateHash.Builder}. */
    CompletableFuture<Hashed> firstPart(Span span, long asOf, long bornAt, int pageBytes) {
        return onceSealed(span, asOf, () -> read(span, asOf, bornAt, pageBytes, true));
    }

    CompletableFuture<StateHash> whole(Span span, long asOf, long bornAt, int pageBytes) {
        return onceSealed(span, asOf, () -> read(span, asOf, bornAt, pageBytes, false))
                .thenApply(Hashed::hash);
    }

    /** Replicas discard a cancelled restore's rows at different moments, which is no difference between them. */
    void requireKept(Span span, long asOf) {
        if (data.mayBeDiscarded(span, asOf)) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the rows of that time may have been discarded");
        }
    }

    private CompletableFuture<Hashed> onceSealed(Span span, long asOf, Supplier<Hashed> reading) {
        if (waiting >= WAITING_MAX) {
            return Futures.failed(ErrorCode.OVERLOADED, "too many pages wait to be compared");
        }
        waiting++;
        CompletableFuture<Hashed> hashed =
                data.awaitSealed(span.start(), asOf).thenApplyAsync(_ -> reading.get(), worker);
        return Futures.on(loop, hashed).whenComplete((_, _) -> waiting--);
    }

    private Hashed read(Span span, long asOf, long bornAt, int pageBytes, boolean firstPartOnly) {
        PageLimits limits = new PageLimits(pageBytes, PAGE_VERSIONS_MAX);
        StateHash.Builder hash = new StateHash.Builder(bornAt);
        long scannedBytes = 0;
        Span part = span;
        for (Cursor cursor = Cursor.at(span.start()); cursor != null && part.contains(cursor.key()); ) {
            Page page = data.read(cursor, part.end(), Selection.stateAt(asOf), limits);
            cursor = page.resume();
            if (firstPartOnly && cursor != null && isAfterStart(cursor.key(), span)) {
                part = span.withEnd(cursor.key());
            }
            for (Version version : page.versions()) {
                if (part.contains(version.key())) {
                    hash.add(version);
                    Courtesy.giveWay();
                }
            }
            scannedBytes += page.scannedBytes();
        }
        requireKept(part, asOf);
        return new Hashed(part, hash.build(), scannedBytes);
    }

    /** A page can end among the versions of its first key. */
    private static boolean isAfterStart(Key key, Span span) {
        return span.contains(key) && !key.equals(span.start());
    }
}
