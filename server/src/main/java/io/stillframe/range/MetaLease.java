package io.stillframe.range;

import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One term as leader of the metadata group, which stores named rows. Any thread may use it. */
public interface MetaLease {
    long term();

    /** Every row as of the start of the term. */
    SortedMap<String, byte[]> initialRows();

    /**
     * Sets rows atomically; a null value deletes. Commits take effect in the order asked for, and if one is lost, so
     * are all later ones. Fails, with the outcome unknown, only when the term has ended.
     */
    CompletableFuture<Void> commit(Map<String, byte @Nullable []> rows);

    /** Whether no other node can have become leader by now. */
    boolean isHeld();

    /** Completes when the term ends. */
    CompletableFuture<Void> ended();
}
