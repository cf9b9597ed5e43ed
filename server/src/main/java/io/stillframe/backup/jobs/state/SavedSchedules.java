package io.stillframe.backup.jobs.state;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Changes;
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

    /** Another cluster makes the backups from now on, so each is as if it had been inherited: it holds no history, and copies nothing. */
    Changes standDown(Changes changes);

    /** Has the schedule compare its key and progress with its collection. */
    void doubt(long schedule);

    /**
     * Puts another cluster's schedules, paused, in place of all that are inherited or have stood down. One that an operator has made or
     * resumed here stays, and keeps its collection. That of the restored collection takes the key from where this cluster has it.
     * Safe to repeat.
     */
    void inherit(List<JsonNode> saved, Location restored);

    /** Where and with which key this cluster would write in place of another's schedule, once it has inherited that. */
    Location heirOf(JsonNode saved, @Nullable Location restored);

    /** Where another cluster's schedule writes. */
    String uriOf(JsonNode saved);

    /** Pauses them all, and leaves their progress as it is. */
    void pauseAll();
}
