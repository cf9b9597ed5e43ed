package io.stillframe.imports;

import io.stillframe.archive.format.VersionSource;
import io.stillframe.backup.api.RowFormat;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Span;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A batch's rows from some key on. */
final class BatchRows implements VersionSource {
    private final Iterator<byte[]> parts;
    private final Span span;
    private final VersionView view = new VersionView();
    private byte[] part = {};
    private int at;

    BatchRows(List<byte[]> parts, Span span) {
        this.parts = parts.iterator();
        this.span = span;
        offerTo(row -> row.compareKey(span.start()) < 0);
    }

    @Override
    public @Nullable VersionView peek() {
        while (at == part.length) {
            if (!parts.hasNext()) {
                return null;
            }
            part = parts.next();
            at = 0;
        }
        if (!RowFormat.isValid(part, at)) {
            throw ByteReader.malformed("an imported row is cut short or too large");
        }
        RowFormat.show(part, at, view);
        if (!view.isBeforeEndOf(span)) {
            throw ByteReader.malformed("an imported row lies beyond its batch");
        }
        return view;
    }

    @Override
    public VersionView take() {
        requireNext();
        at += RowFormat.length(part, at);
        return view;
    }

    @Override
    public void offerTo(Predicate<VersionView> taker) {
        while (peek() != null && taker.test(view)) {
            at += RowFormat.length(part, at);
        }
    }
}
