package io.stillframe.archive.read;

import io.stillframe.archive.format.Block;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.ReadAhead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Shares one reader's memory for fetched bytes among the backups of its chain.
 *
 * <p>A backup takes its size over its share in requests, and the sum of those is least if the shares go by the square roots
 * of the sizes. Memory first makes requests large, and only then early. See journal/chain-reader.md.
 */
public final class ReadAheadShares {
    /** So many may always be open at once. Any more are paid for out of the memory for fetched bytes. */
    static final int OPEN_BACKUPS = 48;
    /** An open backup holds a block and a part of its catalog. */
    private static final long BYTES_PER_OPEN_BACKUP = 160 << 10;

    private static final long BYTES_LEAST = 4 << 20;

    /** Takes a file of the usual size in one request. */
    private static final int FETCH_BYTES_MAX = 9 << 20;

    /** Given the memory, no request is smaller, unless its section ends. */
    private static final int FETCH_BYTES_MIN = 1 << 20;

    /** Requests may be this small, if that lets them all be early. */
    private static final int EARLY_FETCH_BYTES_MIN = 512 << 10;

    private ReadAheadShares() {}

    /** What a reader gets if it names no amount. A long chain gets up to twice as much, or each request would be one block. */
    public static long bytesLeast(int backups) {
        return Math.min(2 * BYTES_LEAST, BYTES_LEAST + (backups - 1L) * 2 * Block.SHARED_BYTES_MAX);
    }

    /** As much as is of use for a large full and small incrementals. */
    public static long bytesWanted(int backups) {
        return 2 * (FETCH_BYTES_MAX + (backups - 1L) * FETCH_BYTES_MIN);
    }

    /** What a reader holds beside the memory that it is given. */
    public static long bytesOfOpen(int backups) {
        return Math.min(backups, OPEN_BACKUPS) * BYTES_PER_OPEN_BACKUP;
    }

    /** What would be left of these bytes for fetching. It may be negative. */
    static long leftIfAllAreOpen(int backups, int paidFor, long bytes) {
        return bytes - Math.max(0, backups - paidFor) * BYTES_PER_OPEN_BACKUP;
    }

    /** What some of a chain's backups get of its bytes: half goes by their sizes, and half by their number, so that small ones can work too. */
    static long partFor(List<Manifest> some, List<Manifest> all, long bytes) {
        double bySize =
                Arrays.stream(rootsOf(some)).sum() / Arrays.stream(rootsOf(all)).sum();
        return (long) (bytes * (bySize + (double) some.size() / all.size()) / 2);
    }

    /** One for each of the backups, which together hold at most these bytes. */
    static List<ReadAhead> of(List<Manifest> backups, long bytes) {
        double[] roots = rootsOf(backups);
        double sum = Arrays.stream(roots).sum();
        double largest = Arrays.stream(roots).max().orElse(1);
        long ifAllEarly = (bytes / 2 - FETCH_BYTES_MAX) / Math.max(1, roots.length - 1);
        long least = ifAllEarly < EARLY_FETCH_BYTES_MIN ? FETCH_BYTES_MIN : Math.min(ifAllEarly, FETCH_BYTES_MIN);
        int[] sizes = Arrays.stream(roots)
                .mapToInt(root -> (int) Math.max((double) least, FETCH_BYTES_MAX * root / largest))
                .toArray();
        if (totalOf(sizes) > bytes) {
            Arrays.setAll(sizes, i -> (int) Math.min(sizes[i], bytes * roots[i] / sum));
        }
        long spare = bytes - totalOf(sizes);
        List<ReadAhead> shares = new ArrayList<>();
        for (int size : sizes) {
            boolean early = size >= least && size <= spare;
            spare -= early ? size : 0;
            shares.add(new ReadAhead(size, early));
        }
        return shares;
    }

    private static long totalOf(int[] sizes) {
        return Arrays.stream(sizes).asLongStream().sum();
    }

    private static double[] rootsOf(List<Manifest> backups) {
        return backups.stream()
                .mapToDouble(backup -> Math.sqrt((double) Math.max(1, backup.storedBytes())))
                .toArray();
    }
}
