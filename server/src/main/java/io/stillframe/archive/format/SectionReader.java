package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Fetched;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A section's versions within a span. It fetches only the blocks that the span needs, and checks each before use. */
final class SectionReader implements VersionSource {
    private static final byte[] NOTHING = {};

    private final FileBytes file;
    private final String name;
    private final BlockCodec codec;
    private final List<Block> blocks;
    private final Span span;
    private final int readAheadBytes;

    /** The last version decoded. Between blocks, only its key and timestamp. */
    private VersionView decoded = new VersionView();

    /** The first key of the block that is next, as the index has it. */
    private final VersionView announced = new VersionView();

    private @Nullable VersionView upcoming;
    private boolean peeked;
    private final CRC32C checksum = new CRC32C();
    private @Nullable Long checksumOfAll;
    private Fetched fetched = Fetched.NOTHING;
    private long fetchedOffset;
    private int nextBlock;

    /** It stops before this block, until it is given the next stretch. */
    private int endOfStretch;

    private byte[] raw = NOTHING;
    private ByteReader unread = new ByteReader(NOTHING);

    SectionReader(FileBytes file, String name, BlockCodec codec, List<Block> blocks, Span span, int readAheadBytes) {
        this.file = file;
        this.name = name;
        this.codec = codec;
        this.span = span;
        this.readAheadBytes = readAheadBytes;
        this.blocks = blocks;
        endOfStretch = blocks.size();
    }

    /** Gives it bytes from this offset on, so that it need not fetch them. */
    SectionReader having(Fetched bytes, long offset) {
        fetched = bytes;
        fetchedOffset = offset;
        return this;
    }

    boolean hasAllBlocksOf(Section section) {
        return blocks.stream().mapToLong(Block::storedBytes).sum() == section.storedBytes() - section.tailBytes();
    }

    /** Has it refuse its last block unless all its blocks together have this {@link Piece#checksum}. */
    void expect(@Nullable Long ofAll) {
        checksumOfAll = ofAll;
    }

    /**
     * For one who fetches on its behalf, on any thread, instead of letting it fetch as it goes. Each stretch must be read
     * to its end before the next is opened.
     */
    Iterator<Stretches.Fetch> fetches() {
        if (fetched.length() > 0) {
            return List.of(new Stretches.Fetch(fetched.length(), () -> () -> this))
                    .iterator();
        }
        return new Iterator<>() {
            private int start;

            @Override
            public boolean hasNext() {
                return start < blocks.size();
            }

            @Override
            public Stretches.Fetch next() {
                int first = start;
                int end = endOfFetchFrom(first);
                start = end;
                long bytes = blocks.get(end - 1).end() - blocks.get(first).offset();
                return new Stretches.Fetch(bytes, () -> fetchStretch(first, end));
            }
        };
    }

    /** A block that is too large to wait in memory is left until its value is wanted. */
    private Stretches.Stretch fetchStretch(int first, int end) {
        Block block = blocks.get(first);
        Fetched bytes = block.storedBytes() > Math.max(readAheadBytes, Block.SHARED_BYTES_MAX)
                ? Fetched.NOTHING
                : read(first, end);
        return () -> {
            endOfStretch = end;
            peeked = false;
            return having(bytes, block.offset());
        };
    }

    @Override
    public @Nullable VersionView peek() {
        if (!peeked) {
            upcoming = moveOn();
            // Only the first block can start before the span, and only the last can reach beyond it.
            while (nextBlock <= 1 && upcoming != null && upcoming.compareKey(span.start()) < 0) {
                load();
                upcoming = moveOn();
            }
            if (nextBlock == blocks.size() && upcoming != null && !upcoming.isBeforeEndOf(span)) {
                upcoming = null;
            }
            peeked = true;
        }
        return upcoming;
    }

    @Override
    public VersionView take() {
        requireNext();
        load();
        peeked = false;
        return decoded;
    }

    @Override
    public void offerTo(Predicate<VersionView> taker) {
        while (hasNext()) {
            load();
            upcoming = decoded;
            if (!offerRestOfBlock(taker)) {
                return;
            }
            peeked = false;
        }
    }

    /** Starts with the version that is decoded. False if it stops before the block's end. */
    private boolean offerRestOfBlock(Predicate<VersionView> taker) {
        boolean isLastBlock = nextBlock == blocks.size();
        while (taker.test(decoded)) {
            if (!unread.hasMore()) {
                return true;
            }
            decode();
            if (isLastBlock && !decoded.isBeforeEndOf(span)) {
                upcoming = null;
                break;
            }
        }
        return false;
    }

