package io.stillframe.archive;

import com.github.luben.zstd.ZstdCompressCtx;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Compresses a run of blocks. Level 1 entropy-codes what it cannot match, which shrinks text a good deal but
 * only slows binary values down. So now and then a block is compressed both ways, to see which kind these are.
 */
final class Compressor {
    private static final int THOROUGH_LEVEL = 1;
    private static final int QUICK_LEVEL = -1;
    private static final int BLOCKS_PER_TRIAL = 32;

    /** Not the very first, so that a small section is compressed only once. */
    private static final int FIRST_TRIAL_BLOCK = 3;

    private static final double QUICK_GROWTH_MAX = 1.03;

    /** Setting one up is a quarter of the work for a block. There are as many as threads ever compressed at once. */
    private static final Deque<ZstdCompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedDeque<>();

    private int level = THOROUGH_LEVEL;
    private long blocks;

    byte[] compress(byte[] raw) {
        if (blocks++ % BLOCKS_PER_TRIAL != FIRST_TRIAL_BLOCK) {
            return compress(raw, level);
        }
        byte[] thorough = compress(raw, THOROUGH_LEVEL);
        boolean quickIsEnough = compress(raw, QUICK_LEVEL).length <= QUICK_GROWTH_MAX * thorough.length;
        level = quickIsEnough ? QUICK_LEVEL : THOROUGH_LEVEL;
        return thorough;
    }

    private static byte[] compress(byte[] raw, int level) {
        ZstdCompressCtx context = Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), ZstdCompressCtx::new);
        try {
            return context.setLevel(level).compress(raw);
        } finally {
            IDLE_CONTEXTS.push(context);
        }
    }
}
