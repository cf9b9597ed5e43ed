package io.stillframe.range.copy;

import io.stillframe.mvcc.PageLimits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Version;
import io.stillframe.range.apply.Baselines.Baseline;
import io.stillframe.range.peer.PeerMessage.CopyFile;
import io.stillframe.range.peer.PeerMessage.CopyOffer;
import io.stillframe.range.peer.PeerMessage.CopyPart;
import io.stillframe.range.peer.PeerMessage.CopyReceipts;
import io.stillframe.range.peer.PeerMessage.CopyStep;
import io.stillframe.range.state.MetaRows;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import io.stillframe.storage.Store;
import io.stillframe.storage.copy.CopyPiece;
import io.stillframe.storage.copy.SpanCopy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's state and keys at one log index, cut into parts. It reads a snapshot of its own, off the loop. */
final class CopySource implements AutoCloseable {
    /** Small enough that neither the range loops nor the receiver's writer are kept from other ranges for long. */
    static final PageLimits PART = new PageLimits(512 << 10, 2048);

    /** A message, and the bytes of rows that it stands for. */
    record Part(CopyStep message, long rowBytes) {
        boolean isLast() {
            return message instanceof CopyPart part && part.last();
        }
    }

    final RangeDescriptor range;
    final long index;
    final CopyOffer offer;

    private final Store.Snapshot snapshot;
    private final Runnable release;
    private final Deque<byte[]> receipts = new ArrayDeque<>();
    private @Nullable SpanCopy keys;
    private @Nullable Deque<Version> metaRows;
    private long parts;
    private boolean closed;

    /** Runs on the writer, between batches, so that the state and the snapshot agree. */
    static CopySource ofPresent(long copyId, RangeState state, Store store) {
        Store.Snapshot snapshot = store.snapshot();
        return new CopySource(copyId, state, snapshot, snapshot::close);
    }

    /** Runs off the loop. Null if the snapshot lacks that state; otherwise closing the source releases the baseline's pin. */
    static @Nullable CopySource ofBaseline(long copyId, long rangeId, Baseline baseline) {
        RangeState state = RangeStore.stateIn(baseline.pin().snapshot, rangeId);
        return state != null && state.applied().index() == baseline.index()
                ? new CopySource(copyId, state, baseline.pin().snapshot, baseline.pin()::release)
                : null;
    }

    private CopySource(long copyId, RangeState state, Store.Snapshot snapshot, Runnable release) {
        this.range = state.shape().descriptor();
        this.index = state.applied().index();
        this.snapshot = snapshot;
        this.release = release;
        this.offer = new CopyOffer(range.id(), copyId, state.encodeOffer(true), snapshot.gcThreshold());
        byte[] all = state.encodeReceipts(true);
        for (int at = 0; at < all.length; at += PART.scannedBytes()) {
            receipts.add(Arrays.copyOfRange(all, at, Math.min(all.length, at + PART.scannedBytes())));
        }
    }

    /** Null once it is closed. */
    synchronized @Nullable Part nextPart(int filePartBytes) {
        if (closed) {
            return null;
        }
        parts++;
        if (!receipts.isEmpty()) {
            byte[] bytes = receipts.remove();
            return new Part(new CopyReceipts(range.id(), offer.copyId(), parts, bytes), bytes.length);
        }
        CopyPiece piece = range.holdsKeys() ? nextKeys(filePartBytes) : nextMetaRows();
        CopyStep message = switch (piece) {
            case CopyPiece.OfRows rows -> new CopyPart(range.id(), offer.copyId(), parts, rows.versions(), rows.last());
            case CopyPiece.OfFile file ->
                new CopyFile(range.id(), offer.copyId(), parts, file.offset(), file.bytes(), file.finished());
        };
        return new Part(message, piece.rowBytes());
    }

    private CopyPiece nextKeys(int filePartBytes) {
        if (keys == null) {
            keys = snapshot.copy(range.span(), PART);
        }
        return keys.next(filePartBytes);
    }

    private CopyPiece nextMetaRows() {
        if (metaRows == null) {
            metaRows = new ArrayDeque<>(MetaRows.readVersions(snapshot));
        }
        List<Version> rows = new ArrayList<>();
        for (long bytes = 0; bytes < PART.scannedBytes() && !metaRows.isEmpty(); ) {
            rows.add(metaRows.remove());
            bytes += rows.getLast().logicalBytes();
        }
        return new CopyPiece.OfRows(rows, metaRows.isEmpty());
    }

    /** Waits for a part that is being read. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        if (keys != null) {
            keys.close();
        }
        release.run();
    }
}
