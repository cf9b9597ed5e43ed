package io.stillframe.backup.work;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Opens collections, always on a worker. The key is read there and goes no further. */
public record Archives(
        CollectionThreads threads, Function<String, Destination> destinations, Function<String, EncryptionKey> keys) {
    public Loop loop() {
        return threads.loop();
    }

    /** For any work that may wait for the collection. */
    public Blocking blocking(Location location) {
        return new Blocking(threads, location.uri());
    }

    /** The caller must {@link #close} it. */
    public CompletableFuture<Archive> open(Location location) {
        return blocking(location).call(() -> openNow(location));
    }

    public void close(Location location, CompletableFuture<Archive> opened) {
        opened.thenAccept(archive -> threads.callRegardless(location.uri(), Executors.callable(archive::close)));
    }

    /** Opens the collection for one piece of blocking work. */
    public <T> CompletableFuture<T> call(Location location, Function<Archive, T> work) {
        return blocking(location).call(() -> {
            try (Archive archive = openNow(location)) {
                return work.apply(archive);
            }
        });
    }

    /** The same with a timeout, after which the work begins no request to the collection. One that is on its way may still land. */
    public <T> CompletableFuture<T> callWithin(
            Duration timeout, String what, Location location, Function<Archive, T> work) {
        Patience patience = new Patience();
        CompletableFuture<T> answer =
                new Archives(threads, destinations.andThen(patience::limit), keys).call(location, work);
        return Futures.withTimeout(loop(), answer, timeout, what).whenComplete((_, _) -> patience.end());
    }

    public CompletableFuture<Void> run(Location location, Consumer<Archive> work) {
        return blocking(location).run(() -> {
            try (Archive archive = openNow(location)) {
                work.accept(archive);
            }
        });
    }

    private Archive openNow(Location location) {
        EncryptionKey key = location.keyFile() == null ? null : readKey(location.keyFile());
        return new Archive(destinations.apply(location.uri()), key);
    }

    /** Call it on a worker. */
    public EncryptionKey readKey(String place) {
        try {
            return keys.apply(place);
        } catch (ArchiveException unreadable) {
            throw new SetupException(String.valueOf(unreadable.getMessage()), unreadable);
        }
    }
}
