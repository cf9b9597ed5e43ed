package io.stillframe.backup.export;

import io.stillframe.archive.Fingerprint;
import io.stillframe.backup.admission.Admission;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Cursor;
import io.stillframe.storage.Page;
import io.stillframe.storage.Selection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hashes what this node's replica of a span held at a timestamp. It reads as an export does, under the same limits. */
final class SpanHasher {
    /** Its place in the export queue. Jobs are numbered from 1. */
    private static final long TURN = 0;

    /** While exports are held up, those who ask give up and ask again, and their pages must not pile up. */
    private static final int WAITING_MAX = 16;

    /** The same on all replicas that hold the same keys, values and timestamps. */
    record Hash(Fingerprint contents, long timestampSum) {
        static final Hash EMPTY = new Hash(Fingerprint.EMPTY, 0);

        Hash plus(Page page) {
            Fingerprint.Builder added = new Fingerprint.Builder();
            page.versions().forEach(added::add);
            long timestamps =
                    page.versions().stream().mapToLong(Version::timestamp).sum();
            return new Hash(contents.plus(added.build()), timestampSum + timestamps);
        }
    }

    private record Progress(Hash hash, @Nullable Cursor resume) {}

    private final Loop loop;
    private final SealedData data;
    private final Admission admission;

    SpanHasher(Loop loop, SealedData data, Admission admission) {
        this.loop = loop;
        this.data = data;
        this.admission = admission;
    }

    /** The first part of the span: about as much as one page holds, and at least one key. */
    CompletableFuture<Span> firstPart(Span span, long asOf) {
        return readPage(Cursor.at(span.start()), span, asOf, Hash.EMPTY).thenApply(progress -> {
            Cursor resume = progress.resume();
            return resume == null
                    ? span
                    : span.intersect(span.withEnd(resume.key().next()));
        });
    }

    CompletableFuture<Hash> hash(Span span, long asOf) {
        return hashFrom(Cursor.at(span.start()), span, asOf, Hash.EMPTY);
    }

    private CompletableFuture<Hash> hashFrom(Cursor cursor, Span span, long asOf, Hash before) {
        return readPage(cursor, span, asOf, before).thenCompose(progress -> {
            Cursor resume = progress.resume();
            return resume == null
                    ? CompletableFuture.completedFuture(progress.hash())
                    : hashFrom(resume, span, asOf, progress.hash());
        });
    }

    private CompletableFuture<Progress> readPage(Cursor cursor, Span span, long asOf, Hash before) {
        return Futures.on(loop, data.awaitSealed(cursor.key(), asOf)).thenCompose(_ -> {
            if (admission.waiting(TURN) >= WAITING_MAX) {
                return Futures.failed(ErrorCode.OVERLOADED, "exports are held up");
            }
            return admission.submit(TURN, permit -> {
                Page page = permit.read(cursor, span.end(), Selection.stateAt(asOf));
                return new Progress(before.plus(page), page.resume());
            });
        });
    }
}
