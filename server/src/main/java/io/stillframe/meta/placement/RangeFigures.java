package io.stillframe.meta.placement;

import io.stillframe.protocol.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a range's leaseholder has measured.
 *
 * @param lagging members that are down or far behind
 * @param load requests a second, with large writes counted by their size
 * @param splitKey where it should split, if it is too large, or too busy in a way that a split would help
 * @param awaitsLoad whether a restore or an import has yet to fill it. It looks small and cold then, and is neither
 */
public record RangeFigures(
        List<Integer> lagging,
        long bytes,
        long load,
        @Nullable Key splitKey,
        boolean awaitsLoad) {
    public static final RangeFigures UNKNOWN = new RangeFigures(List.of(), 0, 0, null, false);

    public boolean measured() {
        return this != UNKNOWN;
    }
}
