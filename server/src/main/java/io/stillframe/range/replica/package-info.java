/**
 * One replica, and what all of a node's replicas run on: rounds, messages and the table that finds them.
 *
 * <ul>
 *   <li>An entry is committed, dispatched to the store's writer, applied and released, in that order.
 *   <li>A replica is in one {@code ReplicaState}. Whoever holds it has a {@code Custody}, and it has one holder at a time.
 *   <li>The spans of a node's replicas never overlap.
 *   <li>A replica has no lock. Other threads see its {@code ReplicaView}, which is replaced whole. A reader takes a
 *       view, reads the store, and then checks that the replica still has the same shape.
 *   <li>A write is marked before it is stamped. So a reader that finds no mark knows that the write will be stamped
 *       above the time at which it looked ({@code WriteMarks}).
 *   <li>The caller of each proposal is answered exactly once.
 *   <li>An idle replica is in no queue and has no timer.
 *   <li>No task of a serving node's range loops looks at all replicas. It keeps a set ({@code ReplicaSets}), or goes in
 *       slices ({@code ReplicaWalk}).
 * </ul>
 *
 * <p>A replica belongs to its {@code RangeLoop}, and the node's loop may touch all of them. Any thread may look a replica up
 * by key, read its view and its marks, and sample its load.
 */
@NullMarked
package io.stillframe.range.replica;

import org.jspecify.annotations.NullMarked;
