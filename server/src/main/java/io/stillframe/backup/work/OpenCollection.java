package io.stillframe.backup.work;

import io.stillframe.archive.Archive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A collection that stays open from round to round, with its connections and the manifests that it has read. After a
 * refusal it is opened again, since its key file may hold another key by now.
 */
public final class OpenCollection implements AutoCloseable {
    private final Archives archives;
    private final Location location;
    private @Nullable CompletableFuture<Archive> opened;
    private boolean closed;

    public OpenCollection(Archives archives, Location location) {
        this.archives = archives;
        this.location = location;
    }

    public Location location() {
        return location;
    }

    public <T> CompletableFuture<T> call(Function<Archive, T> work) {
        if (closed) {
            return Futures.failed(ErrorCode.UNAVAILABLE, "the collection has been closed");
        }
        if (opened == null || opened.isCompletedExceptionally()) {
            opened = archives.open(location);
        }
        CompletableFuture<Archive> used = opened;
        return used.thenCompose(archive -> archives.blocking(location).call(() -> work.apply(archive)))
                .whenComplete((_, failure) -> {
                    if (failure != null && Trouble.of(failure).fatal() && opened == used) {
                        release();
                    }
                });
    }

    public CompletableFuture<Void> run(Consumer<Archive> work) {
        return call(archive -> {
                    work.accept(archive);
                    return true;
                })
                .thenAccept(_ -> {});
    }

    /** Changes whenever a call gets anywhere with its reading. */
    public long bytesRead() {
        return opened != null && opened.state() == Future.State.SUCCESS
                ? opened.resultNow().bytesRead()
                : 0;
    }

    @Override
    public void close() {
        closed = true;
        release();
    }

    private void release() {
        if (opened != null) {
            archives.close(location, opened);
            opened = null;
        }
    }
}
