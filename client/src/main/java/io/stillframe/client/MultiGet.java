package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys of any ranges as they were at one timestamp. It reads their newest versions, and then again as of the newest
 * of those. No range has to be sealed for keys of one group, or for old versions on which two rounds of reads agree.
 */
final class MultiGet {
    /**
     * A key that is absent in both rounds could have been written, deleted and collected in between, but not in less
     * than the shortest retention. It is measured in cluster time, since the client's own clock stops in a suspension.
     */
    private static final long AGREEMENT_NANOS_MAX = Duration.ofSeconds(1).toNanos();

    /** From a write's stamp to its latest expiry. */
    private static final long IN_FLIGHT_NANOS_MAX = Limits.RETRY_WINDOW_NANOS + Limits.CLOCK_ALLOWANCE_NANOS;

    private static final int TRIES_MAX = 3;

    private final Dispatcher dispatcher;
    private final SnapshotClock clock;
    private final List<Key> asked;
    private final List<Key> sorted;

    MultiGet(Dispatcher dispatcher, SnapshotClock clock, List<Key> keys) {
        this.dispatcher = dispatcher;
        this.clock = clock;
        asked = keys;
        sorted = keys.stream().sorted().distinct().toList();
    }

    CompletableFuture<List<Version>> read(long asOf) {
        CompletableFuture<ReadRound> round = asOf == Request.LATEST ? readLatest(TRIES_MAX) : readAll(asOf, asOf);
        return round.thenApply(this::asAsked);
    }

    /** A repeated key was read once, but counts each time towards the size of the answer. */
    private List<Version> asAsked(ReadRound round) {
        List<Version> versions = new ArrayList<>(asked.size());
        long bytes = 0;
        for (Key key : asked) {
            versions.add(round.versions[Collections.binarySearch(sorted, key)]);
            bytes += versions.getLast().logicalBytes();
        }
        Validation.checkReply(bytes);
        return Collections.unmodifiableList(versions);
    }

    private CompletableFuture<ReadRound> readLatest(int triesLeft) {
        long startTime = dispatcher.caller.clusterTime();
        return readAll(Request.LATEST, 0)
                .thenCompose(first -> confirm(first, startTime))
                .exceptionallyCompose(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD && triesLeft > 1
                        ? readLatest(triesLeft - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * Another range may yet apply a write that is stamped below the newest version. Once that write has expired, its
     * range shows no newest state without it.
     */
    private CompletableFuture<ReadRound> confirm(ReadRound first, long startTime) {
        long newest = newest(first);
        boolean mayLackAWrite = newest > Math.max(0, startTime - IN_FLIGHT_NANOS_MAX) && !isOneGroup();
        if (!mayLackAWrite && first.cameFromOneRequest()) {
            return CompletableFuture.completedFuture(first);
        }
        first.dropValues();
        return mayLackAWrite
                ? readAtOrAfter(newest)
                : readAll(Request.LATEST, 0).thenCompose(second -> settle(first, second, startTime));
    }

    private boolean isOneGroup() {
        return sorted.getFirst().group().equals(sorted.getLast().group());
    }

    /** The newest version may be older than a short retention, or one that a restore has loaded behind its fence. */
    private CompletableFuture<ReadRound> readAtOrAfter(long timestamp) {
        return readAll(timestamp, 0).exceptionallyCompose(failure -> {
            ErrorCode code = Futures.codeOf(failure);
            return code == ErrorCode.TOOOLD || code == ErrorCode.RESTORING
                    ? readAtClockTime()
                    : CompletableFuture.failedFuture(failure);
        });
    }

    private CompletableFuture<ReadRound> settle(ReadRound first, ReadRound second, long startTime) {
        boolean slow = dispatcher.caller.clusterTime() - startTime > AGREEMENT_NANOS_MAX;
        if (!slow && agree(first.versions, second.versions)) {
            return CompletableFuture.completedFuture(second);
        }
        second.dropValues();
        return slow ? readAtClockTime() : readAtOrAfter(Math.max(newest(first), newest(second)));
    }

    /** Asks only the keys' own ranges for the time, since one that lies between them may be down. */
    private CompletableFuture<ReadRound> readAtClockTime() {
        Map<@Nullable CachedRange, Span> spans = new LinkedHashMap<>();
        for (Key key : sorted) {
            spans.merge(
                    dispatcher.routes.find(key), new Span(key, key.next()), (sofar, last) -> sofar.withEnd(last.end()));
        }
        return Futures.all(spans.values().stream().map(clock::now).toList())
                .thenCompose(times -> readAll(Collections.max(times), 0));
    }

    private static boolean agree(Version[] first, Version[] second) {
        for (int i = 0; i < first.length; i++) {
            if (first[i].timestamp() != second[i].timestamp()) {
                return false;
            }
        }
        return true;
    }

    private static long newest(ReadRound round) {
        return Arrays.stream(round.versions).mapToLong(Version::timestamp).max().orElseThrow();
    }

    private CompletableFuture<ReadRound> readAll(long asOf, long usersTimestamp) {
        return ReadRound.read(dispatcher, sorted, asOf, usersTimestamp);
    }
}
