package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The newest versions of recently read keys. It always agrees with the engine: a batch appears here at the same
 * instant as there, whole.
 *
 * <p>The shards are updated one key at a time, after the engine's write. To hide that, the batch is announced first,
 * and from the moment the engine's sequence moves, readers look in the batch before the shards. Invalidating its keys
 * beforehand would be simpler, but the hottest keys are in every batch, and would be missing half the time.
 */
final class LatestCache {
    private static final int SHARDS_MAX = 256;
    private static final int SHARD_BYTES_MIN = 256 << 10;
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private final CacheShard[] shards;
    private final LongSupplier engineSequence;
    private volatile @Nullable Committing committing;

    private record Committing(long sequenceBefore, Map<Key, Version> newest, boolean clears) {}

    LatestCache(long bytes, LongSupplier engineSequence) {
        this.engineSequence = engineSequence;
        shards = new CacheShard[Integer.highestOneBit(Math.clamp(bytes / SHARD_BYTES_MIN, 1, SHARDS_MAX))];
        Arrays.setAll(shards, _ -> new CacheShard(Math.toIntExact(bytes / shards.length)));
    }

    @Nullable
    Version get(Key key) {
        Committing batch = committing;
        if (batch != null) {
            Version version = batch.newest().get(key);
            if ((version != null || batch.clears()) && engineSequence.getAsLong() != batch.sequenceBefore()) {
                return version;
            }
        }
        long hash = hash(key);
        return shard(hash).get(key, hash);
    }

    /** Taken before reading the engine. If it is the same afterwards, no commit to the key finished in between. */
    long ticket(Key key) {
        long hash = hash(key);
        return shard(hash).ticket(hash);
    }

    void fill(Version version, long ticket) {
        long hash = hash(version.key());
        shard(hash).fill(version, hash, ticket);
    }

    /**
     * Commits writes that give these keys these newest versions. One that clears a span empties the whole cache, which
     * has no order to find the span by.
     */
    void commit(Engine.Writes writes, Map<Key, Version> newest, boolean clears) {
        committing = new Committing(engineSequence.getAsLong(), newest, clears);
        writes.commit();
        if (clears) {
            for (CacheShard shard : shards) {
                shard.clear();
            }
        } else {
            for (Version version : newest.values()) {
                long hash = hash(version.key());
                shard(hash).update(version, hash);
            }
        }
        committing = null;
    }

    private CacheShard shard(long hash) {
        return shards[(int) hash & (shards.length - 1)];
    }

    /** {@link Key#hashCode} collides too often on binary keys. */
    private static long hash(Key key) {
        CRC32C checksum = new CRC32C();
        checksum.update(key.bytes());
        return checksum.getValue() * GOLDEN_RATIO;
    }
}
