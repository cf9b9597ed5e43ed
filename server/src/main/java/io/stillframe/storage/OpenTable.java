package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The memory table that takes writes, and what is known of it. Whoever holds the {@link Front}'s lock owns it. */
final class OpenTable {
    /** Bounds the time to sort a table, which the first scan of it has to wait for. */
    private static final int ROWS_MAX = 250_000;

    /** Every read of the table goes through its clears. */
    private static final int CLEARS_MAX = 32;

    /** Each one copies the list of those before it. */
    private static final int PARCELS_MAX = 256;

    private static final int SYSTEM_CHANGE_OVERHEAD_BYTES = 128;

    private final MemoryTable table;
    private long oldest = Long.MAX_VALUE;
    private long newest;
    private List<Recent.Clear> clears = List.of();
    private Run parcels = Run.EMPTY;
    private @Nullable SystemChange system;
    private long systemBytes;
    private Run.Origin origin = new Run.Origin(0, false);

    OpenTable(int expectedKeys) {
        table = new MemoryTable(expectedKeys);
    }

    OpenTable successor() {
        return new OpenTable(table.keys());
    }

    void put(Version version) {
        table.add(version);
        oldest = Math.min(oldest, version.timestamp());
        newest = Math.max(newest, version.timestamp());
    }

    /** Parcels lie beneath the table's rows and clears, so none may follow a change to its span. */
    boolean isInTheWayOf(Slice parcel) {
        Span span = parcel.stretch().span();
        for (int row = 0; row < table.rows(); row++) {
            int address = table.address(row);
            if (Row.isWithin(table.arena().data(address), Arena.offset(address), span)) {
                return true;
            }
        }
        return !parcels.overlapping(parcel.stretch()).isEmpty()
                || clears.stream().anyMatch(clear -> clear.span().overlaps(span));
    }

    void ingest(Slice parcel) {
        parcels = parcels.with(parcel);
    }

    void clear(Span span) {
        clears = Stream.concat(clears.stream(), Stream.of(new Recent.Clear(span, lastAddress())))
                .toList();
    }

    void change(Change.ToSystem change) {
        system = new SystemChange(change, system);
        systemBytes += SYSTEM_CHANGE_OVERHEAD_BYTES;
        if (change instanceof Change.SetSystem(Key key, byte[] value)) {
            systemBytes += key.length() + (value == null ? 0 : value.length);
        }
    }

    void setOrigin(Run.Origin origin) {
        this.origin = origin;
    }

    Run.Origin origin() {
        return origin;
    }

    boolean hasRows() {
        return table.rows() > 0;
    }

    long rowBytes() {
        return table.arena().bytes();
    }

    boolean isFull(long bytesMax) {
        return rowBytes() + systemBytes >= bytesMax
                || table.rows() >= ROWS_MAX
                || clears.size() >= CLEARS_MAX
                || parcels.slices().size() >= PARCELS_MAX;
    }

    Recent present() {
        return new Recent(table, table.rows(), lastAddress(), oldest, newest, clears, parcels, system, origin);
    }

    private int lastAddress() {
        return hasRows() ? table.address(table.rows() - 1) : MemoryTable.NONE;
    }
}
