package io.stillframe.backup.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.backup.work.Location;
import java.util.List;

/** The cluster's schedules, as backups save them and restores bring them back. */
public interface SavedSchedules {
    List<JsonNode> saved();

    /**
     * Adds another cluster's schedule, paused, unless its collection has one here. If that is the collection that was
     * restored, it takes the key from where this cluster has it.
     */
    void adopt(JsonNode saved, Location restored);
}
