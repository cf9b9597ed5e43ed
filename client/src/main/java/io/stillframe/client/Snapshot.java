package io.stillframe.client;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Version;
import java.util.List;

/**
 * Keys as they were at one timestamp.
 *
 * @param timestamp a read of these keys as of it gives these versions again
 * @param versions one for each key, in the order asked. Its value is null if the key is absent or deleted
 */
public record Snapshot(long timestamp, List<Version> versions) {
    /** The conditions under which a write is applied only if none of the keys has been set or deleted since. */
    public List<Condition> unchanged() {
        return versions.stream()
                .<Condition>map(version -> new Condition.UnchangedSince(version.key(), timestamp))
                .toList();
    }
}
