package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Invariants;
import java.nio.ByteBuffer;

/** Builds a {@link Parcel}'s file, and hands it out a part at a time. One thread at a time uses it. */
public final class ParcelWriter {
    private final long id;
    private final SegmentWriter segment;
    private Key first = Key.EMPTY;
    private Key last = Key.EMPTY;

    ParcelWriter(long id, byte[] label, StoreSizes sizes) {
        this.id = id;
        this.segment = SegmentWriter.unstamped(sizes, ParcelFiles.headerOf(label));
    }

    public boolean isEmpty() {
        return segment.isEmpty();
    }

    public boolean isFull() {
        return segment.isFull();
    }

    /** Keys must rise. The version's timestamp is left out. */
    public void add(Version version) {
        Invariants.check(last.isBefore(version.key()), "a parcel's keys rise");
        first = isEmpty() ? version.key() : first;
        last = version.key();
        segment.addUnstamped(version);
    }

    /** The file's bytes since the last part. They are valid until this writer is next used. */
    public ByteBuffer takePart() {
        return segment.takeBytes();
    }

    /** Ends the file, whose last part is then still to be taken. There must be a row in it. */
    public Parcel finish() {
        Segment.Summary summary = segment.seal(id);
        return new Parcel(
                id,
                new Span(first, last.next()),
                summary.rowBytes(),
                summary.indexOffset(),
                summary.fileBytes(),
                summary.indexChecksum());
    }
}
