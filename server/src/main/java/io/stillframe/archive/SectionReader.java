package io.stillframe.archive;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Cursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A section's versions within a span. It fetches only the blocks that the span needs, and checks each before use. */
final class SectionReader implements VersionSource {
    private final Destination destination;
    private final String name;
    private final BlockCodec codec;
    private final List<Block> blocks;
    private final Span span;
    private final int readAheadBytes;
    private final ArrayDeque<byte[]> fetched = new ArrayDeque<>();
    private int nextBlock;
    private boolean reachedSpan;
    private @Nullable ByteReader block;
    private @Nullable Version head;
    private Cursor position = Positions.EDGE;

    SectionReader(
            Destination destination, String name, BlockCodec codec, SectionIndex index, Span span, int readAheadBytes) {
        this.destination = destination;
        this.name = name;
        this.codec = codec;
        this.span = span;
        this.readAheadBytes = readAheadBytes;
        blocks = index.blocksOf(span);
    }

    @Override
    public @Nullable Key peekKey() {
        Key key = upcomingKey();
        while (!reachedSpan && key != null && key.isBefore(span.start())) {
            take();
            key = upcomingKey();
        }
        reachedSpan = true;
        // Only the last block can reach beyond the span.
        return key != null && (nextBlock < blocks.size() || span.endsAfter(key)) ? key : null;
    }

    @Override
    public Version next() {
        requireNext();
        return take();
    }

    private @Nullable Key upcomingKey() {
        if (head != null) {
            return head.key();
        }
        return nextBlock < blocks.size() ? blocks.get(nextBlock).firstKey() : null;
    }

    private Version take() {
        Version version = head != null ? head : openNextBlock();
        if (Objects.requireNonNull(block).hasMore()) {
            head = decode(block);
        } else {
            head = null;
            block = null;
        }
        return version;
    }

    private Version openNextBlock() {
        if (fetched.isEmpty()) {
            fetch();
        }
        Block entry = blocks.get(nextBlock++);
        byte[] stored = fetched.remove();
        if (Digests.crc32c(stored) != entry.crc32c()) {
            throw ArchiveException.damaged(name, "the block at byte " + entry.offset() + " fails its checksum");
        }
        block = new ByteReader(codec.unpack(stored, entry.offset(), entry.rawBytes()));
        Version first = decode(block);
        if (!first.key().equals(entry.firstKey())) {
            throw ArchiveException.damaged(name, "a block does not start where its index says");
        }
        return first;
    }

    private void fetch() {
        long offset = blocks.get(nextBlock).offset();
        int end = nextBlock + 1;
        while (end < blocks.size() && blocks.get(end).end() - offset <= readAheadBytes) {
            end++;
        }
        int length = (int) (blocks.get(end - 1).end() - offset);
        byte[] bytes = destination.read(name, offset, length);
        if (bytes == null) {
            throw ArchiveException.missing(name);
        }
        if (bytes.length < length) {
            throw ArchiveException.truncated(name);
        }
        for (Block entry : blocks.subList(nextBlock, end)) {
            fetched.add(Arrays.copyOfRange(bytes, (int) (entry.offset() - offset), (int) (entry.end() - offset)));
        }
    }

    private Version decode(ByteReader in) {
        try {
            Version version = in.readVersion();
            if (!Positions.isAfter(version, position)) {
                throw ArchiveException.damaged(name, "its versions are out of order");
            }
            position = Positions.justAfter(version);
            return version;
        } catch (StillframeException e) {
            throw ArchiveException.damaged(name, "a block is malformed");
        }
    }
}
