package io.stillframe.backup.export;

import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Trouble;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The files that a node is storing. Each job may have as many as there are slots. The count outlives assignments, so
 * a hung destination holds a fixed amount of memory however often the job tries again.
 */
final class Uploads {
    private static final Duration RETRY_FOR = Duration.ofSeconds(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    private final Blocking blocking;
    private final Admission admission;
    private final Map<Long, Integer> countByJob = new HashMap<>();

    Uploads(Blocking blocking, Admission admission) {
        this.blocking = blocking;
        this.admission = admission;
    }

    boolean hasRoom(long job) {
        return countByJob.getOrDefault(job, 0) < admission.limits().slots();
    }

    CompletableFuture<Output> store(long job, Batch batch) {
        countByJob.merge(job, 1, Integer::sum);
        return Futures.retry(
                        blocking.loop(),
                        RETRY_FOR,
                        RETRY_PAUSE,
                        failure -> !Trouble.of(failure).fatal(),
                        () -> blocking.call(batch::finish))
                .whenComplete((_, _) -> countByJob.computeIfPresent(job, (_, count) -> count == 1 ? null : count - 1));
    }
}
