package io.stillframe.gateway.cuts;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a new connection may be going on with.
 *
 * @param unlimited whether it may be anything, as when a node has died
 * @param watches of transactions that have had no EXEC
 * @param writes hashes of the commands of transactions whose EXEC came just before a break
 */
public record Suspicion(boolean unlimited, List<Watch> watches, List<Integer> writes) {
    public static final Suspicion NONE = new Suspicion(false, List.of(), List.of());
    public static final Suspicion UNLIMITED = new Suspicion(true, List.of(), List.of());

    /** Half of what a write across groups may have, since an EXEC takes them as conditions. */
    static final int WATCHES_MAX = Limits.TRANSACTION_KEYS_MAX / 2;

    private static final int WATCHED_BYTES_MAX = 256 << 10;
    static final int WRITES_MAX = 4096;

    /** A key, the timestamp after which it must have no version, and the tag that history must still have. */
    public record Watch(Key key, long since, int historyTag) {}

    /** Of too many writes the later ones are kept. The others are known only by their {@link Prints}. */
    static Suspicion ofAll(List<Suspicion> parts) {
        record Watched(Key key, int historyTag) {}
        Map<Watched, Watch> earliest = new LinkedHashMap<>();
        for (Suspicion part : parts) {
            part.watches.forEach(watch -> earliest.merge(
                    new Watched(watch.key, watch.historyTag),
                    watch,
                    (one, other) -> one.since <= other.since ? one : other));
        }
        List<Watch> watches = List.copyOf(earliest.values());
        if (watches.size() > WATCHES_MAX
                || watches.stream().mapToLong(watch -> watch.key.length()).sum() > WATCHED_BYTES_MAX
                || parts.stream().anyMatch(Suspicion::unlimited)) {
            return UNLIMITED;
        }
        List<Integer> writes =
                parts.stream().flatMap(part -> part.writes.stream()).distinct().toList();
        return new Suspicion(
                false, watches, List.copyOf(writes.subList(Math.max(0, writes.size() - WRITES_MAX), writes.size())));
    }
}
