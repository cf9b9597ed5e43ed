package io.stillframe.backup.jobs.state;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.backup.work.Location;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster's schedules, as jobs know them: backups save them, and restores bring them back. */
public interface SavedSchedules {
    List<JsonNode> saved();

    /** Whether there is such a schedule, and it is meant to cover every moment. */
    boolean takesIncrementals(long schedule);

    /** The oldest history that its next backups need, or 0. */
    long heldFrom(long schedule);

    /** The time before which it keeps no restore point, or 0. */
    long keptFrom(long schedule);

    /** Where and with which key it writes now. Null if there is no such schedule. */
    @Nullable
    Location locationOf(long schedule);

    /** How far the schedules have saved, by jobs or by rounds. It includes those that were dropped last. */
    List<KnownSaved> sightings();

    /** The URIs of the schedules' second collections. */
    List<String> copies();

    /** Another cluster makes the backups from now on, so each is as if it had been adopted: it holds no history, and copies nothing. */
    void standDown();

    /** Has the schedule compare its key and progress with its collection. */
    void doubt(long schedule);

    /**
     * Adds another cluster's schedule, paused, unless its collection has one here. If that is the collection that was
     * restored, it takes the key from where this cluster has it.
     */
    void adopt(JsonNode saved, Location restored);

    /** Drops the paused schedule of the same collection if that cluster has altered it, so that the altered one can be adopted. */
    void dropIfAltered(JsonNode saved);
}
