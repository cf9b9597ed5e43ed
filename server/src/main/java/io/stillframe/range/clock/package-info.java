/**
 * Cluster time: what a node knows of it, and so how it must stamp a write and when it may answer.
 *
 * <ul>
 *   <li>A node knows cluster time only within bounds. It stamps a write at the upper bound, and reveals it only once
 *       the lower bound has passed the stamp. So whatever is sent afterwards, to any node, is stamped higher.
 *   <li>Once the cluster has a timeline, a node without bounds takes no writes.
 *   <li>A member's clock is set once. It can be steered, but never steps. A member whose machine restarts has lost its
 *       clock for good.
 *   <li>A timeline neither gains members nor jumps: it is replaced. Writes obey both until no node can take a write
 *       without knowing of the new one. So any two writers have a timeline in common.
 * </ul>
 *
 * <p>The range loop owns the timelines. Any thread may use {@code ClusterClock}.
 */
@NullMarked
package io.stillframe.range.clock;

import org.jspecify.annotations.NullMarked;
