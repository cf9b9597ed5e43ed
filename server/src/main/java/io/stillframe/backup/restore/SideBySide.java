package io.stillframe.backup.restore;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads two sources of one span in step. */
final class SideBySide {
    /** All that each has before {@code resume}. Only a null {@code resume} ends the span. */
    record Stretch(
            List<Version> saved,
            List<Version> stored,
            @Nullable Key resume) {}

    private final Side saved;
    private final Side stored;

    SideBySide(RestoreRows saved, RestoreRows stored) {
        this.saved = new Side(saved);
        this.stored = new Side(stored);
    }

    /** Goes as far as both sides have been read, which uses up at least one side's rows. */
    CompletableFuture<Stretch> next(int bytes) {
        return CompletableFuture.allOf(saved.refill(bytes), stored.refill(bytes))
                .thenApply(_ -> {
                    Key resume = Stream.of(saved.resume, stored.resume)
                            .filter(Objects::nonNull)
                            .min(Comparator.naturalOrder())
                            .orElse(null);
                    return new Stretch(saved.takeBefore(resume), stored.takeBefore(resume), resume);
                });
    }

    private static final class Side {
        private final RestoreRows source;
        private final Deque<Version> rows = new ArrayDeque<>();

        /** The source has been read up to here; null once it has ended. */
        private @Nullable Key resume = Key.EMPTY;

        Side(RestoreRows source) {
            this.source = source;
        }

        CompletableFuture<Void> refill(int bytes) {
            if (resume == null || !rows.isEmpty()) {
                return CompletableFuture.allOf();
            }
            return source.next(bytes).thenAccept(chunk -> {
                rows.addAll(chunk.rows());
                resume = chunk.resume();
            });
        }

        List<Version> takeBefore(@Nullable Key end) {
            List<Version> taken = new ArrayList<>();
            while (!rows.isEmpty() && (end == null || rows.element().key().isBefore(end))) {
                taken.add(rows.remove());
            }
            return taken;
        }
    }
}
