package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys as one write finds them. A write may test a large value a million times, and each read of it is a copy. So
 * its timestamp and length are remembered, which settle all but the steps whose own size or reply pays for the read.
 */
final class StoredValues {
    static final int ABSENT = -1;
    private static final int LARGE_BYTES = 1 << 10;

    /** A delete and no version at all look alike here, since GC removes deletes at each node's own pace. */
    record Outline(long timestamp, int length, long expires) {}

    private final Function<Key, Version> latest;
    private final Deadlines deadlines;
    private @Nullable Map<Key, Outline> large;
    private @Nullable Version lastRead;

    StoredValues(Function<Key, Version> latest, Deadlines deadlines) {
        this.deadlines = deadlines;
        this.latest = latest;
    }

    Outline outline(Key key) {
        Outline known = large == null ? null : large.get(key);
        if (known != null) {
            return known;
        }
        Version version = read(key);
        byte[] value = version.value();
        Outline outline = value == null
                ? new Outline(0, ABSENT, Version.NEVER)
                : new Outline(version.timestamp(), value.length, version.expires());
        if (outline.length() > LARGE_BYTES) {
            large = large == null ? new HashMap<>() : large;
            large.put(key, outline);
        }
        return outline;
    }

    byte @Nullable [] value(Key key) {
        return read(key).value();
    }

    private Version read(Key key) {
        if (lastRead == null || !lastRead.key().equals(key)) {
            lastRead = deadlines.judge(latest.apply(key));
        }
        return lastRead;
    }
}
