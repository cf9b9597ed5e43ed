package io.stillframe.backup.export;

import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Trouble;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The files that a node is storing. Each job may have as many as there are slots. The count outlives assignments, so
 * a hung destination holds a fixed amount of memory however often the job tries again.
 */
final class Uploads {
    private static final Duration RETRY_FOR = Duration.ofSeconds(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    /** Uploads share the export rate, so that they flow as evenly as pages. But a file must not delay its checkpoint. */
    private static final long BYTES_PER_SECOND_MIN = 32 << 20;

    private record Upload(long job, long sinceNanos) {}

    private final Blocking blocking;
    private final Admission admission;

    /** Oldest first. */
    private final List<Upload> running = new ArrayList<>();

    Uploads(Blocking blocking, Admission admission) {
        this.blocking = blocking;
        this.admission = admission;
    }

    boolean hasRoom(long job) {
        return of(job).count() < admission.limits().slots();
    }

    long longestRunningNanos(long job) {
        return of(job).findFirst()
                .map(oldest -> blocking.loop().nanoTime() - oldest.sinceNanos())
                .orElse(0L);
    }

    CompletableFuture<Output> store(long job, Batch batch) {
        Upload upload = new Upload(job, blocking.loop().nanoTime());
        running.add(upload);
        long bytesPerSecond = Math.max(
                BYTES_PER_SECOND_MIN,
                admission.bytesPerSecond() / admission.limits().slots());
        return Futures.retry(
                        blocking.loop(),
                        RETRY_FOR,
                        RETRY_PAUSE,
                        failure -> !Trouble.of(failure).fatal(),
                        () -> blocking.call(() -> batch.finish(bytesPerSecond)))
                .whenComplete((_, _) -> running.remove(upload));
    }

    private Stream<Upload> of(long job) {
        return running.stream().filter(upload -> upload.job() == job);
    }
}
