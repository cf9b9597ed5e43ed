package io.stillframe.examples.ycsb;

import io.stillframe.client.ScanPage;
import io.stillframe.client.StillframeClient;
import io.stillframe.examples.Clients;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Vector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.Status;

/** Keeps each YCSB record as one value, under the key {@code TABLE/KEY}. YCSB makes one of these for each thread. */
public final class StillframeBinding extends DB {
    private static final int UPDATE_ATTEMPTS_MAX = 1000;

    /** Shared, so that the threads' requests are batched. It lasts as long as the process. */
    private static final StillframeClient CLIENT = Clients.fromEnvironment();

    @Override
    public Status read(String table, String key, @Nullable Set<String> names, Map<String, ByteIterator> result) {
        return attempt(() -> {
            byte[] value = CLIENT.get(keyOf(table, key)).value();
            if (value == null) {
                return Status.NOT_FOUND;
            }
            result.putAll(Fields.decode(value).select(names));
            return Status.OK;
        });
    }

    @Override
    @SuppressWarnings({"JdkObsolete", "NonApiType"}) // YCSB's own signature.
    public Status scan(
            String table,
            String firstKey,
            int count,
            @Nullable Set<String> names,
            Vector<HashMap<String, ByteIterator>> result) {
        return attempt(() -> {
            Span span = Span.ofPrefix(keyOf(table, ""));
            Key from = keyOf(table, firstKey);
            long snapshot = Request.LATEST;
            while (from != null && result.size() < count) {
                ScanPage page = CLIENT.scan(span.withStart(from), snapshot, count - result.size());
                for (Version row : page.rows()) {
                    Fields fields = Fields.decode(Objects.requireNonNull(row.value()));
                    result.add(new HashMap<>(fields.select(names)));
                }
                snapshot = page.timestamp();
                from = page.resume();
            }
            return Status.OK;
        });
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        return attempt(() -> {
            CLIENT.put(keyOf(table, key), Fields.of(values).encode());
            return Status.OK;
        });
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        if (Boolean.parseBoolean(getProperties().getProperty("writeallfields"))) {
            return insert(table, key, values);
        }
        return attempt(() -> merge(keyOf(table, key), Fields.of(values)));
    }

    @Override
    public Status delete(String table, String key) {
        return attempt(() -> {
            CLIENT.delete(keyOf(table, key));
            return Status.OK;
        });
    }

    /** The write is conditional, so that a concurrent update of another field is not lost. */
    private static Status merge(Key key, Fields changes) {
        for (int attempt = 0; attempt < UPDATE_ATTEMPTS_MAX; attempt++) {
            Version read = CLIENT.get(key);
            byte[] value = read.value();
            if (value == null) {
                return Status.NOT_FOUND;
            }
            byte[] merged = Fields.decode(value).with(changes).encode();
            if (CLIENT.putIfVersion(key, merged, read.timestamp()).isPresent()) {
                return Status.OK;
            }
        }
        return Status.SERVICE_UNAVAILABLE;
    }

    private static Status attempt(Supplier<Status> operation) {
        try {
            return operation.get();
        } catch (StillframeException e) {
            return new Status(e.code().name(), e.getMessage());
        }
    }

    private static Key keyOf(String table, String key) {
        return Key.of(table + "/" + key);
    }
}
