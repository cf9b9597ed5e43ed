package io.stillframe.importer;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Span;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The rows that some runs have in a span, in key order. One thread uses it. */
final class MergedRuns {
    private static final int BUFFERS_BYTES = 2 << 20;
    private static final int BUFFER_BYTES_MAX = 128 << 10;

    private final Span span;
    private final PriorityQueue<RunReader> others = new PriorityQueue<>(RunReader::compareKey);

    /** It stays out of the queue, so that a file which was sorted already costs one comparison a row. */
    private @Nullable RunReader least;

    MergedRuns(List<Run> runs, Span span) {
        this.span = span;
        List<Run> needed =
                runs.stream().filter(run -> run.span().overlaps(span)).toList();
        int sharedBytes =
                Math.max(0, Arrays.mismatch(span.start().bytes(), span.end().bytes()));
        for (Run run : needed) {
            int bufferBytes = Math.clamp(BUFFERS_BYTES / needed.size(), RunReader.BUFFER_BYTES_MIN, BUFFER_BYTES_MAX);
            RunReader reader = new RunReader(run, run.positionBefore(span.start()), bufferBytes, sharedBytes);
            while (advance(reader)) {
                if (reader.row().compareKey(span.start()) >= 0) {
                    others.add(reader);
                    break;
                }
            }
        }
        least = others.poll();
    }

    /** The reader that is at the next row; null at the end. */
    @Nullable
    RunReader peek() {
        return least;
    }

    void skip() {
        RunReader reader = requireNonNull(least);
        if (!advance(reader)) {
            least = others.poll();
        } else if (!others.isEmpty() && others.element().compareKey(reader) < 0) {
            least = others.remove();
            others.add(reader);
        }
    }

    /** Copies the next row, without its first bytes, and moves on. */
    void moveTo(ByteWriter out, int skippedBytes) {
        requireNonNull(least).copyTo(out, skippedBytes);
        skip();
    }

    private boolean advance(RunReader reader) {
        return reader.advance() && reader.row().isBeforeEndOf(span);
    }
}
