package io.stillframe.storage.run;

import io.stillframe.storage.row.Bytes;
import java.lang.ref.Cleaner;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4JNIFastResetCompressor;

/**
 * Compresses one segment's blocks with LZ4. Most of that time goes to looking for matches at every byte of values that
 * have none. Looking less often halves it, but costs text a fifth more space. So now and then a block is compressed in both
 * ways, and the next ones go the quick way if that did about as well. See {@code journal/restore-speed.md}.
 */
public final class BlockCompressor {
    private static final int QUICK_ACCELERATION = 7;
    private static final double QUICK_GROWTH_MAX = 1.02;
    private static final int BLOCKS_PER_TRIAL = 64;

    /** Not the very first, so that a small segment is compressed only once. */
    private static final int FIRST_TRIAL_BLOCK = 8;

    private static final Cleaner CLEANER = Cleaner.create();
    private static final LZ4Compressor THOROUGH = LZ4Factory.nativeInstance().fastCompressor();
    private static final ThreadLocal<Quick> QUICK = ThreadLocal.withInitial(Quick::new);

    private int blocks;
    private boolean quick;

    /** Frees its native memory once its thread has ended. */
    private static final class Quick {
        final LZ4JNIFastResetCompressor lz4 = LZ4Factory.nativeInstance().fastResetCompressor(QUICK_ACCELERATION);

        Quick() {
            CLEANER.register(this, lz4::close);
        }
    }

    /** What the rows take in blocks of this size. */
    public static long compressedBytes(byte[] rows, int blockBytes) {
        long bytes = 0;
        for (int at = 0; at < rows.length; at += blockBytes) {
            bytes += THOROUGH.compress(rows, at, Math.min(blockBytes, rows.length - at)).length;
        }
        return bytes;
    }

    /** Appends the block, compressed. */
    void compress(Bytes block, Bytes out) {
        int at = out.extend(THOROUGH.maxCompressedLength(block.size()));
        int length;
        if (blocks++ % BLOCKS_PER_TRIAL == FIRST_TRIAL_BLOCK) {
            int quickLength = compress(QUICK.get().lz4, block, out, at);
            length = compress(THOROUGH, block, out, at);
            quick = quickLength <= QUICK_GROWTH_MAX * length;
        } else {
            length = compress(quick ? QUICK.get().lz4 : THOROUGH, block, out, at);
        }
        out.truncate(at + length);
    }

    private static int compress(LZ4Compressor lz4, Bytes block, Bytes out, int at) {
        return lz4.compress(block.array(), 0, block.size(), out.array(), at);
    }
}
