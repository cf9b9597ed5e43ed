package io.stillframe.backup.api;

/**
 * What replacing live keys does to them.
 *
 * @param added keys that the backup has and the cluster lacks
 * @param changed keys that get another value
 * @param deleted keys that the cluster has and the backup lacks
 */
public record KeyChanges(long added, long changed, long deleted) {
    public static final KeyChanges NONE = new KeyChanges(0, 0, 0);

    public KeyChanges plus(KeyChanges other) {
        return new KeyChanges(added + other.added, changed + other.changed, deleted + other.deleted);
    }
}
