package io.stillframe.archive.format;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds one file in memory and stores it with one call, so a failed upload can simply be repeated and an abandoned
 * writer leaves nothing behind. Only {@link #upload} touches the destination. One thread at a time may use it.
 */
public final class DataFileWriter {
    /** What an upload that hangs still holds, once its file is {@linkplain #abandon abandoned}. */
    public static final int ABANDONED_BYTES_MAX = 512 << 10;

    private final FileStorer storer;
    private final String name;
    private final @Nullable EncryptionKey key;
    private final FileParts parts = new FileParts();
    private final List<Piece> pieces = new ArrayList<>();
    private @Nullable SectionWriter section;
    private Cursor firstAdded = Positions.EDGE;
    private Cursor lastAdded = Positions.EDGE;
    private long storedBytes;
    private boolean uploading;
    private boolean spoilt;

    DataFileWriter(FileStorer storer, String name, @Nullable EncryptionKey key) {
        this.storer = storer;
        this.name = name;
        this.key = key;
    }

    /** Within a piece, versions must come by key and then by rising timestamp. */
    public void add(Version version) {
        add(Pack.of(version));
    }

    public void add(Pack pack) {
        lastAdded = pack.last();
        if (section == null) {
            check(!uploading, "nothing is added to a file after its upload began");
            section = new SectionWriter(name, storedBytes, key, this::append);
            firstAdded = pack.first();
        }
        section.add(pack);
    }

    /** Says that the versions added since the last piece are all that lie between the cursors. */
    public void endPiece(Cursor start, Cursor end) {
        Piece piece = section == null
                ? new Piece(start, end, null)
                : new Piece(start, end, section.finish(), section.checksum());
        check(section == null || (piece.covers(firstAdded) && piece.covers(lastAdded)), "a piece holds its versions");
        pieces.add(piece);
        section = null;
    }

    /** The same for versions that should have this {@link Piece#checksum}. If they do not, the file is never stored. */
    public void endPiece(Cursor start, Cursor end, long checksum) {
        endPiece(start, end);
        spoilt |= Objects.requireNonNullElse(pieces.getLast().checksum(), 0L) != checksum;
    }

    /** About how much memory the file holds. */
    public long storedBytes() {
        return storedBytes;
    }

    /** Whether the open piece should end, however small the file is. More may still be added, such as the rest of a page. */
    public boolean isPieceFull() {
        return section != null && section.isFull();
    }

    public List<Piece> upload() {
        return upload(UploadLimits.patient(storedBytes));
    }

    /** Makes the pieces durable, and returns them in the order given. After a failure it may be called again. */
    public List<Piece> upload(UploadLimits limits) {
        check(section == null, "every version belongs to a piece");
        if (spoilt) {
            throw new IllegalStateException(name + " would not hold the versions that were read for it");
        }
        uploading = true;
        if (storedBytes > 0) {
            storer.store(name, parts, limits);
            parts.recycle();
        }
        return pieces.stream().map(this::withFileSize).toList();
    }

    /** Lets go of the file's bytes. Any thread may call this. An upload under way stores the whole file, or fails. */
    public void abandon() {
        parts.abandon();
    }

    private Piece withFileSize(Piece piece) {
        Section stored = piece.section();
        return stored == null
                ? piece
                : new Piece(piece.start(), piece.end(), stored.inFileOf(storedBytes), piece.checksum());
    }

    private void append(byte[] bytes, int length) {
        parts.append(bytes, length);
        storedBytes += length;
    }
}
