package io.stillframe.examples.ycsb;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;

/** The fields of a YCSB record, and their form as one value. */
record Fields(Map<String, byte[]> byName) {
    private static final int USUAL_BYTES = 1200;

    static Fields of(Map<String, ByteIterator> values) {
        Map<String, byte[]> byName = new HashMap<>();
        values.forEach((name, value) -> {
            byName.put(name, value.toArray());
            value.reset(); // YCSB retries an insert with the same iterators.
        });
        return new Fields(byName);
    }

    static Fields decode(byte[] value) {
        Map<String, byte[]> byName = new HashMap<>();
        for (ByteReader in = new ByteReader(value); in.hasMore(); ) {
            byName.put(in.readString(), in.readBytes());
        }
        return new Fields(byName);
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter(USUAL_BYTES);
        byName.forEach((name, value) -> out.writeString(name).writeBytes(value));
        return out.toBytes();
    }

    Fields with(Fields changes) {
        Map<String, byte[]> merged = new HashMap<>(byName);
        merged.putAll(changes.byName);
        return new Fields(merged);
    }

    /** The named fields, or all of them if {@code names} is null. */
    Map<String, ByteIterator> select(@Nullable Set<String> names) {
        Map<String, ByteIterator> selected = new HashMap<>();
        byName.forEach((name, value) -> {
            if (names == null || names.contains(name)) {
                selected.put(name, new ByteArrayByteIterator(value));
            }
        });
        return selected;
    }
}
