package io.stillframe.backup.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.backup.work.Location;
import java.util.List;

/** The cluster's schedules, as jobs know them: backups save them, and restores bring them back. */
public interface SavedSchedules {
    List<JsonNode> saved();

    /** Whether there is such a schedule, and it is meant to cover every moment. */
    boolean takesIncrementals(long schedule);

    /**
     * Adds another cluster's schedule, paused, unless its collection has one here. If that is the collection that was
     * restored, it takes the key from where this cluster has it.
     */
    void adopt(JsonNode saved, Location restored);
}
