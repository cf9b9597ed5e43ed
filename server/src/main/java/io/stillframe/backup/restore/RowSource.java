package io.stillframe.backup.restore;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows to write in one span, in key order. */
interface RowSource {
    /** The next rows, of about this many bytes. */
    CompletableFuture<Chunk> next(int bytes);

    /** Every row before {@code resume}. Only a null {@code resume} ends the span. */
    record Chunk(List<Version> rows, @Nullable Key resume) {}
}
