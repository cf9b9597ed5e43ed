package io.stillframe.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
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
    private static final Deque<ZstdCompressCtx> IDLE = new ConcurrentLinkedDeque<>();

    private int level = THOROUGH_LEVEL;
    private long blocks;

    /** Compresses the start of one array into the start of another, of {@link #boundOf} or more. Returns the length. */
    int compress(byte[] raw, int length, byte[] into) {
        if (blocks++ % BLOCKS_PER_TRIAL != FIRST_TRIAL_BLOCK) {
            return compress(raw, length, level, into);
        }
        int thoroughBytes = compress(raw, length, THOROUGH_LEVEL, into);
        byte[] trial = new byte[boundOf(length)];
        level = THOROUGH_LEVEL;
        for (int quick : QUICK_LEVELS) {
            if (compress(raw, length, quick, trial) <= QUICK_GROWTH_MAX * thoroughBytes) {
                level = quick;
                break;
            }
        }
        return thoroughBytes;
    }

    private static int compress(byte[] raw, int length, int level, byte[] into) {
        ZstdCompressCtx context = Objects.requireNonNullElseGet(IDLE.poll(), ZstdCompressCtx::new);
        try {
            return context.setLevel(level).compressByteArray(into, 0, into.length, raw, 0, length);
        } finally {
            IDLE.push(context);
        }
    }

    static int boundOf(int length) {
        return (int) Zstd.compressBound(length);
    }
}
