package io.stillframe.storage.lookup;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.run.Stored;
import org.jspecify.annotations.Nullable;

/**
 * A look at a key by a get that may not be answered yet. Until the runs change, every later write of the key is in a memtable, so
 * asking those brings it up to date. It does not rely on the cache, which takes few keys in during a flush. One thread at a time uses it.
 */
public final class Glimpse {
    /** A waiting get is charged about this much. A larger version is left to the cache. */
    private static final int KEPT_BYTES_MAX = 1 << 10;

    private final LatestVersions versions;
    private final Lookups lookups;
    private final Key key;
    private final long hash;

    /** The runs from before the first look. They are only compared, so they need no pin. */
    private final Stored runs;

    private final boolean isCold;
    private @Nullable Version seen;

    Glimpse(LatestVersions versions, Lookups lookups, Key key) {
        this.versions = versions;
        this.lookups = lookups;
        this.key = key;
        this.hash = Row.hash(key);
        this.runs = versions.runs();
        Version cached = versions.findCached(key, hash, runs, null);
        this.isCold = cached == null;
        keep(cached);
    }

    /** Whether memory lacked the key. */
    public boolean isCold() {
        return isCold;
    }

    /**
     * Reads a cold key, and goes on, on a thread of the store's. It gives up at damage, and at whatever would need a thread of its own,
     * such as a large value.
     */
    public void fetch(Runnable then) {
        lookups.start(new Lookups.Request(
                key,
                version -> {
                    keep(version);
                    then.run();
                },
                _ -> then.run(),
                then));
    }

    /** The key's newest version as of this call, or null if that takes a read. */
    public @Nullable Version latest() {
        return versions.findCached(key, hash, runs, seen);
    }

    private void keep(@Nullable Version version) {
        seen = version != null && version.logicalBytes() <= KEPT_BYTES_MAX ? version : null;
    }
}
