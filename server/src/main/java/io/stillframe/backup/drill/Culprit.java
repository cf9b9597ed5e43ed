package io.stillframe.backup.drill;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Version;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the first key of a span in which a collection differs from the cluster, by reading both a page at a time. */
public record Culprit(Sides sides) {
    private static final int PAGE_ROWS = 4096;

    /** Says what is wrong with that key at the time. Fails if the cluster no longer has that history. */
    public CompletableFuture<Optional<String>> find(Span span, long asOf) {
        String clusterId = sides.clusterId();
        return sides.send(new Request.Scan(span, asOf, PAGE_ROWS, 0, false)).thenCompose(response -> {
            Response.Rows page = (Response.Rows) response;
            Key resume = page.resume();
            Span read = resume == null ? span : span.withEnd(resume);
            return sides.inCollection(archive -> firstDifference(
                            page.versions().iterator(), archive.liveKeys(archive.chain(asOf, clusterId), read)))
                    .thenCompose(found -> found.isPresent() || resume == null || !span.contains(resume)
                            ? completedFuture(found)
                            : find(span.withStart(resume), asOf));
        });
    }

    private static Optional<String> firstDifference(Iterator<Version> ofCluster, Iterator<Version> ofBackups) {
        while (ofCluster.hasNext() || ofBackups.hasNext()) {
            Version right = ofCluster.hasNext() ? ofCluster.next() : null;
            Version saved = ofBackups.hasNext() ? ofBackups.next() : null;
            if (saved != null && (right == null || saved.key().isBefore(right.key()))) {
                return Optional.of("they have key '" + saved.key() + "', which the cluster has not");
            }
            if (right != null && !right.equals(saved)) {
                return Optional.of("they lack key '" + right.key() + "' as it was written at "
                        + Timestamps.format(right.timestamp()));
            }
        }
        return Optional.empty();
    }
}
