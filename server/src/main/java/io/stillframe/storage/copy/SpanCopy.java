package io.stillframe.storage.copy;

import io.stillframe.mvcc.PageLimits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.read.Layers;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.FileParts;
import io.stillframe.storage.run.StoreSizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a snapshot holds of a span, in the form in which another store keeps it.
 *
 * <p>Sending rows made the receiver hash, sort, compress and later compact every one. So they go as segment files, in
 * two layers at most, the older first: the sender's own files where no other rows lie among theirs, and freshly packed
 * ones for the rest. Only a small top layer goes as rows, so that a small range makes no file at all. The receiver
 * stacks the files as they come, which keeps each key's later version above its earlier one. Nothing is filtered,
 * since a delete may hide a row in a file that went unread. {@link CopyPlan} chooses the layers, and {@code
 * journal/copying-files.md} has the measurements. One thread at a time uses this.
 */
public final class SpanCopy implements AutoCloseable {
    private final StoreSizes sizes;
    private final PageLimits limits;
    private final Deque<CopyPlan.Step> steps;
    private @Nullable RowSource rows;
    private @Nullable FileParts file;

    /** The layers must stay pinned until this is closed. */
    public SpanCopy(Layers layers, Span span, StoreSizes sizes, PageLimits limits) {
        this.sizes = sizes;
        this.limits = limits;
        this.steps = new ArrayDeque<>(new CopyPlan(layers, Interval.of(span), sizes).steps());
    }

    /** Waits for the disk. Call it until it has given the last piece. */
    public CopyPiece next(int filePartBytes) {
        while (file == null) {
            switch (steps.element()) {
                case CopyPlan.Ship ship -> {
                    file = FileParts.unchanged(ship.slice());
                    steps.remove();
                }
                case CopyPlan.Pack pack -> {
                    RowSource source = open(pack);
                    if (source.hasRow()) {
                        file = FileParts.packed(source, sizes);
                    } else {
                        close();
                        steps.remove();
                    }
                }
                case CopyPlan.Put put -> {
                    return nextRows(open(put));
                }
            }
        }
        FileParts.Part part = file.next(filePartBytes);
        if (part.finished() != null) {
            file = null;
        }
        return new CopyPiece.OfFile(part.offset(), part.bytes(), part.rowBytes(), part.finished());
    }

    @Override
    public void close() {
        if (rows != null) {
            rows.close();
            rows = null;
        }
    }

    private RowSource open(CopyPlan.Reading step) {
        if (rows == null) {
            rows = step.rows().get();
        }
        return rows;
    }

    private CopyPiece nextRows(RowSource source) {
        List<Version> versions = new ArrayList<>();
        for (long bytes = 0;
                source.hasRow() && bytes < limits.scannedBytes() && versions.size() < limits.versions();
                source.next()) {
            versions.add(source.version(source.key()));
            bytes += source.rowBytes();
        }
        boolean last = !source.hasRow();
        if (last) {
            close();
        }
        return new CopyPiece.OfRows(versions, last);
    }
}
