package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads keys of any ranges from one snapshot. If two rounds of reads agree, every key had its version in the instant
 * between them, and no range had to be sealed. Otherwise it reads once more, as of the newest version seen.
 */
final class MultiGet {
    /**
     * A key that is absent in both rounds could have been written, deleted and collected in between, but not in less
     * than the shortest retention.
     */
    private static final long AGREEMENT_NANOS_MAX = Duration.ofSeconds(1).toNanos();

    private static final int TRIES_MAX = 3;

    private final Dispatcher dispatcher;
    private final SnapshotClock clock;
    private final List<Key> asked;
    private final List<Key> sorted;

    /** Versions in key order, and how many requests they came from. */
    private record Round(List<Version> versions, int requests) {
        long newest() {
            return versions.stream().mapToLong(Version::timestamp).max().orElseThrow();
        }
    }

    /** Each range limits only its own part, and reads a repeated key once. */
    private static final class ReplySize {
        private long bytes;

        List<Version> add(List<Version> versions) {
            bytes += versions.stream().mapToLong(Version::logicalBytes).sum();
            Validation.checkReply(bytes);
            return versions;
        }
    }

    MultiGet(Dispatcher dispatcher, SnapshotClock clock, List<Key> keys) {
        this.dispatcher = dispatcher;
        this.clock = clock;
        asked = keys;
        sorted = keys.stream().sorted().distinct().toList();
    }

    CompletableFuture<List<Version>> read(long asOf) {
        CompletableFuture<Round> round = asOf == Request.LATEST ? readLatest(TRIES_MAX) : readAll(asOf, asOf);
        return round.thenApply(found -> new ReplySize()
                .add(asked.stream()
                        .map(key -> found.versions.get(Collections.binarySearch(sorted, key)))
                        .toList()));
    }

    private CompletableFuture<Round> readLatest(int triesLeft) {
        long startNanos = dispatcher.loop.nanoTime();
        return readAll(Request.LATEST, 0)
                .thenCompose(first -> first.requests == 1
                        ? CompletableFuture.completedFuture(first)
                        : readAll(Request.LATEST, 0).thenCompose(second -> settle(first, second, startNanos)))
                .exceptionallyCompose(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD && triesLeft > 1
                        ? readLatest(triesLeft - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Round> settle(Round first, Round second, long startNanos) {
        if (dispatcher.loop.nanoTime() - startNanos > AGREEMENT_NANOS_MAX) {
            return readAtClockTime();
        }
        if (agree(first.versions, second.versions)) {
            return CompletableFuture.completedFuture(second);
        }
        return readAll(Math.max(first.newest(), second.newest()), 0);
    }

    private CompletableFuture<Round> readAtClockTime() {
        Span span = new Span(sorted.getFirst(), sorted.getLast().next());
        return clock.now(span).thenCompose(timestamp -> readAll(timestamp, 0));
    }

    private static boolean agree(List<Version> first, List<Version> second) {
        for (int i = 0; i < first.size(); i++) {
            if (first.get(i).timestamp() != second.get(i).timestamp()) {
                return false;
            }
        }
        return true;
    }

    private CompletableFuture<Round> readAll(long asOf, long usersTimestamp) {
        return read(sorted, asOf, usersTimestamp, new ReplySize());
    }

    /** Sends one request for each run of keys that the cache puts in one range, and divides again if it was wrong. */
    private CompletableFuture<Round> read(List<Key> keys, long asOf, long usersTimestamp, ReplySize size) {
        List<CompletableFuture<Round>> parts = new ArrayList<>();
        for (List<Key> run : runsOf(keys)) {
            Request get = new Request.Get(run, asOf);
            parts.add(dispatcher
                    .submit(new RepeatableOperation<>(dispatcher, get, usersTimestamp, Function.identity()))
                    .thenCompose(response -> response instanceof Response.Values(var versions)
                            ? CompletableFuture.completedFuture(new Round(size.add(versions), 1))
                            : read(run, asOf, usersTimestamp, size)));
        }
        return parts.size() == 1 ? parts.getFirst() : Futures.all(parts).thenApply(MultiGet::join);
    }

    private List<List<Key>> runsOf(List<Key> keys) {
        List<List<Key>> runs = new ArrayList<>();
        int start = 0;
        while (start < keys.size()) {
            CachedRange range = dispatcher.routes.find(keys.get(start));
            int end = start + 1;
            while (end < keys.size() && dispatcher.routes.find(keys.get(end)) == range) {
                end++;
            }
            runs.add(keys.subList(start, end));
            start = end;
        }
        return runs;
    }

    private static Round join(List<Round> parts) {
        return new Round(
                parts.stream().flatMap(part -> part.versions.stream()).toList(),
                parts.stream().mapToInt(Round::requests).sum());
    }
}
