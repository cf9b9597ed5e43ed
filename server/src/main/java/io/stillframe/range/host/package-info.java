/**
 * Puts one node's range layer together, and takes each message to its part.
 *
 * <p>{@code NodeParts} holds what a node has one of, and {@code LoopParts} what runs its replicas.
 *
 * <h2>Threads</h2>
 *
 * Each replica belongs to one <i>range loop</i>. Those are strands of <i>the node's loop</i>, whose own tasks run alone and
 * in their place in the order of all tasks. So a task of the node's loop may touch anything, as if there were one thread.
 * Where other packages say "the range loop" of state that is not one replica's, they mean the node's loop.
 *
 * <ul>
 *   <li>A range loop runs only requests, appends and their replies, Raft's ticks, and the results of plain writes.
 *   <li>It changes only its own replicas. It reads promises, timelines and the table of replicas freely, since only the
 *       node's loop changes those.
 *   <li>What range loops change together has a lock: the end of the log, the outbox, what frames say of their senders,
 *       the pace of catching up, and whatever {@code LoopParts.onApplied} calls. None of those waits for a task.
 *   <li>Anything else goes to the node's loop, by {@code Loop.dispatch}.
 * </ul>
 */
@NullMarked
package io.stillframe.range.host;

import org.jspecify.annotations.NullMarked;
