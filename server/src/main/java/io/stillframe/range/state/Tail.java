package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the entries that a replica has logged, and not applied, would do if they were committed. A remnant has no log, and
 * stores this instead: the entries themselves could depend on keys that it no longer has.
 *
 * @param ahead the state after them
 * @param versions what they wrote, in order
 */
public record Tail(RangeState ahead, List<Version> versions) {
    private static final int FORMAT = 1;
    private static final int ROW_BYTES = 1 << 20;

    /** A remnant's first row has the state, and the others have the versions. */
    private static final Key ROWS = Key.of("tail/");

    /** The part that concerns a remnant. A write that reaches beyond it stays whole, so that a repair can name it. */
    Tail within(RangeDescriptor remnant) {
        Set<Long> writes = versions.stream()
                .filter(version -> remnant.span().contains(version.key()))
                .map(Version::timestamp)
                .collect(Collectors.toSet());
        return new Tail(
                ahead.partFor(remnant),
                versions.stream()
                        .filter(version -> writes.contains(version.timestamp()))
                        .toList());
    }

    void save(BiConsumer<Key, byte[]> put) {
        Key prefix = prefixOf(ahead.shape.id());
        ByteWriter row = new ByteWriter(256).writeByte(FORMAT).writeBoolean(ahead.form == LogForm.TAGGED);
        put.accept(Journal.numbered(prefix, 0), row.writeBytes(ahead.encode()).toBytes());
        row.clear();
        for (int count = 1; count <= versions.size(); count++) {
            Version version = versions.get(count - 1);
            row.writeKey(version.key()).writeLong(version.timestamp());
            row.writeNullableBytes(version.value()).writeLong(version.expires());
            if (row.size() > ROW_BYTES || count == versions.size()) {
                put.accept(Journal.numbered(prefix, count), row.toBytes());
                row.clear();
            }
        }
    }

    static @Nullable Tail read(Store.Snapshot snapshot, long remnantId) {
        List<RangeState> ahead = new ArrayList<>(1);
        List<Version> versions = new ArrayList<>();
        snapshot.forEachSystem(rowsOf(remnantId), (key, row) -> {
            ByteReader in = new ByteReader(row);
            if (Journal.numberOf(key) == 0) {
                ahead.add(readState(in));
            }
            while (in.hasMore()) {
                versions.add(new Version(in.readKey(), in.readLong(), in.readNullableBytes(), in.readLong()));
            }
        });
        return ahead.isEmpty() ? null : new Tail(ahead.getFirst(), versions);
    }

    /** Tells remnants where their tails end, and returns the rows of those that are gone, or were never finished. */
    static List<Key> recover(Store.Snapshot snapshot, Map<Long, RangeState> states) {
        List<Key> orphans = new ArrayList<>();
        snapshot.forEachSystem(Span.ofPrefix(ROWS), (key, row) -> {
            RangeState remnant = states.get(Journal.numberOf(key, ROWS));
            if (remnant == null) {
                orphans.add(key);
            } else if (Journal.numberOf(key) == 0) {
                remnant.tailEnd = readState(new ByteReader(row)).applied;
            }
        });
        return orphans;
    }

    private static RangeState readState(ByteReader in) {
        if (in.readByte() != FORMAT) {
            throw ByteReader.malformed("a remnant was saved by a newer Stillframe; upgrade this node");
        }
        return RangeState.decode(in.readBoolean() ? LogForm.TAGGED : LogForm.POSITIONAL, in.readBytes());
    }

    static Span rowsOf(long remnantId) {
        return Span.ofPrefix(prefixOf(remnantId));
    }

    private static Key prefixOf(long remnantId) {
        return Journal.numbered(ROWS, remnantId);
    }
}
