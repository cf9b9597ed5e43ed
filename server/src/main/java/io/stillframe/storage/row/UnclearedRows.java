package io.stillframe.storage.row;

import io.stillframe.mvcc.Cursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A source without the rows that were cleared after it was written. */
public final class UnclearedRows extends RowSource {
    private final RowSource source;
    private final List<Clearing> cleared;

    private UnclearedRows(RowSource source, List<Clearing> cleared) {
        this.source = source;
        this.cleared = cleared;
        settle();
    }

    public static RowSource of(RowSource source, List<Clearing> cleared) {
        return cleared.isEmpty() ? source : new UnclearedRows(source, List.copyOf(cleared));
    }

    @Override
    public void next() {
        source.next();
        settle();
    }

    @Override
    public void skipTo(Cursor position) {
        source.skipTo(position);
        settle();
    }

    @Override
    public long skipOverwritten(long bound) {
        long kept = bound;
        for (Clearing clearing : cleared) {
            if (clearing.after() < kept && Row.isWithin(data(), at(), clearing.span())) {
                kept = clearing.after();
            }
        }
        long passedBytes = source.skipOverwritten(kept);
        landOn(source);
        return passedBytes;
    }

    @Override
    public RowSource whole() {
        return source.whole();
    }

    @Override
    public void close() {
        source.close();
    }

    private void settle() {
        for (Clearing hiding = hiding(); hiding != null; hiding = hiding()) {
            if (hiding.takesAll()) {
                source.skipTo(Interval.of(hiding.span()).end());
            } else {
                source.next();
            }
        }
        landOn(source);
    }

    private @Nullable Clearing hiding() {
        for (Clearing clearing : cleared) {
            if (source.hasRow() && clearing.takes(source.data(), source.at())) {
                return clearing;
            }
        }
        return null;
    }
}
