package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads for commands that return no values, and so must work however large those are. Keys whose values do not fit in
 * one reply are read in pieces, one after another and all as of one timestamp. Only their outlines are kept.
 */
final class Outlines {
    /** So many of the largest keys and values fit in one reply. */
    static final int KEYS_THAT_FIT = Limits.REQUEST_BYTES_MAX / (Limits.KEY_BYTES_MAX + Limits.VALUE_BYTES_MAX);

    private static final int SHRINK_DIVISOR = 4;

    /** A version whose value may have been left out, and the summary of the whole one, which is null for a delete. */
    record Outline(Version version, Step.Inspect.@Nullable Summary summary) {
        static List<Outline> whole(List<Version> versions) {
            return versions.stream()
                    .map(version -> new Outline(version, Step.Inspect.Summary.of(version)))
                    .toList();
        }

        static List<Version> versions(List<Outline> outlines) {
            return outlines.stream().map(Outline::version).toList();
        }
    }

    private final Backend backend;
    private final List<Key> keys;
    private final long asOf;
    private final List<Outline> found = new ArrayList<>();

    private Outlines(Backend backend, List<Key> keys, long asOf) {
        this.backend = backend;
        this.keys = keys;
        this.asOf = asOf;
    }

    /** The newest version of each key, from one snapshot. The values may have been left out. */
    static CompletableFuture<List<Version>> newest(Backend backend, List<Key> keys) {
        return backend.get(keys, Request.LATEST)
                .exceptionallyCompose(failure -> fewerMayFit(failure, keys.size())
                        ? backend.now(keys)
                                .thenCompose(now -> asOf(backend, keys, now))
                                .thenApply(Outline::versions)
                        : CompletableFuture.failedFuture(failure));
    }

    /** For keys that are known to be too many for one reply. */
    static CompletableFuture<List<Outline>> asOf(Backend backend, List<Key> keys, long asOf) {
        return new Outlines(backend, keys, asOf).readRest(fewer(keys.size()));
    }

    /**
     * For each key, a timestamp after which it has no version yet. A key without a value gets a time as of which it
     * was read, since only that tells whether a later delete could have been collected. The time of an old delete would
     * not do: once that is collected, it looks like a watch that has outlasted the history.
     */
    static CompletableFuture<long[]> unchangedSince(Backend backend, List<Key> keys) {
        return newest(backend, keys).thenCompose(versions -> {
            long[] timestamps = versions.stream()
                    .mapToLong(version -> version.isLive() ? version.timestamp() : 0)
                    .toArray();
            List<Key> absent = versions.stream()
                    .filter(version -> !version.isLive())
                    .map(Version::key)
                    .toList();
            if (absent.isEmpty()) {
                return CompletableFuture.completedFuture(timestamps);
            }
            // The read keeps a write that is still on its way from landing, unseen, below that time.
            return backend.now(absent)
                    .thenCompose(now -> new Outlines(backend, absent, now)
                            .readRest(absent.size())
                            .thenApply(_ -> Arrays.stream(timestamps)
                                    .map(timestamp -> timestamp == 0 ? now : timestamp)
                                    .toArray()));
        });
    }

    private CompletableFuture<List<Outline>> readRest(int keysAtOnce) {
        List<Key> piece = keys.subList(found.size(), Math.min(found.size() + keysAtOnce, keys.size()));
        if (piece.isEmpty()) {
            return CompletableFuture.completedFuture(found);
        }
        return backend.get(piece, asOf)
                .thenApply(versions -> keep(versions, keysAtOnce))
                .exceptionallyCompose(failure -> fewerMayFit(failure, piece.size())
                        ? CompletableFuture.completedFuture(fewer(piece.size()))
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(this::readRest);
    }

    /** Returns how many keys to read next. */
    private int keep(List<Version> versions, int keysAtOnce) {
        long bytes = 0;
        for (Version version : versions) {
            bytes += version.logicalBytes();
            found.add(new Outline(version.outline(), Step.Inspect.Summary.of(version)));
        }
        return bytes < Limits.VALUE_BYTES_MAX ? Math.min(2 * keysAtOnce, keys.size()) : keysAtOnce;
    }

    private static boolean fewerMayFit(Throwable failure, int keyCount) {
        return Futures.codeOf(failure) == ErrorCode.TOOLARGE && keyCount > KEYS_THAT_FIT;
    }

    private static int fewer(int keyCount) {
        return Math.max(KEYS_THAT_FIT, keyCount / SHRINK_DIVISOR);
    }
}
