package io.stillframe.storage.cache;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Row;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest stored versions of recently read keys. It lies behind the memtables, so the writer never touches it:
 * a table brings it up to date as it is flushed, before it steps aside.
 */
public final class LatestCache {
    private static final int SHARDS_MAX = 256;
    private static final int SHARD_BYTES_MIN = 256 << 10;

    private final CacheShard[] shards;

    public LatestCache(long bytes) {
        shards = new CacheShard[Integer.highestOneBit(Math.clamp(bytes / SHARD_BYTES_MIN, 1, SHARDS_MAX))];
        Arrays.setAll(shards, _ -> new CacheShard(Math.toIntExact(bytes / shards.length)));
    }

    public @Nullable Version get(Key key, long hash) {
        return shard(hash).get(key, hash);
    }

    /** Loads the line of memory that a {@link #get} will need first. The result means nothing. */
    public int touch(long hash) {
        return shard(hash).touch(hash);
    }

    /** Taken before reading what is stored. If it is the same afterwards, the key was not updated in between. */
    public long ticket(long hash) {
        return shard(hash).ticket();
    }

    public void fill(Version version, long hash, long ticket) {
        shard(hash).fill(version, hash, ticket);
    }

    /** Notes that this {@link Row} is about to be its key's newest stored version. */
    public void update(byte[] data, int at) {
        long hash = Row.hashOfKey(data, at);
        shard(hash).update(data, at, hash);
    }

    public void forget(Predicate<Key> isOutdated) {
        for (CacheShard shard : shards) {
            shard.forget(isOutdated);
        }
    }

    private CacheShard shard(long hash) {
        return shards[(int) hash & (shards.length - 1)];
    }
}
