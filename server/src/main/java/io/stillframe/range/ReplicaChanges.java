package io.stillframe.range;

import java.util.List;

/**
 * Some replicas that may have changed.
 *
 * @param gone the ranges of which this node no longer has one
 */
public record ReplicaChanges(List<ReplicaStatus> present, List<Long> gone) {}
