package io.stillframe.backup.export;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.admission.Permit;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Trouble;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Invariants;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Exports one extent at a time. The order is fixed: wait until the replica is sealed, holding nothing; wait for
 * admission, holding nothing; then, on a worker, open a snapshot, read and compress one page, and close it.
 * Uploads hold no slot, so a hung destination stops only its own job.
 */
final class Lane {
    /** An extent that has lasted this long is worth sharing with an idle lane or node. */
    private static final Duration HALVE_AFTER = Duration.ofMillis(100);

    /**
     * Asking another replica costs as much as reading a small page, and throttled pages are small. So consecutive ones
     * are confirmed together, once they have this many bytes. See journal/export-memory.md.
     */
    private static final int STRETCH_BYTES = 3 << 20;

    /** A slow lane asks after every page, since its replica may move while it waits for the next. */
    private static final Duration ASK_EVERY = Duration.ofMillis(250);

    /** Pages are confirmed while the next are read, but the other replicas must not be left behind. */
    private static final int UNCONFIRMED_BYTES_MAX = 2 * STRETCH_BYTES;

    private static final int UNCONFIRMED_BYTES_PER_CALL = UNCONFIRMED_BYTES_MAX / 32;

    /** What is left of an extent after a page, and a key that divides that about evenly, if one was asked for. */
    private record Rest(@Nullable Extent extent, @Nullable Key middle, Done done) {}

    private record Done(Extent extent, PageChecksum checksum, long scannedBytes) {
        Done followedBy(Done next) {
            Invariants.check(extent.isFollowedBy(next.extent), "pages that are confirmed together are consecutive");
            return new Done(
                    extent.withEnd(next.extent.end()),
                    checksum.followedBy(next.checksum),
                    scannedBytes + next.scannedBytes);
        }
    }

    private final ExportWorker worker;
    private final Exporter node;
    private final Assignment assignment;

    /** What is left of the extent in hand. */
    private @Nullable Extent extent;

    /** While a page is under way, only that page's work may look inside. */
    private @Nullable Batch batch;

    private @Nullable CompletableFuture<Rest> page;

    /** The keys of the replica that is known to be sealed. */
    private @Nullable Span sealed;

    /** The batch's last pages, which no other replica has been asked about. */
    private @Nullable Done stretch;

    private long askAtNanos;
    private boolean pageIsFirst;
    private boolean sealing;
    private boolean advancedSinceSeal;
    private long halveAtNanos;
    private long unconfirmedBytes;

    /** Lanes fill files at the same pace. Their first files differ in size, so that they do not all upload at once. */
    private double shareOfFile;

    Lane(ExportWorker worker, Exporter node, Assignment assignment, double shareOfFirstFile) {
        this.shareOfFile = shareOfFirstFile;
        this.worker = worker;
        this.node = node;
        this.assignment = assignment;
        this.askAtNanos = now();
    }

    boolean hasExtent() {
        return extent != null;
    }

    boolean hasBatch() {
        return batch != null;
    }

    boolean isSealing() {
        return sealing;
    }

    boolean awaitsConfirmation() {
        return unconfirmedBytes > UNCONFIRMED_BYTES_MAX;
    }

    boolean isIdle() {
        return extent == null && batch == null;
    }

    /** Takes the next step, if the lane is not waiting for one to end. A lane too many takes no new extent. */
    void advance() {
        if (assignment.isStopped() || !isBetweenPages()) {
            return;
        }
        if (extent == null && worker.needs(this)) {
            takeExtent();
        }
        if (batch != null && (extent == null || batch.isDue(now(), shareOfFile)) && !endBatch(batch)) {
            return;
        }
        if (extent == null || sealing || awaitsConfirmation()) {
            return;
        }
        if (!isSealedAtNextPage()) {
            seal(extent);
        } else {
            queuePage(extent);
        }
    }

    void stop() {
        if (batch != null && (page == null || node.admission().withdraw(assignment.job(), page))) {
            batch.close();
        }
    }

    /** A page that is still queued gives way to a checkpoint that is due, since at a low rate it may wait minutes. */
    private boolean isBetweenPages() {
        if (page != null
                && !pageIsFirst
                && batch != null
                && batch.isOld(now())
                && node.admission().withdraw(assignment.job(), page)) {
            page = null;
        }
        return page == null;
    }

    private void takeExtent() {
        extent = worker.take();
        sealed = null;
        halveAtNanos = now() + HALVE_AFTER.toNanos();
    }

