package io.stillframe.range;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One term as leader of the metadata group, which stores named rows. Any thread may use it. */
public interface MetaLease {
    /** Starts the names of the directory's rows, which are too many to read before a term begins. */
    String DIRECTORY = "meta.ranges/";

    long term();

    /** Every row as of the start of the term, but for those of the {@link #DIRECTORY}. */
    SortedMap<String, byte[]> initialRows();

    /** The values of the rows with names from one up to another. They are no older than the start of the term. */
    CompletableFuture<List<byte[]>> read(String from, String to);

    /**
     * Sets rows atomically; a null value deletes. Commits take effect in the order asked for, and if one is lost, so
     * are all later ones. Fails, with the outcome unknown, only when the term has ended.
     */
    CompletableFuture<Void> commit(Map<String, byte @Nullable []> rows);

    /** Whether the lease's time is not yet up. Another node may have become leader within the last second. */
    boolean isHeld();

    /** Gives true if followers confirm that no other node had become leader when this was called. It trusts no clock. */
    CompletableFuture<Boolean> confirm();

    /** Completes when the term ends. */
    CompletableFuture<Void> ended();
}
