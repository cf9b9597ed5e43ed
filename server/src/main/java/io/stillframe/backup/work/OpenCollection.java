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
    /** Its users are the calls under way, and this object until it lets go. */
    private static final class Opening {
        private final CompletableFuture<Archive> archive;
        private int users = 1;

        Opening(CompletableFuture<Archive> archive) {
            this.archive = archive;
        }
    }

    private final Archives archives;
    private final Location location;
    private @Nullable Opening opened;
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
        if (opened == null || opened.archive.isCompletedExceptionally()) {
            opened = new Opening(archives.open(location));
        }
        Opening used = opened;
        used.users++;
        return used.archive
                .thenCompose(archive -> archives.blocking(location).call(() -> work.apply(archive)))
                .whenComplete((_, failure) -> {
                    if (failure != null && Trouble.of(failure).fatal() && opened == used) {
                        release();
                    }
                    leave(used);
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
        return opened != null && opened.archive.state() == Future.State.SUCCESS
                ? opened.archive.resultNow().bytesRead()
                : 0;
    }

    @Override
    public void close() {
        closed = true;
        release();
    }

    private void release() {
        if (opened != null) {
            leave(opened);
            opened = null;
        }
    }

    private void leave(Opening opening) {
        if (--opening.users == 0) {
            archives.close(location, opening.archive);
        }
    }
}
