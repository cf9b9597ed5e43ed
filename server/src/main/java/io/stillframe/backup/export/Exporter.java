package io.stillframe.backup.export;

import io.stillframe.archive.Archive;
import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.RoundNumbers;
import io.stillframe.backup.work.Work;
import io.stillframe.backup.work.Worker;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Limits;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The exports on one node, over all jobs. */
public final class Exporter {
    private static final long BATCH_BYTES_MIN = 64 << 10;

    /** The rest of the budget is only for jobs that have no other batch, since each hung job keeps one value, however large. */
    private static final double SHARED_PART = 0.6;

    /** Fingerprints store nothing, but finish their batches on threads like any others. */
    private static final String NO_COLLECTION = "";

    private final SealedData data;
    private final SecondOpinions secondOpinions;
    private final Admission admission;
    private final Archives archives;
    private final LingeringArchives lingering;
    private final RandomGenerator random;
    private final MemoryBudget memory;
    private final Map<String, Uploads> uploadsByUri = new HashMap<>();
    private final List<ExportWorker> workers = new ArrayList<>();

    public Exporter(
            SealedData data,
            SecondOpinions secondOpinions,
            Admission admission,
            Archives archives,
            MemoryBudget memory,
            RandomGenerator random) {
        this.data = data;
        this.secondOpinions = secondOpinions;
        this.admission = admission;
        this.archives = archives;
        this.lingering = new LingeringArchives(archives);
        this.random = random;
        this.memory = memory;
        admission.watchMemory(this::isFull);
        admission.watchWork(() -> workers.stream().filter(ExportWorker::hasWork).map(ExportWorker::job));
    }

    public Worker start(Work.Export export, Assignment assignment) {
        if (RoundNumbers.isRound(assignment.job())) {
            LingeringArchives.Opened kept = lingering.take(export.location());
            CompletableFuture<Supplier<Sink>> sinks = sinksFor(export, kept.archive());
            sinks.whenComplete((_, failure) -> {
                if (failure != null) {
                    kept.retire();
                }
            });
            return start(export, assignment, sinks, kept::release);
        }
        CompletableFuture<Archive> opened = archives.open(export.location());
        return start(export, assignment, sinksFor(export, opened), () -> archives.close(export.location(), opened));
    }

    public Worker start(Work.Hash hash, Assignment assignment) {
        CompletableFuture<Supplier<Sink>> sinks = CompletableFuture.completedFuture(Sink.ToHash::new);
        return add(new ExportWorker(
                this,
                assignment,
                Selection.stateAt(hash.asOf()),
                hash.expiredBy(),
                uploadsTo(new Blocking(archives.threads(), NO_COLLECTION)),
                sinks,
                () -> {}));
    }

    /** Ranges that wait for their turn on this node. */
    public int queued() {
        return workers.stream().mapToInt(ExportWorker::queued).sum();
    }

    /** Enough lanes to fill the slots, and so few that open files stay near one for each slot and job. */
    int lanesPerJob() {
        return Math.ceilDiv(admission.limits().slots(), Math.max(1, workers.size()));
    }

    void forget(ExportWorker worker) {
        workers.remove(worker);
    }

    Loop loop() {
        return archives.loop();
    }

    SealedData data() {
        return data;
    }

    SecondOpinions secondOpinions() {
        return secondOpinions;
    }

    Admission admission() {
        return admission;
    }

    /**
     * Memory for a batch: a part of what is free, such that each job could fill its slots twice over. When hung
     * uploads hold much, the other jobs thus go on with smaller files, instead of waiting for memory that never returns.
     */
    @Nullable
    Reservation tryReserve(ExportWorker worker, Uploads uploads, long bytesWanted) {
        if (!hasMemoryFor(worker, uploads)) {
            return null;
        }
        long part = freeBytes() / (2L * admission.limits().slots() * Math.max(1, workers.size()));
        return uploads.memory().reserveRegardless(Math.clamp(part, BATCH_BYTES_MIN, bytesWanted));
    }

    /**
     * A collection may take more while it could not come to hold what is still free, and any open batch may yet grow by
     * the largest value. A job can have one batch in any case, unless its collection is stuck with abandoned ones. Many
     * such collections try again at once, so each counts the others' open batches too.
     */
    boolean hasMemoryFor(ExportWorker worker, Uploads uploads) {
        if (worker.openBatches() == 0 && !uploads.hasFileOfJobOrAbandoned(worker.job())) {
            return !isFull();
        }
        long open = workers.stream()
                .filter(other -> other.uses(uploads) || uploads.hasAbandoned())
                .mapToLong(ExportWorker::openBatches)
                .sum();
        return uploads.memory().heldBytes() + open * Limits.VALUE_BYTES_MAX < freeBytes();
    }

    private boolean isFull() {
        return memory.heldBytes() >= memory.limitBytes();
    }

    private long freeBytes() {
        return (long) (SHARED_PART * memory.limitBytes()) - memory.heldBytes();
    }

    private Uploads uploadsTo(Blocking collection) {
        uploadsByUri
                .values()
                .removeIf(uploads ->
                        uploads.isForgettable() && workers.stream().noneMatch(worker -> worker.uses(uploads)));
        return uploadsByUri.computeIfAbsent(collection.uri(), _ -> new Uploads(collection, admission, memory));
    }

    private Worker start(
            Work.Export export, Assignment assignment, CompletableFuture<Supplier<Sink>> sinks, Runnable onStop) {
        Uploads uploads = uploadsTo(archives.blocking(export.location()));
        return add(new ExportWorker(this, assignment, export.selection(), export.expiredBy(), uploads, sinks, onStop));
    }

    private CompletableFuture<Supplier<Sink>> sinksFor(Work.Export export, CompletableFuture<Archive> opened) {
        return opened.thenCompose(archive -> archives.blocking(export.location())
                .run(() -> DestinationCheck.requireMark(archive, export.backupId()))
                .thenApply(_ -> () -> new Sink.ToFile(archive.newFile(export.backupId(), random))));
    }

    private Worker add(ExportWorker worker) {
        workers.add(worker);
        return worker;
    }
}
