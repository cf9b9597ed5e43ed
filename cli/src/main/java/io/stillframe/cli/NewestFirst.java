package io.stillframe.cli;

import io.stillframe.protocol.Version;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One key's versions, newest first, from a source that gives them in any order and may repeat them. If they outgrow the
 * memory, it reads the source again for the older ones.
 */
final class NewestFirst implements Iterator<Version> {
    private static final int OVERHEAD_BYTES = 192;

    private final Consumer<Consumer<Version>> source;
    private final long bytesMax;
    private final NavigableMap<Long, Version> held = new TreeMap<>();
    private long heldBytes;
    private long left;

    /** The newest timestamp that did not fit, or 0. */
    private long dropped = Long.MAX_VALUE;

    NewestFirst(Consumer<Consumer<Version>> source, long limit, long bytesMax) {
        this.source = source;
        this.left = limit;
        this.bytesMax = bytesMax;
    }

    @Override
    public boolean hasNext() {
        if (held.isEmpty() && dropped > 0 && left > 0) {
            long newest = dropped;
            dropped = 0;
            source.accept(version -> {
                if (dropped < version.timestamp() && version.timestamp() <= newest) {
                    hold(version);
                }
            });
        }
        return !held.isEmpty();
    }

    @Override
    public Version next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        left--;
        return release(held.pollLastEntry().getValue());
    }

    private void hold(Version version) {
        if (held.put(version.timestamp(), version) == null) {
            heldBytes += version.logicalBytes() + OVERHEAD_BYTES;
        }
        while (held.size() > left || (heldBytes > bytesMax && held.size() > 1)) {
            dropped = release(held.pollFirstEntry().getValue()).timestamp();
        }
    }

    private Version release(Version version) {
        heldBytes -= version.logicalBytes() + OVERHEAD_BYTES;
        return version;
    }
}
