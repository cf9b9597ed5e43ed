package io.stillframe.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Compresses a run of blocks. Level 1 entropy-codes what it cannot match, which shrinks text a good deal but
 * only slows binary values down. So now and then a block is compressed in several ways, to find the
 * quickest that does about as well.
 */
final class Compressor {
    private static final int THOROUGH_LEVEL = 1;

    /** The quickest first. */
    private static final List<Integer> QUICK_LEVELS = List.of(-10, -5, -3, -1);

    private static final int BLOCKS_PER_TRIAL = 128;

    /** Not the very first, so that a small section is compressed only once. */
    private static final int FIRST_TRIAL_BLOCK = 1;

    private static final double QUICK_GROWTH_MAX = 1.05;

    /** Setting one up is a quarter of the work for a block. There are as many as threads ever compressed at once. */
    private static final Deque<Workspace> IDLE = new ConcurrentLinkedDeque<>();

    private int level = THOROUGH_LEVEL;
    private long blocks;

    /** A context, and room for what it makes of an ordinary block. */
    private static final class Workspace {
        private final ZstdCompressCtx context = new ZstdCompressCtx();
        private final byte[] room = new byte[boundOf(Block.SHARED_BYTES_MAX)];

        byte[] compress(byte[] raw, int length, int level) {
            byte[] into = length <= Block.SHARED_BYTES_MAX ? room : new byte[boundOf(length)];
            return Arrays.copyOf(into, context.setLevel(level).compressByteArray(into, 0, into.length, raw, 0, length));
        }
    }

    /** Compresses the start of the array. */
    byte[] compress(byte[] raw, int length) {
        if (blocks++ % BLOCKS_PER_TRIAL != FIRST_TRIAL_BLOCK) {
            return compress(raw, length, level);
        }
        byte[] thorough = compress(raw, length, THOROUGH_LEVEL);
        level = THOROUGH_LEVEL;
        for (int quick : QUICK_LEVELS) {
            if (compress(raw, length, quick).length <= QUICK_GROWTH_MAX * thorough.length) {
                level = quick;
                break;
            }
        }
        return thorough;
    }

    private static byte[] compress(byte[] raw, int length, int level) {
        Workspace workspace = Objects.requireNonNullElseGet(IDLE.poll(), Workspace::new);
        try {
            return workspace.compress(raw, length, level);
        } finally {
            IDLE.push(workspace);
        }
    }

    private static int boundOf(int length) {
        return (int) Zstd.compressBound(length);
    }
}
