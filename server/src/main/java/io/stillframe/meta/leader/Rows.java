package io.stillframe.meta.leader;

import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.Protection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.MetaLease;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Invariants;
import io.stillframe.runtime.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One loop's rows in one term. They change in memory at once, and in the metadata group's log in the same order. */
final class Rows {
    static final String PROTECTIONS = "meta.protections";
    static final String NUMBERS = "meta.numbers";
    static final long FORMAT_VERSION = 1;
    static final String FORMAT = "format";

    private final MetaLease lease;
    private final Loop loop;
    private final SortedMap<String, byte[]> initialRows;
    private final MetaTable<Long> numbers;
    private final MetaTable<Protection> protections;
    private CompletableFuture<Void> lastCommit = CompletableFuture.completedFuture(null);

    Rows(MetaLease lease, Loop loop) {
        this.lease = lease;
        this.loop = loop;
        initialRows = lease.initialRows();
        numbers = table(NUMBERS, Long.class);
        Invariants.check(
                number(FORMAT) <= FORMAT_VERSION, "the metadata was written by a newer Stillframe: upgrade this node");
        protections = table(PROTECTIONS, Protection.class);
    }

    <T> MetaTable<T> table(String name, Class<T> rowType) {
        StoredTable<T> table = new StoredTable<>(name);
        initialRows
                .subMap(table.prefix, table.prefix + Character.MAX_VALUE)
                .forEach((key, json) -> table.load(key, Json.fromBytes(json, rowType)));
        return table;
    }

    /** Whether no leader has committed anything yet. */
    boolean isNew() {
        return number(FORMAT) == 0;
    }

    /** The first change ever, which also records the format. */
    Batch firstChanges() {
        return changes().set(FORMAT, FORMAT_VERSION);
    }

    Batch changes() {
        return new Batch();
    }

    /** A counter, or 0 if it was never set. */
    long number(String name) {
        return numbers.rows().getOrDefault(name, 0L);
    }

    /** The counters whose names start so, by the rest of their names. */
    SortedMap<String, Long> numbersUnder(String prefix) {
        SortedMap<String, Long> found = new TreeMap<>();
        numbers.rows().forEach((name, value) -> {
            if (name.startsWith(prefix)) {
                found.put(name.substring(prefix.length()), value);
            }
        });
        return found;
    }

    long gcThreshold() {
        return number(GcThresholdRaiser.THRESHOLD);
    }

    List<Protection> protections() {
        return List.copyOf(protections.rows().values());
    }

    /** Completes once all that is in memory now is durable. */
    CompletableFuture<Void> settled() {
        return lastCommit.copy();
    }

    /** A refusal waits too: it may report a row, such as a job's failure, that the next leader would never see. */
    <R> CompletableFuture<R> onceSettled(CompletableFuture<R> decided) {
        return decided.handle((_, _) -> settled()).thenCompose(durable -> durable.thenCompose(_ -> decided));
    }

    /** The changes of one commit. */
    final class Batch implements Changes {
        private final Map<String, byte @Nullable []> encoded = new LinkedHashMap<>();
        private final List<Runnable> inMemory = new ArrayList<>();
        private long oldestProtected = Long.MAX_VALUE;

        @Override
        public <T> Batch put(MetaTable<T> table, String key, T row) {
            store(table, key, row);
            inMemory.add(() -> StoredTable.of(table).rows.put(key, row));
            return this;
        }

        @Override
        public Batch delete(MetaTable<?> table, String key) {
            store(table, key, null);
            inMemory.add(() -> StoredTable.of(table).rows.remove(key));
            return this;
        }

        @Override
        public Batch protect(Protection protection) {
            oldestProtected = Math.min(oldestProtected, protection.timestamp());
            return put(protections, protection.owner(), protection);
        }

        @Override
        public Batch release(String owner) {
            return delete(protections, owner);
        }

        Batch set(String number, long value) {
            return put(numbers, number, value);
        }

        Batch unset(String number) {
            return delete(numbers, number);
        }

        /** Writes a row that its owner keeps in memory in a form of its own; null deletes it. */
        Batch store(MetaTable<?> table, String key, @Nullable Object row) {
            StoredTable.of(table).otherSpellingsOf(key).forEach(storedKey -> encoded.put(storedKey, null));
            encoded.put(StoredTable.of(table).prefix + key, row == null ? null : Json.toBytes(row));
            return this;
        }

        @Override
        public CompletableFuture<Void> commit() {
            if (oldestProtected < gcThreshold()) {
                return Futures.failed(
                        ErrorCode.TOOOLD,
                        "%s is older than the retained history; the oldest timestamp that works is %s"
                                .formatted(Timestamps.format(oldestProtected), gcThreshold()));
            }
            if (!encoded.isEmpty()) {
                inMemory.forEach(Runnable::run);
                lastCommit = Futures.on(loop, lease.commit(encoded));
            }
            return settled();
        }
    }
}
