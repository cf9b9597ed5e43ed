package io.stillframe.storage.memtable;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.Slice;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The memtable that takes writes, and what is known of it. Whoever holds the {@code CurrentLayers}'s lock owns it. */
public final class OpenMemtable {
    /** Bounds the time to sort a table, which the first scan of it has to wait for. */
    private static final int ROWS_MAX = 250_000;

    /** Every read of the table goes through its clears. */
    private static final int CLEARS_MAX = 32;

    /** Each one copies the list of those before it. */
    private static final int PARCELS_MAX = 256;

    private static final int SYSTEM_CHANGE_OVERHEAD_BYTES = 128;

    private final Memtable table;
    private final long arrivedBefore;
    private long oldest = Long.MAX_VALUE;
    private long newest;
    private List<MemtableView.Clear> clears = List.of();
    private Run parcels = Run.EMPTY;
    private @Nullable SystemChange system;
    private long systemBytes;
    private Run.Origin origin = new Run.Origin(0, false);

    public OpenMemtable() {
        this(0, 0);
    }

    private OpenMemtable(int expectedKeys, long arrivedBefore) {
        this.table = new Memtable(expectedKeys);
        this.arrivedBefore = arrivedBefore;
    }

    public OpenMemtable successor() {
        return new OpenMemtable(table.keys(), present().arrival());
    }

    public void put(Version version) {
        table.add(version);
        oldest = Math.min(oldest, version.timestamp());
        newest = Math.max(newest, version.timestamp());
    }

    /** Parcels lie beneath the table's rows and clears, so none may follow a change to its span. */
    public boolean isInTheWayOf(Slice parcel) {
        Span span = parcel.interval().span();
        for (int row = 0; row < table.rows(); row++) {
            int address = table.address(row);
            if (Row.isWithin(table.arena().data(address), Arena.offset(address), span)) {
                return true;
            }
        }
        return !parcels.overlapping(parcel.interval()).isEmpty()
                || clears.stream().anyMatch(clear -> clear.rows().span().overlaps(span));
    }

    public void ingest(Slice parcel) {
        parcels = parcels.with(parcel);
    }

    public void clear(Clearing rows) {
        clears = Stream.concat(clears.stream(), Stream.of(new MemtableView.Clear(rows, lastAddress())))
                .toList();
    }

    public void change(Change.ToSystem change) {
        system = new SystemChange(change, system);
        systemBytes += SYSTEM_CHANGE_OVERHEAD_BYTES;
        if (change instanceof Change.SetSystem(Key key, byte[] value)) {
            systemBytes += key.length() + (value == null ? 0 : value.length);
        }
    }

    public void setOrigin(Run.Origin origin) {
        this.origin = origin;
    }

    public Run.Origin origin() {
        return origin;
    }

    public boolean hasRows() {
        return table.rows() > 0;
    }

    public long rowBytes() {
        return table.arena().bytes();
    }

    public boolean isFull(long bytesMax) {
        return rowBytes() + systemBytes >= bytesMax
                || table.rows() >= ROWS_MAX
                || clears.size() >= CLEARS_MAX
                || parcels.slices().size() >= PARCELS_MAX;
    }

    public MemtableView present() {
        return new MemtableView(
                table, arrivedBefore, table.rows(), lastAddress(), oldest, newest, clears, parcels, system, origin);
    }

    private int lastAddress() {
        return hasRows() ? table.address(table.rows() - 1) : Memtable.NONE;
    }
}
