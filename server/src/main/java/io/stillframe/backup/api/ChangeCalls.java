package io.stillframe.backup.api;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a switchover asks of its source's change feed: the newest version of each key that changed in a period. */
public final class ChangeCalls {
    private ChangeCalls() {}

    /** Any node answers it, also beneath the cluster's fence. It is not throttled, since clients may be waiting for it. */
    public record ReadNewestChanges(Span span, long from, long to) implements Call<Page> {}

    /** Its rows are packed, so that they pass through a relay unread. Only a null {@code resume} ends the span. */
    public record Page(Key rows, int count, @Nullable Key resume) {
        public static List<Version> unpack(ByteBuffer rows) {
            byte[] bytes = new byte[rows.remaining()];
            rows.duplicate().get(bytes);
            return new ByteReader(bytes).readList(ByteReader::readVersion);
        }
    }
}
