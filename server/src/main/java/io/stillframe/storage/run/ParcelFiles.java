package io.stillframe.storage.run;

import io.stillframe.protocol.ByteReader;
import io.stillframe.storage.row.Fields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files of {@link Parcel}s that have not been ingested. The store never deletes one by itself, since only its owner
 * knows whether the log may yet ask for it. So that the owner can tell after a restart, each starts with a label.
 */
public final class ParcelFiles {
    /** The label's length and checksum. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final SegmentFolder folder;
    private final StoreSizes sizes;
    private final List<Found> found = new ArrayList<>();

    /** A file that was there when the store was opened. It may be incomplete. */
    public record Found(long id, long bytes, ByteReader label) {}

    /** Takes the length of each parcel's file that no run lists. */
    public ParcelFiles(SegmentFolder folder, StoreSizes sizes, Map<Long, Long> unlisted) {
        this.folder = folder;
        this.sizes = sizes;
        unlisted.forEach((id, bytes) -> {
            byte[] label = readLabel(id, bytes);
            if (label == null) {
                folder.delete(id);
            } else {
                found.add(new Found(id, bytes, new ByteReader(label)));
            }
        });
    }

    /** Gives them only once. */
    public List<Found> takeFound() {
        List<Found> taken = List.copyOf(found);
        found.clear();
        return taken;
    }

    /** Never waits, and touches no file. */
    public ParcelWriter newWriter(long id, byte[] label) {
        return new ParcelWriter(id, label, sizes);
    }

    /** Adds to the file. It is durable once its last part has been added, and then leaves the page cache to hotter ones. */
    public void write(long id, int offset, ByteBuffer part, boolean last) {
        folder.writeUncached(id, offset, part, last);
    }

    /** The first bytes of a finished file. */
    public byte[] read(long id, int length) {
        byte[] bytes = new byte[length];
        folder.read(id, 0, bytes, length, false);
        return bytes;
    }

    public void delete(long id) {
        folder.delete(id);
    }

    static byte[] headerOf(byte[] label) {
        byte[] header = new byte[HEADER_BYTES + label.length];
        Fields.putInt(header, 0, label.length);
        Fields.putInt(header, Integer.BYTES, Fields.checksum(label, 0, label.length));
        System.arraycopy(label, 0, header, HEADER_BYTES, label.length);
        return header;
    }

    /** Null if the file is torn there. It was then never acknowledged. */
    private byte @Nullable [] readLabel(long id, long fileBytes) {
        if (fileBytes < HEADER_BYTES) {
            return null;
        }
        byte[] header = new byte[HEADER_BYTES];
        folder.read(id, 0, header, HEADER_BYTES, false);
        int length = Fields.getInt(header, 0);
        if (length <= 0 || length > fileBytes - HEADER_BYTES) {
            return null;
        }
        byte[] label = new byte[length];
        folder.read(id, HEADER_BYTES, label, length, false);
        return Fields.checksum(label, 0, length) == Fields.getInt(header, Integer.BYTES) ? label : null;
    }
}
