package io.stillframe.backup.export;

import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.environment.Courtesy;
import io.stillframe.flow.Reservation;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pages, of any number of ranges, that become durable and are checkpointed together: for a backup, one file.
 *
 * <p>It reserves all its memory before its first page. Half is for the file, and half for what the last page adds to a file
 * that was nearly full.
 */
final class Batch implements AutoCloseable {
    static final int MEMORY_PER_FILE_BYTE = 2;

    /** With the time to store the file and commit the checkpoint, a crash costs well under ten seconds of work. */
    static final Duration AGE_MAX = Duration.ofSeconds(4);

    private static final int EXTENTS_MAX = 100;

    private final Sink sink;
    private final Reservation memory;
    private final long expiredBy;
    private final long fileBytes;
    private long startedAtNanos;

    /** What the latest run of consecutive pages covers. */
    private @Nullable Extent open;

    /** What another replica confirms of that. Null if some of its versions are left out. */
    private @Nullable PageChecksum ofOpen = PageChecksum.EMPTY;

    private int extents;
    private boolean withinPage;
    private CompletableFuture<Void> confirmed = CompletableFuture.completedFuture(null);
    private Totals totals = Totals.NONE;

    /** It leaves out the versions that have expired by that time, unless it is 0. */
    Batch(Sink sink, long expiredBy, Reservation memory) {
        this.sink = sink;
        this.expiredBy = expiredBy;
        this.memory = memory;
        this.fileBytes = memory.bytes() / MEMORY_PER_FILE_BYTE;
    }

    /** Adds the next pack of the page that starts at the cursor. */
    void add(Cursor pageStart, Pack pack) {
        if (!withinPage) {
            beginPage(pageStart);
        }
        Courtesy.giveWay();
        if (expiredBy == 0 || !pack.hasDeadlines()) {
            keep(pack);
            return;
        }
        pack.forEach(version -> {
            if (!Version.hasExpired(version.expires(), expiredBy)) {
                keep(Pack.of(version));
            } else {
                ofOpen = null;
            }
        });
    }

    private void keep(Pack pack) {
        sink.add(pack);
        totals = totals.plus(new Totals(pack.versions(), pack.logicalBytes(), 0, 0));
    }

    /** If that page has failed, the batch must not be stored: its piece would have versions from beyond its end. */
    boolean isWithinPage() {
        return withinPage;
    }

    /** The packs since the last page hold every selected version of the extent. */
    void endPage(Extent extent, PageChecksum read, long scannedBytes) {
        if (!withinPage) {
            beginPage(extent.start());
        }
        withinPage = false;
        ofOpen = ofOpen == null ? null : ofOpen.followedBy(read);
        extents += open == null ? 1 : 0;
        open = open == null ? extent : open.withEnd(extent.end());
        totals = totals.plus(new Totals(0, 0, scannedBytes, 0));
        // A page always takes one value, however large.
        memory.resize(Math.max(memory.bytes(), sink.bytes()));
    }

    void awaitAlso(CompletableFuture<Void> confirmation) {
        confirmed = CompletableFuture.allOf(confirmed, confirmation);
    }

    /** Completes once other replicas have confirmed all its pages. */
    CompletableFuture<Void> confirmed() {
        return confirmed;
    }

    int pageBytesMax() {
        return Math.toIntExact(fileBytes);
    }

    long bytes() {
        return sink.bytes();
    }

    boolean isEmpty() {
        return extents == 0;
    }

    /** Call it once the first page is in. Until then a crash would lose nothing. */
    void startAging(long nowNanos) {
        startedAtNanos = nowNanos;
    }

    /** It must not be empty. */
    boolean isOld(long nowNanos) {
        return nowNanos - startedAtNanos >= AGE_MAX.toNanos();
    }

    boolean isDue(long nowNanos, double shareOfFile) {
        return sink.bytes() >= shareOfFile * fileBytes
                || sink.isFull()
                || extents >= EXTENTS_MAX
                || (!isEmpty() && isOld(nowNanos));
    }

    /** May wait for the destination, and may be repeated after a failure. */
    Output finish(UploadLimits limits) {
        endExtent();
        memory.resize(sink.bytes());
        return sink.finish(totals, limits);
    }

    /** Keeps only the memory that a thread which is in {@link #finish} cannot let go of. */
    void abandon() {
        sink.abandon();
        memory.resize(Math.min(memory.bytes(), DataFileWriter.ABANDONED_BYTES_MAX));
    }

    @Override
    public void close() {
        memory.close();
    }

    private void beginPage(Cursor start) {
        withinPage = true;
        if (open != null && !open.endsAt(start)) {
            endExtent();
        }
    }

    private void endExtent() {
        if (open != null) {
            sink.endExtent(open, ofOpen);
            ofOpen = PageChecksum.EMPTY;
            open = null;
        }
    }
}
