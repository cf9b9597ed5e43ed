package io.stillframe.backup.export;

import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Trouble;
import io.stillframe.environment.Backoff;
import io.stillframe.flow.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that a node is storing in one collection: as many as there are slots. The count outlives assignments and
 * jobs, so a hung destination holds a fixed amount of memory however often they try again.
 *
 * <p>While the destination fails, the files stay in memory and only the oldest is tried, after ever longer pauses.
 * Each repeat is paid for from the export rate. If that goes on for long, the assignment ends, in case another node
 * can reach the destination. See {@code journal/destinations.md}.
 */
final class Uploads {
    private static final Logger LOG = LoggerFactory.getLogger(Uploads.class);

    /** Uploads share the export rate, so that they flow as evenly as pages. But a file must not delay its checkpoint. */
    private static final long BYTES_PER_SECOND_MIN = 32 << 20;

    /** What was learnt of the destination outlasts a node's rests between assignments. */
    private static final Duration REMEMBER_FOR = Duration.ofMinutes(1);

    private record Attempt(long sinceNanos, Duration timeout) {}

    private record Outage(long sinceNanos, String reason) {}

    private static final class Upload {
        private final Assignment assignment;
        private final Batch batch;
        private final long bytes;
        private final CompletableFuture<Output> stored = new CompletableFuture<>();
        private @Nullable Attempt attempt;

        Upload(Assignment assignment, Batch batch) {
            this.assignment = assignment;
            this.batch = batch;
            this.bytes = batch.bytes();
        }
    }

    private final Blocking blocking;
    private final Admission admission;
    private final MemoryBudget memory;
    private final UploadSpeed speed;
    private final Backoff backoff = new Backoff(Duration.ofMillis(250), Duration.ofSeconds(8));

    /** Oldest first. */
    private final List<Upload> uploads = new ArrayList<>();

    private @Nullable Outage outage;
    private boolean pausing;
    private long usedAtNanos;

    Uploads(Blocking blocking, Admission admission, MemoryBudget ofNode) {
        this.memory = ofNode.branch("one collection", ofNode.limitBytes());
        this.blocking = blocking;
        this.admission = admission;
        this.speed = new UploadSpeed(blocking.loop());
        this.usedAtNanos = now();
    }

    /** A job's first file need not wait for another job's. */
    boolean hasRoom(long job) {
        boolean first = uploads.stream().noneMatch(upload -> upload.assignment.job() == job);
        return uploads.size() < (first ? 2 : 1) * admission.limits().slots();
    }

    boolean hasFileOfJobOrAbandoned(long job) {
        return uploads.stream().anyMatch(upload -> upload.assignment.job() == job || upload.assignment.isStopped());
    }

    boolean hasAbandoned() {
        return uploads.stream().anyMatch(upload -> upload.assignment.isStopped());
    }

    /** Counts the collection's batches, from their first page on. */
    MemoryBudget memory() {
        return memory;
    }

    long fileBytes() {
        return speed.fileBytes();
    }

    /** Why the last attempt failed, unless one has succeeded since. */
    @Nullable
    String failure() {
        return outage == null ? null : outage.reason();
    }

    /** Takes the batch over, and closes it in the end. It never completes if the assignment stops first. */
    CompletableFuture<Output> store(Assignment assignment, Batch batch) {
        Upload upload = new Upload(assignment, batch);
        uploads.add(upload);
        sendWhatIsDue();
        return upload.stored;
    }

    /** The limit that was passed, if the assignment is held up by an attempt that has taken too long. */
    @Nullable
    Duration overdueFor(Assignment assignment) {
        Duration passed = null;
        for (Upload upload : uploads) {
            Attempt attempt = upload.attempt;
            if (attempt != null && isOverdue(attempt)) {
                speed.onOverdue(upload.bytes, attempt.timeout());
                passed = upload.assignment == assignment || !hasRoom(assignment.job()) ? attempt.timeout() : passed;
            }
        }
        return passed;
    }

