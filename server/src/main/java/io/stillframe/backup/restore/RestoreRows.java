package io.stillframe.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Rows of one span, in key order. */
interface RestoreRows {
    RestoreRows NONE = _ -> completedFuture(Chunk.of(List.of(), null));

    /** The next rows, of about this many bytes. */
    CompletableFuture<Chunk> next(int bytes);

    /** The same progress, with nothing to write. */
    default RestoreRows onlyCounted() {
        return bytes -> next(bytes).thenApply(chunk -> new Chunk(List.of(), chunk.restored(), chunk.resume()));
    }

    /**
     * Every row before {@code resume}. Only a null {@code resume} ends the span.
     *
     * @param restored the rows that are as they should be once these have been written, which may be more
     */
    record Chunk(
            List<Version> rows, Totals restored, @Nullable Key resume) {
        static Chunk of(List<Version> rows, @Nullable Key resume) {
            return new Chunk(rows, Totals.of(rows, 0), resume);
        }

        Chunk deletesOfExpired(long by) {
            return of(
                    rows.stream()
                            .filter(row -> Version.hasExpired(row.expires(), by))
                            .map(row -> Version.absent(row.key()))
                            .toList(),
                    resume);
        }
    }
}
