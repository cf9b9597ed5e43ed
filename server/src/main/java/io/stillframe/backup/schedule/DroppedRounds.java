package io.stillframe.backup.schedule;

import io.stillframe.archive.Archive;
import io.stillframe.backup.continuous.OpeningIds;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unfinished exports of a continuous schedule that is being dropped. No later fold or pruning would delete their files.
 * It tries once, and {@code backup verify} names what is left.
 *
 * @param saved how far the schedule had saved
 */
record DroppedRounds(Term term, ScheduleStore store, Location location, long saved) {
    private static final Logger LOG = LoggerFactory.getLogger(DroppedRounds.class);

    /** For the uploads that are under way. */
    private static final Duration DELAY = Duration.ofSeconds(10);

    void discardSoon() {
        term.cluster().loop().schedule(DELAY, () -> {
            // A continuous successor deletes them itself, and has rounds of its own under way.
            if (term.leader().isLeading()
                    && store.writingTo(location).filter(Schedule::continuous).isEmpty()) {
                String clusterId = term.cluster().clusterId();
                term.archives()
                        .call(location, archive -> discard(archive, clusterId))
                        .exceptionally(failure -> {
                            LOG.info(
                                    "A dropped schedule may have left files: {}",
                                    Trouble.of(failure).reason());
                            return false;
                        });
            }
        });
    }

    /** Runs on a worker. If the collection has lost backups, files without a manifest may be theirs, and stay. */
    private boolean discard(Archive archive, String clusterId) {
        DestinationCheck.requireCollection(archive, location);
        boolean whole = archive.coverage().covers(clusterId, saved);
        if (whole) {
            archive.deletions().discardUnfinished(clusterId, id -> OpeningIds.isRoundOrOpening(id, clusterId));
        }
        return whole;
    }
}
