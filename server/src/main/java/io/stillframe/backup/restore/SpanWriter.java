package io.stillframe.backup.restore;

import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Key;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes one span's rows behind a fence, in key order, a step at a time. It lives on the jobs' loop. */
public interface SpanWriter {
    /** Moves about this many bytes. The last step must have ended. */
    CompletableFuture<Step> next(int bytes);

    /**
     * What a step did.
     *
     * @param movedBytes what it read and sent, whether or not that has been committed yet
     * @param committed the rows that it committed
     * @param resume every row before this key has been committed; null once all have
     */
    record Step(long movedBytes, Totals committed, @Nullable Key resume) {}
}
