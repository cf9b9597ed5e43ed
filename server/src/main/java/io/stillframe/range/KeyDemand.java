package io.stillframe.range;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The requests on this node that have met keys which an online restore has yet to load. Any thread may call, and none blocks. */
public interface KeyDemand {
    /** Whoever loads those keys ahead of their turn. Any thread may call it. */
    interface Source {
        /** Whether it could not begin on further keys soon. */
        boolean isBusy();

        /** Completes once the keys have been loaded, and fails if they will not be soon. */
        CompletableFuture<?> load(List<Key> keys);
    }

    /** Some of the keys for which this many requests have asked. */
    record Sample(List<Key> keys, long requests) {}

    void setSource(Source source);

    /** The unloaded span around the key in this node's replica, or null if there is none. */
    @Nullable
    Span unloadedAround(Key key);

    /** Of the time since the last call. */
    Sample takeSample();
}
