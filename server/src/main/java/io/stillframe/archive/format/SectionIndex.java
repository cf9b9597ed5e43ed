package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A section's tail, checked and decoded. */
public record SectionIndex(Footer footer, List<Block> blocks) {
    static SectionIndex read(FileBytes file, Section section, @Nullable EncryptionKey key) {
        String name = section.file();
        long offset = section.end() - section.tailBytes();
        if (section.offset() < 0
                || offset < section.offset()
                || section.tailBytes() <= Footer.BYTES
                || section.tailBytes() > Footer.INDEX_BYTES_MAX) {
            throw ArchiveException.damaged(name, "its recorded size is impossible");
        }
        byte[] tail = file.read(offset, section.tailBytes() + section.bytesBeyond());
        if (tail == null) {
            throw ArchiveException.missing(name);
        }
        if (tail.length < section.tailBytes()) {
            throw ArchiveException.truncated(name);
        }
        if (!Digests.sha256Hex(tail).equals(section.tailSha256())) {
            throw ArchiveException.damaged(name, "it was changed, or another file took its place");
        }
        Footer footer = Footer.atEndOf(tail, name);
        if (footer.encrypted() != (key != null)) {
            throw ArchiveException.damaged(name, "it is not encrypted as its backup is");
        }
        byte[] packed = Arrays.copyOf(tail, tail.length - Footer.BYTES);
        byte[] index = new BlockCodec(name, key, footer.salt()).unpack(packed, offset, footer.indexRawBytes());
        try {
            return new SectionIndex(footer, decode(new ByteReader(index), section.offset(), offset));
        } catch (StillframeException e) {
            throw ArchiveException.damaged(name, "its index is malformed");
        }
    }

    private static List<Block> decode(ByteReader index, long blocksStart, long blocksEnd) {
        List<Block> blocks = new ArrayList<>();
        long offset = blocksStart;
        Key previous = Key.EMPTY;
        while (index.hasMore()) {
            Block block = Block.readFrom(index, offset);
            if (Math.min(block.rawBytes(), block.storedBytes()) == 0
                    || Math.max(block.rawBytes(), block.storedBytes()) > Block.BYTES_MAX
                    || block.firstKey().isBefore(previous)) {
                throw ByteReader.malformed("an impossible block");
            }
            blocks.add(block);
            offset = block.end();
            previous = block.firstKey();
        }
        if (offset != blocksEnd) {
            throw ByteReader.malformed("the blocks do not fill the section");
        }
        return blocks;
    }

    /** The blocks that may hold versions of the span's keys. */
    public List<Block> blocksOf(Span span) {
        int end = span.end().isEmpty() ? blocks.size() : blocksBefore(span.end());
        return blocks.subList(Math.clamp(blocksBefore(span.start()) - 1, 0, end), end);
    }

    /** The same and the next, which has the first version beyond the span if those do not. */
    List<Block> blocksThrough(Span span) {
        int end = span.end().isEmpty() ? blocks.size() : Math.min(blocks.size(), blocksBefore(span.end()) + 1);
        return blocks.subList(Math.clamp(blocksBefore(span.start()) - 1, 0, end), end);
    }

    private int blocksBefore(Key key) {
        int low = 0;
        int high = blocks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (blocks.get(middle).firstKey().isBefore(key)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    int heapBytes() {
        return 256 + footer.indexRawBytes() + 96 * blocks.size();
    }
}