    private @Nullable VersionView moveOn() {
        if (unread.hasMore()) {
            decode();
            return decoded;
        }
        leaveBlock();
        if (nextBlock == endOfStretch) {
            return null;
        }
        Key first = blocks.get(nextBlock).firstKey();
        announced.setKey(first.bytes(), 0, first.length());
        return announced;
    }

    private void load() {
        if (upcoming == announced) {
            openNextBlock();
        }
    }

    /** A block of ordinary size leaves its array to the next. A long chain could not afford to keep large ones. */
    private void leaveBlock() {
        VersionView position = new VersionView();
        position.copyKey(decoded);
        position.setRest(decoded.timestamp(), 0, VersionView.DELETE, Version.NEVER);
        decoded = position;
        unread = new ByteReader(NOTHING);
        raw = raw.length > Block.SHARED_BYTES_MAX ? NOTHING : raw;
    }

    private void openNextBlock() {
        Block entry = blocks.get(nextBlock);
        if (fetched.length() == 0) {
            having(read(nextBlock, endOfFetchFrom(nextBlock)), entry.offset());
        }
        nextBlock++;
        int at = (int) (entry.offset() - fetchedOffset);
        raw = raw.length < entry.rawBytes() ? new byte[entry.rawBytes()] : raw;
        Downloads.checked(
                name,
                () -> unpack(entry, fetched.array(), at),
                () -> unpack(
                        entry,
                        read(file.uncached(), entry.offset(), entry.storedBytes())
                                .array(),
                        0));
        addToChecksum(entry);
        if (at + entry.storedBytes() == fetched.length() || nextBlock == blocks.size()) {
            fetched.release();
            fetched = Fetched.NOTHING;
        }
        unread = new ByteReader(raw, entry.rawBytes());
        decode();
        if (decoded.compareKey(announced) != 0) {
            throw ArchiveException.damaged(name, "a block does not start where its index says");
        }
    }

    private byte[] unpack(Block block, byte[] stored, int at) {
        if (Digests.crc32c(stored, at, block.storedBytes()) != block.crc32c()) {
            throw ArchiveException.damaged(name, "the block at byte " + block.offset() + " fails its checksum");
        }
        codec.unpack(stored, at, block.storedBytes(), block.offset(), raw, block.rawBytes());
        return raw;
    }

    private void addToChecksum(Block block) {
        if (checksumOfAll != null) {
            checksum.update(raw, 0, block.rawBytes());
            if (nextBlock == blocks.size() && checksum.getValue() != checksumOfAll) {
                throw ArchiveException.refused(name + " does not hold the versions that were read for it, though it"
                        + " is as it was written. Use another backup, and take a full one");
            }
        }
    }

    private int endOfFetchFrom(int first) {
        long offset = blocks.get(first).offset();
        int end = first + 1;
        while (end < blocks.size() && blocks.get(end).end() - offset <= readAheadBytes) {
            end++;
        }
        return end;
    }

    private Fetched read(int first, int end) {
        long offset = blocks.get(first).offset();
        int length = (int) (blocks.get(end - 1).end() - offset);
        return Downloads.checked(name, () -> read(file, offset, length), () -> read(file.uncached(), offset, length));
    }

    private Fetched read(FileBytes from, long offset, int length) {
        Fetched bytes = from.fetch(offset, length);
        if (bytes == null) {
            throw ArchiveException.missing(name);
        }
        if (bytes.length() != length) {
            throw ArchiveException.truncated(name);
        }
        return bytes;
    }

    /** Reads what {@link ByteWriter#writeVersion} wrote, without copying it. */
    private void decode() {
        try {
            int keyLength = unread.readInt();
            int keyAt = unread.skip(keyLength);
            long timestamp = unread.readLong();
            int kind = unread.readByte();
            if (kind > ByteWriter.VALUE_AND_DEADLINE) {
                throw ByteReader.malformed("unknown kind of version");
            }
            int valueLength = kind == ByteWriter.DELETE ? VersionView.DELETE : unread.readInt();
            int valueAt = unread.skip(Math.max(0, valueLength));
            long expires = kind == ByteWriter.VALUE_AND_DEADLINE ? unread.readLong() : Version.NEVER;
            int order = decoded.compareKey(raw, keyAt, keyLength);
            if (order > 0 || (order == 0 && timestamp <= decoded.timestamp())) {
                throw ArchiveException.damaged(name, "its versions are out of order");
            }
            decoded.setKey(raw, keyAt, keyLength);
            decoded.setRest(timestamp, valueAt, valueLength, expires);
        } catch (StillframeException e) {
            throw ArchiveException.damaged(name, "a block is malformed");
        }
    }
}
