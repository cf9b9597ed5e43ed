package io.stillframe.backup.jobs;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Chain;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a job settled while it prepared.
 *
 * @param from the start of the history that a backup holds; 0 if it holds none
 * @param chain the backups that a restore reads
 * @param expectedBytes about how much a restore will load
 * @param fencedAfter a restore writes nothing at or below this, and every backup that is later knows of it. It is
 *     {@link #BEHIND_GATE} in a cluster that has never served
 * @param emptyAt when the fenced span was found empty; a restore's rows are all stamped above this. Until then it is
 *     {@link #NOT_LOADING}. It is always {@link #HOLDS_UP_BACKUPS} if no backup may be taken beside the restore
 * @param visibleAt a timestamp after every write of a restore, once there will be no more; until then 0
 * @param source the cluster whose backups a restore reads
 * @param baseline what a restore goes back to if it is given up; null until its span is fenced
 * @param following null until a standby has followed, or been promoted
 * @param collectionId that of the collection in which a backup or restore began; null if that is not known
 * @param mayLackKeys whether nodes of version 0.4.0 may have exported this backup, or the full that this restore reads
 */
public record Plan(
        long from,
        long asOf,
        List<String> chain,
        long expectedBytes,
        long fencedAfter,
        long emptyAt,
        long visibleAt,
        @Nullable String source,
        @Nullable Baseline baseline,
        @Nullable Following following,
        @Nullable String collectionId,
        boolean mayLackKeys) {
    static final long BEHIND_GATE = 1;
    static final long HOLDS_UP_BACKUPS = 0;
    static final long NOT_LOADING = Long.MAX_VALUE;
    static final Plan NONE = toExport(0, 0);

    static Plan toExport(long from, long asOf) {
        return new Plan(from, asOf, List.of(), 0, 0, 0, 0, null, null, null, null, false);
    }

    Plan into(@Nullable String collection, boolean doubtful) {
        return changed(copy -> {
            copy.collectionId = collection;
            copy.mayLackKeys = doubtful;
        });
    }

    Plan toRestore(Chain backups, long checkedAt, boolean allowsBackups) {
        String cluster = backups.backups().getFirst().clusterId();
        long empty = allowsBackups ? NOT_LOADING : HOLDS_UP_BACKUPS;
        return new Plan(
                0, backups.asOf(), backups.ids(), 0, checkedAt, empty, 0, cluster, null, following, null, false);
    }

    Plan fenced(Baseline start, long bytes) {
        return changed(copy -> {
            copy.expectedBytes = bytes;
            copy.emptyAt = holdsUpBackups() ? HOLDS_UP_BACKUPS : start.at();
            copy.baseline = start;
        });
    }

    Plan withVisibleAt(long timestamp) {
        return changed(copy -> copy.visibleAt = timestamp);
    }

    Plan withAsOf(long reached) {
        return changed(copy -> copy.asOf = reached);
    }

    Plan withBaselineAt(long timestamp) {
        return changed(copy -> copy.baseline = new Baseline(timestamp, isPristine()));
    }

    Plan with(Following next) {
        return changed(copy -> copy.following = next);
    }

    Following standby() {
        return following == null ? Following.START : following;
    }

    long baselineAt() {
        return requireNonNull(baseline).at();
    }

    boolean isPristine() {
        return baseline != null && baseline.pristine();
    }

    boolean holdsUpBackups() {
        return fencedAfter != 0 && emptyAt == HOLDS_UP_BACKUPS;
    }

    private Plan changed(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new Plan(
                from,
                copy.asOf,
                chain,
                copy.expectedBytes,
                fencedAfter,
                copy.emptyAt,
                copy.visibleAt,
                source,
                copy.baseline,
                copy.following,
                copy.collectionId,
                copy.mayLackKeys);
    }

    /** The fields that change once a plan has been made. */
    private final class Copy {
        private long asOf = asOf();
        private long expectedBytes = expectedBytes();
        private long emptyAt = emptyAt();
        private long visibleAt = visibleAt();
        private @Nullable Baseline baseline = baseline();
        private @Nullable Following following = following();
        private @Nullable String collectionId = collectionId();
        private boolean mayLackKeys = mayLackKeys();
    }
}
