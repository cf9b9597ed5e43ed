package io.stillframe.range;

import java.util.List;

/**
 * Some replicas that may have changed.
 *
 * @param gone the ranges of which this node no longer has one
 * @param leavesSome whether more have changed than one listing takes, so that the next has the rest
 */
public record ReplicaChanges(List<ReplicaStatus> present, List<Long> gone, boolean leavesSome) {}