    /** Lets go of the files of stopped assignments. One that a thread still holds keeps its slot. */
    void dropAbandoned() {
        usedAtNanos = now();
        for (Upload upload :
                uploads.stream().filter(each -> each.assignment.isStopped()).toList()) {
            if (upload.attempt == null) {
                remove(upload);
            } else {
                upload.batch.abandon();
            }
        }
    }

    boolean isForgettable() {
        return uploads.isEmpty() && now() - usedAtNanos > REMEMBER_FOR.toNanos();
    }

    private void sendWhatIsDue() {
        if (outage == null) {
            List.copyOf(uploads).stream()
                    .filter(upload -> upload.attempt == null)
                    .forEach(this::send);
        } else if (!pausing && uploads.stream().noneMatch(this::isAwaited)) {
            uploads.stream()
                    .filter(upload -> upload.attempt == null)
                    .findFirst()
                    .ifPresent(this::send);
        }
    }

    private boolean isAwaited(Upload upload) {
        return upload.attempt != null && !isOverdue(upload.attempt);
    }

    private boolean isOverdue(Attempt attempt) {
        return now() - attempt.sinceNanos() >= attempt.timeout().toNanos();
    }

    private void send(Upload upload) {
        Attempt attempt = new Attempt(now(), speed.timeout());
        upload.attempt = attempt;
        long bytesPerSecond = Math.max(
                BYTES_PER_SECOND_MIN,
                admission.bytesPerSecond() / admission.limits().slots());
        UploadLimits limits = new UploadLimits(bytesPerSecond, attempt.timeout());
        blocking.call(() -> upload.batch.finish(limits))
                .whenComplete((output, failure) -> blocking.loop().execute(() -> {
                    upload.attempt = null;
                    if (failure == null) {
                        onStored(upload, attempt, output);
                    } else {
                        onFailure(upload, attempt, failure);
                    }
                    dropAbandoned();
                    sendWhatIsDue();
                }));
    }

    private void onStored(Upload upload, Attempt attempt, Output output) {
        // A file without versions is never sent, and so says nothing of the destination.
        if (output.totals().storedBytes() > 0) {
            speed.onStored(upload.bytes, Duration.ofNanos(now() - attempt.sinceNanos()));
            if (outage != null) {
                LOG.info("Uploads to {} work again", blocking.uri());
            }
            outage = null;
            backoff.reset();
        }
        remove(upload);
        upload.stored.complete(output);
    }

    private void onFailure(Upload upload, Attempt attempt, Throwable failure) {
        Trouble trouble = Trouble.of(failure);
        if (isOverdue(attempt)) {
            speed.onOverdue(upload.bytes, attempt.timeout());
        } else if (upload.assignment.isStopped()) {
            // Stopping closes the collection under its uploads, so this says nothing of the destination.
            return;
        }
        if (outage == null) {
            LOG.warn("Job {}: an upload failed: {}", upload.assignment.job(), trouble.reason());
        }
        // From the attempt's start, so that it makes no difference whether the store's client or this node sees it time
        // out.
        outage = new Outage(outage == null ? attempt.sinceNanos() : outage.sinceNanos(), trouble.reason());
        if (trouble.fatal() || now() - outage.sinceNanos() >= UploadSpeed.FIRST_TIMEOUT.toNanos()) {
            remove(upload);
            upload.stored.completeExceptionally(failure);
        }
        Duration repaid = admission.chargeRepeat(upload.assignment.job(), upload.bytes);
        if (!pausing) {
            pausing = true;
            blocking.loop().schedule(backoff.next().plus(repaid), () -> {
                pausing = false;
                sendWhatIsDue();
            });
        }
    }

    private void remove(Upload upload) {
        uploads.remove(upload);
        upload.batch.close();
    }

    private long now() {
        return blocking.loop().nanoTime();
    }
}
