package io.stillframe.backup.work;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Destination;
import io.stillframe.archive.EncryptionKey;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Opens collections, always on a worker. The key is read there and goes no further. */
public record Archives(Blocking blocking, Function<String, Destination> destinations) {
    /** The caller must {@link #close} it. */
    public CompletableFuture<Archive> open(Location location) {
        return blocking.call(() -> openNow(location));
    }

    public void close(CompletableFuture<Archive> opened) {
        opened.thenAccept(archive -> blocking.run(archive::close));
    }

    /** Opens the collection for one piece of blocking work. */
    public <T> CompletableFuture<T> call(Location location, Function<Archive, T> work) {
        return blocking.call(() -> {
            try (Archive archive = openNow(location)) {
                return work.apply(archive);
            }
        });
    }

    public CompletableFuture<Void> run(Location location, Consumer<Archive> work) {
        return blocking.run(() -> {
            try (Archive archive = openNow(location)) {
                work.accept(archive);
            }
        });
    }

    private Archive openNow(Location location) {
        EncryptionKey key = location.keyFile() == null ? null : EncryptionKey.read(Path.of(location.keyFile()));
        return new Archive(destinations.apply(location.uri()), key);
    }
}
