package io.stillframe.repair;

import io.stillframe.archive.Lineage;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Manifest;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Trouble;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.RepairPort.Closed;
import io.stillframe.range.RepairPort.Saved;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the versions of some spans from a collection's backups, oldest backup first. */
record ChainReader(Loop loop, OpenCollection collection, List<Span> spans) {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int BATCH_VERSIONS = 2048;
    private static final int OPEN_MAX = 4;

    /**
     * The next versions of one backup.
     *
     * @param reached the time of the backup before it, or 0
     * @param begun the keys whose first versions in that backup are among these, if they have any there
     */
    record Batch(
            List<Version> versions, long reached, @Nullable Span begun) {}

    interface Sink {
        Sink NOWHERE = _ -> CompletableFuture.allOf();

        CompletableFuture<Void> take(Batch batch);
    }

    /** One span of one backup. */
    private static final class Stretch {
        final Manifest backup;
        final Span span;
        final long reached;
        Key unbegun;

        Stretch(Manifest backup, Span span, long reached) {
            this.backup = backup;
            this.span = span;
            this.reached = reached;
            unbegun = span.start();
        }
    }

    <T extends @Nullable Object> CompletableFuture<T> read(Function<Lineage, T> reading) {
        return collection.call(archive -> reading.apply(archive.lineage())).exceptionallyCompose(failure -> {
            Trouble trouble = Trouble.of(failure);
            return Futures.failed(trouble.fatal() ? ErrorCode.ERR : ErrorCode.UNAVAILABLE, trouble.reason());
        });
    }

    CompletableFuture<Saved> load(Chain chain, Sink sink) {
        Deque<Stretch> stretches = new ArrayDeque<>();
        long reached = 0;
        for (Manifest backup : chain.backups()) {
            for (Span span : spans) {
                stretches.add(new Stretch(backup, span, reached));
            }
            reached = backup.asOf();
        }
        CompletableFuture<Void> done = new CompletableFuture<>();
        pump(stretches, new ArrayDeque<>(), sink, done);
        Manifest first = chain.backups().getFirst();
        return done.thenCompose(_ -> read(lineage -> new Saved(
                first.startsChain() ? first.firstRestorable() : 0,
                chain.asOf(),
                lineage.restoresIn(chain).stream()
                        .map(restore -> new Closed(
                                restore.span(),
                                restore.window().first(),
                                restore.window().last() + 1))
                        .toList())));
    }

    /** {@code open} has the readers of the first stretches. Each costs a few requests, so some are opened ahead. */
    private void pump(
            Deque<Stretch> stretches, Deque<Iterator<Version>> open, Sink sink, CompletableFuture<Void> done) {
        if (stretches.isEmpty()) {
            done.complete(null);
            return;
        }
        read(lineage -> nextBatch(lineage, stretches, open))
                .thenCompose(sink::take)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null) {
                                pump(stretches, open, sink, done);
                            } else {
                                done.completeExceptionally(failure);
                            }
                        },
                        loop);
    }

    private static Batch nextBatch(Lineage lineage, Deque<Stretch> stretches, Deque<Iterator<Version>> open) {
        stretches.stream()
                .limit(OPEN_MAX)
                .skip(open.size())
                .toList()
                .forEach(next -> open.add(lineage.versions(next.backup, next.span)));
        Stretch stretch = stretches.element();
        Iterator<Version> versions = open.element();
        List<Version> batch = new ArrayList<>();
        for (long bytes = 0; bytes < BATCH_BYTES && batch.size() < BATCH_VERSIONS && versions.hasNext(); ) {
            batch.add(versions.next());
            bytes += batch.getLast().logicalBytes();
        }
        Span begun = stretch.span.withStart(stretch.unbegun);
        if (versions.hasNext()) {
            stretch.unbegun = batch.getLast().key().next();
            begun = begun.withEnd(stretch.unbegun);
        } else {
            stretches.remove();
            open.remove();
        }
        return new Batch(batch, stretch.reached, begun.endsAfter(begun.start()) ? begun : null);
    }
}
