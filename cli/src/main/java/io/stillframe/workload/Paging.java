package io.stillframe.workload;

import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Joins the pages of a short scan. */
final class Paging {
    static final int PAGE_ROWS = 10_000;

    private Paging() {}

    static CompletableFuture<List<Version>> readAll(
            Span span, long asOf, Direction direction, BiFunction<Span, Long, CompletableFuture<ScanPage>> readPage) {
        return readPage.apply(span, asOf).thenCompose(page -> {
            Key resume = page.resume();
            if (resume == null) {
                return CompletableFuture.completedFuture(page.rows());
            }
            return readAll(direction.rest(span, resume), page.timestamp(), direction, readPage)
                    .thenApply(rest ->
                            Stream.concat(page.rows().stream(), rest.stream()).toList());
        });
    }
}