    private boolean endBatch(Batch ended) {
        confirmStretch();
        if (ended.isEmpty()) {
            ended.close();
        } else if (!worker.tryStore(ended)) {
            return false;
        }
        batch = null;
        shareOfFile = 1;
        return true;
    }

    private void seal(Extent from) {
        sealing = true;
        advancedSinceSeal = false;
        Futures.on(node.loop(), worker.awaitSealed(from)).whenComplete((span, failure) -> {
            sealing = false;
            sealed = span;
            if (failure != null) {
                onFailure(from, failure);
            }
            advance();
            worker.noteActivity();
        });
    }

    private void queuePage(Extent from) {
        Batch into = batch == null ? worker.tryOpenBatch() : batch;
        if (into == null) {
            return;
        }
        boolean halve = assignment.queued() == 0 && now() - halveAtNanos >= 0;
        if (halve) {
            halveAtNanos = now() + HALVE_AFTER.toNanos();
        }
        batch = into;
        Admission.PageWork<Rest> work = permit -> readPage(permit, from, into, halve);
        pageIsFirst = into.isEmpty();
        page = pageIsFirst
                ? node.admission().submit(assignment.job(), into.pageBytesMax(), work)
                : node.admission().submitFurther(assignment.job(), into.pageBytesMax(), work);
        page.whenCompleteAsync((rest, failure) -> onPage(from, rest, failure), node.loop());
    }

    /** Runs on a worker. */
    private Rest readPage(Permit permit, Extent from, Batch into, boolean halve) {
        PageChecksum.Builder checksum = new PageChecksum.Builder();
        Page read = permit.read(from.start(), from.span().end(), worker.selection(), from.onlyWithin(pack -> {
            checksum.add(pack);
            into.add(from.start(), pack);
        }));
        Cursor resume = read.resume();
        // Only the end marker finishes an extent: an empty page may well have more behind it.
        Extent rest = resume != null && from.endsAfter(resume) ? from.withStart(resume) : null;
        Key middle = halve && rest != null ? node.data().middleKey(rest.span()) : null;
        Done done = new Done(rest == null ? from : from.withEnd(rest.start()), checksum.build(), read.scannedBytes());
        into.endPage(done.extent(), done.checksum(), read.scannedBytes());
        return new Rest(rest, middle, done);
    }

    private void onPage(Extent from, @Nullable Rest rest, @Nullable Throwable failure) {
        page = null;
        if (assignment.isStopped()) {
            stop();
        } else if (failure != null) {
            confirmStretch();
            onFailure(from, failure);
        } else if (rest != null) {
            advancedSinceSeal = true;
            if (pageIsFirst) {
                requireNonNull(batch).startAging(now());
            }
            stretch = stretch == null ? rest.done() : stretch.followedBy(rest.done());
            extent = rest.extent();
            if (!isSealedAtNextPage() || stretch.scannedBytes() >= STRETCH_BYTES || now() - askAtNanos >= 0) {
                confirmStretch();
            }
            halve(rest.middle());
        }
        advance();
        worker.noteActivity();
    }

    private boolean isSealedAtNextPage() {
        return extent != null
                && sealed != null
                && sealed.contains(extent.start().key());
    }

    private void confirmStretch() {
        Done done = stretch;
        if (done == null) {
            return;
        }
        stretch = null;
        askAtNanos = now() + ASK_EVERY.toNanos();
        long bytes = done.scannedBytes() + UNCONFIRMED_BYTES_PER_CALL;
        unconfirmedBytes += bytes;
        requireNonNull(batch)
                .awaitAlso(worker.confirm(done.extent(), done.checksum(), () -> unconfirmedBytes -= bytes));
    }

    private void halve(@Nullable Key middle) {
        if (middle != null && extent != null && extent.straddles(middle)) {
            assignment.share(extent.withStart(Cursor.at(middle)));
            extent = extent.withEnd(Cursor.at(middle));
            worker.advance();
        }
    }

    /** After a split the rest is usually still here, in another replica. If it is not, another node must go on. */
    private void onFailure(Extent from, Throwable failure) {
        sealed = null;
        ErrorCode code = Futures.codeOf(failure);
        if ((code != ErrorCode.NOT_HERE && code != ErrorCode.UNAVAILABLE) || (batch != null && batch.isWithinPage())) {
            assignment.fail(Trouble.of(failure));
        } else if (!advancedSinceSeal) {
            assignment.refuse(from);
            extent = null;
        }
    }

    private long now() {
        return node.loop().nanoTime();
    }
}
