package io.stillframe.meta;

import java.util.concurrent.CompletableFuture;

/** One atomic change to the metadata. Nothing happens until {@link #commit()}. Keep one under a few megabytes. */
public interface Changes {
    <T> Changes put(MetaTable<T> table, String key, T row);

    Changes delete(MetaTable<?> table, String key);

    /** Creates or replaces its owner's protection. */
    Changes protect(Protection protection);

    Changes release(String owner);

    /**
     * Shows the changes in the tables at once, and completes when they are durable. Commits take effect in order.
     * Fails with TOOOLD, having changed nothing, if a protection is below the GC threshold. Any other failure means
     * that the term has ended, and the outcome is unknown.
     */
    CompletableFuture<Void> commit();
}
