package io.stillframe.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A correct store that answers at once, for tests to break by overriding. */
class MemoryStore implements Driver {
    final TreeMap<Key, TreeMap<Long, Version>> history = new TreeMap<>();
    final Map<Key, Long> counters = new HashMap<>();
    long clock;

    synchronized Version read(Key key, long asOf) {
        Map.Entry<Long, Version> entry =
                history.getOrDefault(key, new TreeMap<>()).floorEntry(asOf);
        return entry == null ? Version.absent(key) : entry.getValue();
    }

    @Override
    public synchronized CompletableFuture<Version> get(Key key) {
        return completedFuture(read(key, clock));
    }

    @Override
    public synchronized CompletableFuture<Long> put(Key key, byte[] value) {
        clock++;
        history.computeIfAbsent(key, _ -> new TreeMap<>()).put(clock, new Version(key, clock, value));
        return completedFuture(clock);
    }

    @Override
    public synchronized CompletableFuture<List<Version>> multiGet(List<Key> keys) {
        return completedFuture(keys.stream().map(key -> read(key, clock)).toList());
    }

    @Override
    public CompletableFuture<List<Version>> scan(Span span, Direction direction) {
        return scan(span).thenApply(direction::arrange);
    }

    private synchronized CompletableFuture<List<Version>> scan(Span span) {
        return multiGet(List.copyOf(history.subMap(span.start(), span.end()).keySet()));
    }

    @Override
    public synchronized CompletableFuture<Long> now() {
        return completedFuture(clock);
    }

    @Override
    public synchronized CompletableFuture<Version> getAsOf(Key key, long timestamp) {
        return completedFuture(read(key, timestamp));
    }

    @Override
    public synchronized CompletableFuture<OptionalLong> putIfVersion(Key key, byte[] value, long timestamp) {
        return read(key, clock).timestamp() == timestamp
                ? put(key, value).thenApply(OptionalLong::of)
                : completedFuture(OptionalLong.empty());
    }

    @Override
    public synchronized CompletableFuture<OptionalLong> deleteIfVersion(Key key, long timestamp) {
        if (read(key, clock).timestamp() != timestamp) {
            return completedFuture(OptionalLong.empty());
        }
        history.remove(key);
        return completedFuture(OptionalLong.of(++clock));
    }

    @Override
    public synchronized CompletableFuture<Long> increment(Key key) {
        return completedFuture(counters.merge(key, 1L, Long::sum));
    }

    @Override
    public synchronized CompletableFuture<List<Long>> transfer(Key from, Key to, long amount) {
        return completedFuture(
                List.of(counters.merge(from, -amount, Long::sum), counters.merge(to, amount, Long::sum)));
    }

    @Override
    public synchronized CompletableFuture<OptionalLong> pay(Transfer transfer) {
        return counters.getOrDefault(transfer.payer(), 0L) < transfer.balanceNeeded()
                ? completedFuture(OptionalLong.empty())
                : post(transfer);
    }

    synchronized CompletableFuture<OptionalLong> post(Transfer transfer) {
        transfer.postings().forEach(posting -> counters.merge(posting.key(), posting.amount(), Long::sum));
        return completedFuture(OptionalLong.of(counters.get(transfer.payer())));
    }

    @Override
    public synchronized CompletableFuture<Long> balance(Key key, long asOf) {
        return completedFuture(counters.getOrDefault(key, 0L));
    }

    @Override
    public void close() {}
}
