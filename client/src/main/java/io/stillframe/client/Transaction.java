package io.stillframe.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of the code given to {@link StillframeClient#run}. Its reads see one snapshot, and its own writes. Those stay
 * here until the code returns. One thread at a time may use it, and only until then.
 */
public final class Transaction {
    private static final int PAGE_ROWS_MAX = 10_000;
    private static final long PAUSE_MILLIS_MAX = 250;

    /** How a caller's thread waits. */
    interface Blocking {
        <T extends @Nullable Object> T await(CompletableFuture<T> future);

        /** Waits through an interrupt. */
        Response.Written write(Write write);
    }

    private final AsyncClient client;
    private final Blocking blocking;
    private final Map<Key, Version> read = new LinkedHashMap<>();
    private final List<Span> scanned = new ArrayList<>();
    private final NavigableMap<Key, List<Step>> written = new TreeMap<>();
    private final long startNanos;
    private long timestamp;
    private boolean ended;

    /** Of the scanned rows. Its expiry changes a span without a version, so it needs a condition of its own. */
    private @Nullable Version firstToExpire;

    private Transaction(AsyncClient client, Blocking blocking) {
        this.client = client;
        this.blocking = blocking;
        startNanos = client.loop.nanoTime();
    }

    static <T extends @Nullable Object> T run(
            AsyncClient client, Blocking blocking, RandomGenerator random, Function<Transaction, T> code) {
        long endNanos = client.loop.nanoTime() + client.options.timeout().toNanos();
        RunLine.Place place = null;
        try {
            for (int runs = 1; ; runs++) {
                Transaction transaction = new Transaction(client, blocking);
                long interruptions = client.attachments.interruptions();
                T result;
                try {
                    result = code.apply(transaction);
                } catch (StillframeException failure) {
                    if (client.attachments.isFromInterruption(failure, interruptions)
                            && client.loop.nanoTime() - endNanos < 0) {
                        continue;
                    }
                    throw failure;
                } finally {
                    transaction.ended = true;
                }
                if (transaction.written.isEmpty()) {
                    return result;
                }
                boolean ranInTurn = place != null;
                if (place == null && client.runLine.wouldBeSpoiltBy(transaction)) {
                    place = transaction.joinLine();
                    transaction.awaitTurn(place, endNanos);
                }
                if (blocking.write(transaction.toWrite()).applied()) {
                    return result;
                }
                if (place != null && ranInTurn) {
                    // It has lost to a write that takes no turns, and may do so for ever.
                    place.leave();
                    long pauseNanos = random.nextLong(
                            Operation.backoff(runs, PAUSE_MILLIS_MAX).toNanos());
                    blocking.await(client.pause(Duration.ofNanos(pauseNanos)));
                }
                if (place == null || place.isLeft()) {
                    place = transaction.joinLine();
                }
                if (!transaction.awaitTurn(place, endNanos)) {
                    throw new StillframeException(
                            ErrorCode.UNAVAILABLE,
                            "nothing was written: others changed what the transaction read in each of its %d runs. Read less, or use increment"
                                    .formatted(runs));
                }
            }
        } finally {
            if (place != null) {
                place.leave();
            }
        }
    }

    private RunLine.Place joinLine() {
        return client.runLine.join(this, Duration.ofNanos(client.loop.nanoTime() - startNanos));
    }

    /** Returns whether it came in time. */
    private boolean awaitTurn(RunLine.Place place, long endNanos) {
        long leftNanos = endNanos - client.loop.nanoTime();
        return leftNanos > 0 && blocking.await(client.pauseUntil(place.turn, Duration.ofNanos(leftNanos)));
    }

    /** Whether it writes a key that the other has read or scanned. Both must have ended. */
    boolean spoils(Transaction other) {
        return written.keySet().stream().anyMatch(other.read::containsKey)
                || other.scanned.stream().anyMatch(span -> {
                    Key first = written.ceilingKey(span.start());
                    return first != null && span.contains(first);
                });
    }

    /** The key's value, or null if it has none. */
    public byte @Nullable [] get(Key key) {
        return multiGet(List.of(key)).getFirst().value();
    }

    /** One version for each key, in the order given. One that this transaction has written has timestamp 0, and after a put no deadline yet. */
    public List<Version> multiGet(List<Key> keys) {
        requireRunning();
        List<Key> unread = keys.stream()
                .filter(key -> !read.containsKey(key) && !isOverwritten(key))
                .map(Transaction::copy)
                .toList();
        if (!unread.isEmpty()) {
            List<Version> found = blocking.await(client.multiGet(unread, timestamp(unread.getFirst())));
            for (int i = 0; i < unread.size(); i++) {
                read.put(unread.get(i), found.get(i));
            }
        }
        return keys.stream()
                .map(key -> withOwnWrites(key, read.getOrDefault(key, Version.absent(key))))
                .toList();
    }

    /**
     * The span's first live keys. There are fewer than the limit only if the span has no more. The transaction commits only if
     * nobody has meanwhile set or deleted a key in the part of the span that this has covered.
     */
    public List<Version> scan(Span span, int limit) {
        return scan(span, limit, Direction.FORWARD);
    }

    /** The same. In reverse it gives the span's last live keys, in falling order. */
    public List<Version> scan(Span span, int limit, Direction direction) {
        requireRunning();
        List<Version> rows = new ArrayList<>();
        Span rest = span;
        do {
            ScanPage page = blocking.await(client.scan(
                    rest, timestamp(rest.start()), Math.min(limit - rows.size(), PAGE_ROWS_MAX), direction));
            Key resume = page.resume();
            rows.addAll(direction.arrange(withOwnWrites(page.rows(), direction.covered(rest, resume))));
            rest = resume == null ? null : direction.rest(rest, resume);
        } while (rest != null && rows.size() < limit);
        Span covered = new Span(copy(span.start()), copy(span.end()));
        if (rows.size() >= limit) {
            Key last = rows.get(limit - 1).key();
            covered = direction.covered(covered, direction == Direction.FORWARD ? last.next() : copy(last));
        }
        if (covered.start().isEmpty()) {
            scanned.add(covered);
        } else {
            Span.append(scanned, covered);
        }
        return List.copyOf(rows.subList(0, Math.min(limit, rows.size())));
    }

    public void put(Key key, byte[] value) {
        overwrite(Step.put(copy(key), value.clone()));
    }

    /** Sets a value that expires once the lifetime has passed from the commit. */
    public void put(Key key, byte[] value, Duration lifetime) {
        overwrite(Step.put(copy(key), value.clone(), Lifetime.of(lifetime)));
    }

    public void delete(Key key) {
        overwrite(Step.delete(copy(key)));
    }

    /**
     * Adds to a decimal integer without reading it, so that others' changes of the key cause no further run. If the key
     * holds anything else, the transaction fails with {@link ErrorCode#ERR}.
     */
    public void increment(Key key, long delta) {
        requireRunning();
        Key own = copy(key);
        written.computeIfAbsent(own, unused -> new ArrayList<>()).add(new Step.Increment(own, delta));
    }

    private void overwrite(Step step) {
        requireRunning();
        written.put(step.key(), new ArrayList<>(List.of(step)));
    }

    private boolean isOverwritten(Key key) {
        List<Step> steps = written.get(key);
        return steps != null && steps.getFirst() instanceof Step.Set;
    }

    /** The first key's range gives the time, so no range that the transaction does not touch can hold it up. */
    private long timestamp(Key first) {
        if (timestamp == 0) {
            timestamp = ((Response.Done) blocking.await(client.send(new Request.Time(first, true)))).timestamp();
        }
        return timestamp;
    }

    private List<Version> withOwnWrites(List<Version> stored, Span covered) {
        Map<Key, Version> rows = new TreeMap<>();
        written.tailMap(covered.start(), true).keySet().stream()
                .takeWhile(covered::contains)
                .map(Transaction::copy)
                .forEach(key -> rows.put(key, Version.absent(key)));
        for (Version row : stored) {
            rows.put(row.key(), row);
            if (row.hasDeadline() && (firstToExpire == null || row.expires() < firstToExpire.expires())) {
                firstToExpire = new Version(copy(row.key()), row.timestamp(), new byte[0], row.expires());
            }
        }
        return rows.values().stream()
                .map(row -> withOwnWrites(row.key(), row))
                .filter(Version::isLive)
                .toList();
    }

    private Version withOwnWrites(Key key, Version stored) {
        List<Step> steps = written.getOrDefault(key, List.of());
        byte[] value = stored.value();
        for (Step step : steps) {
            value = step instanceof Step.Set set ? set.value() : sum(value, (Step.Increment) step);
        }
        return new Version(
                key,
                steps.isEmpty() ? stored.timestamp() : 0,
                value == null ? null : value.clone(),
                isOverwritten(key) ? Version.NEVER : stored.expires());
    }

    private static byte[] sum(byte @Nullable [] value, Step.Increment increment) {
        try {
            return Long.toString(Math.addExact(
                            Step.Increment.integerIn(value).orElseThrow(ArithmeticException::new), increment.delta()))
                    .getBytes(US_ASCII);
        } catch (ArithmeticException e) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the value of '" + increment.key() + "' is not an integer, or the increment would overflow");
        }
    }

    private Write toWrite() {
        List<Condition> conditions = new ArrayList<>(read.size());
        read.forEach((key, version) -> conditions.add(
                version.isLive()
                        ? new Condition.HasVersion(key, version.timestamp())
                        : new Condition.UnchangedSince(key, timestamp)));
        if (firstToExpire != null) {
            conditions.add(new Condition.HasVersion(firstToExpire.key(), firstToExpire.timestamp()));
        }
        return new Write(
                        conditions,
                        written.values().stream().flatMap(List::stream).toList(),
                        false)
                .withScans(scanned.stream()
                        .distinct()
                        .map(span -> new Scanned(span, timestamp))
                        .toList());
    }

    private void requireRunning() {
        if (ended) {
            throw new IllegalStateException("a transaction can be used only until the code given to run returns");
        }
    }

    private static Key copy(Key key) {
        return Key.of(key.bytes().clone());
    }
}
