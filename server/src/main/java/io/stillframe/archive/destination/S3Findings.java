package io.stillframe.archive.destination;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What has been found out about a collection's store. A node opens the collection anew for each piece of work, so the
 * process remembers this, though only for an hour: the store behind a name may be replaced.
 */
final class S3Findings {
    private static final Cache<String, S3Findings> BY_URI = Caffeine.newBuilder()
            .maximumSize(256)
            .expireAfterWrite(Duration.ofHours(1))
            .executor(Runnable::run)
            .build();

    volatile boolean honoursConditions;
    volatile boolean lacksBatchDeletes;

    /** The folders whose first names have come in order. */
    final Set<String> sortedFolders = ConcurrentHashMap.newKeySet();

    /** Listed, though they hold no file. */
    final Set<String> emptyFolders = ConcurrentHashMap.newKeySet();

    static S3Findings of(S3Location location) {
        return BY_URI.get(location.uri(), _ -> new S3Findings());
    }
}
