package io.stillframe.gateway.cuts;

import io.stillframe.protocol.Key;
import java.util.List;

/**
 * What a new connection may be going on with.
 *
 * @param unlimited whether it may be anything, as when a node has died
 * @param watches of transactions that have had no EXEC
 * @param writes hashes of the commands of transactions whose EXEC came, but whose replies may not have arrived
 */
public record Suspicion(boolean unlimited, List<Watch> watches, List<Integer> writes) {
    public static final Suspicion NONE = new Suspicion(false, List.of(), List.of());
    public static final Suspicion UNLIMITED = new Suspicion(true, List.of(), List.of());

    static final int WATCHES_MAX = 256;
    static final int WRITES_MAX = 4096;

    /** A key, the timestamp after which it must have no version, and the tag that history must still have. */
    public record Watch(Key key, long since, int historyTag) {}

    /** Stands for a transaction with this first write, and this many WATCH commands before it. */
    public static int hashUnder(int watchCount, int firstWrite) {
        return firstWrite + watchCount;
    }

    /** A library sends commands again at once, so of too many writes the later ones are kept. */
    static Suspicion ofAll(List<Suspicion> parts) {
        List<Watch> watches =
                parts.stream().flatMap(part -> part.watches.stream()).distinct().toList();
        if (watches.size() > WATCHES_MAX || parts.stream().anyMatch(Suspicion::unlimited)) {
            return UNLIMITED;
        }
        List<Integer> writes =
                parts.stream().flatMap(part -> part.writes.stream()).distinct().toList();
        return new Suspicion(
                false, watches, List.copyOf(writes.subList(Math.max(0, writes.size() - WRITES_MAX), writes.size())));
    }
}
