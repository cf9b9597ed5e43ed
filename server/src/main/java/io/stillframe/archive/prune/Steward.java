package io.stillframe.archive.prune;

import io.stillframe.archive.format.Configuration;

/**
 * The schedule that prunes, as its cluster knows it now. That may be ahead of what the backups say.
 *
 * @param uri of the schedule's collection
 * @param isNew whether the schedule was made after the cluster took another's place
 */
public record Steward(String clusterId, Configuration configuration, String uri, boolean isNew) {}
