package io.stillframe.range.peer;

import java.util.List;

/**
 * The processes with which one process has promises in force, given or held. A node's id does not tell a process, since
 * a copy of a disk can run beside its original.
 *
 * @param complete false just after a start, while promises that the node has forgotten may last
 */
public record Partners(Run own, List<Run> runs, boolean complete) {
    public record Run(int node, long incarnation) {}
}
