package io.stillframe.archive;

import io.stillframe.archive.format.Block;
import io.stillframe.archive.format.BlockCodec;
import io.stillframe.archive.format.Footer;
import io.stillframe.disk.DirectWriter;
import io.stillframe.disk.PageCache;
import io.stillframe.environment.CargoBuffers;
import java.nio.file.Path;

/**
 * The native libraries that backups use. The first call to each loads new kinds of memory segment, upon which the JVM
 * throws away all compiled code that touches a {@code ByteBuffer}. Under load that stalls requests for 200 ms.
 */
public final class NativeCalls {
    private NativeCalls() {}

    /** Makes each call once. A node does this as it starts, while it has no compiled code to lose. */
    public static void rehearse(Path existingFolder) {
        byte[] block = new byte[Block.SHARED_BYTES_MAX];
        BlockCodec codec = new BlockCodec("rehearsal", null, new byte[Footer.SALT_BYTES]);
        codec.unpack(codec.pack(block, 0), 0, block.length);
        new CargoBuffers().take(block.length).put(block);
        DirectWriter.rehearse();
        PageCache.drop(existingFolder);
    }
}
