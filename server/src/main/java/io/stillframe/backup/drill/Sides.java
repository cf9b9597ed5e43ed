package io.stillframe.backup.drill;

import io.stillframe.archive.Archive;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A live cluster, and a collection of its backups. */
public interface Sides {
    String clusterId();

    CompletableFuture<Response> send(Request.Scan scan);

    /** Runs the work on a thread that may block. */
    <T> CompletableFuture<T> inCollection(Function<Archive, T> work);
}
