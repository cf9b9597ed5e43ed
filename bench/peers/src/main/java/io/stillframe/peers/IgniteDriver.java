package io.stillframe.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Loop;
import io.stillframe.workload.Transfer;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.cache.processor.MutableEntry;
import org.apache.ignite.Ignite;
import org.apache.ignite.IgniteCache;
import org.apache.ignite.IgniteTransactions;
import org.apache.ignite.Ignition;
import org.apache.ignite.cache.CacheEntryProcessor;
import org.apache.ignite.lang.IgniteFuture;
import org.apache.ignite.transactions.Transaction;
import org.apache.ignite.transactions.TransactionConcurrency;
import org.apache.ignite.transactions.TransactionIsolation;

/** Ignite, through the one client node that all drivers of a process share. It gives no timestamps. */
final class IgniteDriver implements BulkLoader.Target {
    private final Loop loop;
    private final IgniteCache<String, Object> cache;
    private final IgniteCache<String, Long> balances;
    private final IgniteTransactions transactions;

    IgniteDriver(Loop loop, List<String> addresses) {
        this.loop = loop;
        Ignite ignite = Ignition.getOrStart(IgniteSettings.client(addresses));
        cache = ignite.cache(IgniteSettings.CACHE);
        balances = ignite.cache(IgniteSettings.BALANCES);
        transactions = ignite.transactions();
    }

    @Override
    public CompletableFuture<Version> get(Key key) {
        return onLoop(cache.getAsync(text(key)), value -> new Version(key, NO_TIMESTAMP, (byte[]) value));
    }

    @Override
    public CompletableFuture<Long> put(Key key, byte[] value) {
        return onLoop(cache.putAsync(text(key), value), _ -> NO_TIMESTAMP);
    }

    @Override
    public CompletableFuture<Long> increment(Key key) {
        return onLoop(cache.invokeAsync(text(key), new Increment()), count -> count);
    }

    /** It locks the keys in their order, so transfers cannot deadlock, and none has to start again. */
    @Override
    public CompletableFuture<OptionalLong> pay(Transfer transfer) {
        SortedMap<String, Long> after = new TreeMap<>();
        transfer.postings().forEach(posting -> after.put(text(posting.key()), posting.amount()));
        return BlockingCalls.call(loop, () -> {
            try (Transaction transaction =
                    transactions.txStart(TransactionConcurrency.PESSIMISTIC, TransactionIsolation.REPEATABLE_READ)) {
                balances.getAll(after.keySet()).forEach((key, before) -> after.merge(key, before, Long::sum));
                long left = after.getOrDefault(text(transfer.payer()), 0L);
                if (left < -Transfer.OPENING_BALANCE) {
                    return OptionalLong.empty();
                }
                balances.putAll(after);
                transaction.commit();
                return OptionalLong.of(left);
            }
        });
    }

    @Override
    public CompletableFuture<Long> balance(Key key, long asOf) {
        return onLoop(balances.getAsync(text(key)), balance -> balance == null ? 0 : balance);
    }

    @Override
    public CompletableFuture<Long> putAll(SortedMap<Key, byte[]> values) {
        SortedMap<String, Object> entries = new TreeMap<>();
        values.forEach((key, value) -> entries.put(text(key), value));
        return onLoop(cache.putAllAsync(entries), _ -> NO_TIMESTAMP);
    }

    /** The client node stays for the next run. */
    @Override
    public void close() {}

    private static String text(Key key) {
        return new String(key.bytes(), ISO_8859_1);
    }

    private <T, R> CompletableFuture<R> onLoop(IgniteFuture<T> call, Function<T, R> convert) {
        CompletableFuture<R> outcome = new CompletableFuture<>();
        call.listen(done -> outcome.completeAsync(() -> convert.apply(done.get()), loop));
        return outcome;
    }

    /** Runs on the key's primary. */
    private static final class Increment implements CacheEntryProcessor<String, Object, Long> {
        private static final long serialVersionUID = 1;

        @Override
        public Long process(MutableEntry<String, Object> entry, Object... unused) {
            long count = entry.getValue() instanceof Long before ? before + 1 : 1;
            entry.setValue(count);
            return count;
        }
    }
}
