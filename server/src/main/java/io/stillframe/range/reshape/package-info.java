/**
 * How replicas come and go, and how ranges change their bounds, members and leaders. The range loop owns all state
 * here.
 *
 * <ul>
 *   <li>A key has at most one replica or remnant on a node, and keys with neither are empty in the store. The loop changes
 *       its tables first. The writer then does the same to the store, in the same order and in one batch.
 *   <li>A replica is given up only on proof: a descriptor of a later generation that leaves this node out, or that
 *       covers the replica's start. A frozen replica stays even then, until its left neighbour here has applied the
 *       merge.
 *   <li>A key is erased only for a copy of that key, for a repair, or because a range that has it is seen to live without
 *       this node. Until then it stays in a remnant.
 *   <li>A replica that cannot apply an entry keeps its data until it is offered a copy from past that entry.
 *   <li>After a restart, a range with a log and no replica may only be waiting for its split to be replayed.
 *   <li>A range's tombstone is never dropped, since nothing bounds how late a deposed leader may offer an old state.
 *   <li>A range's log holds one change at a time. Its leader checks each against the range's own state, since the
 *       caller's directory may lag. A change that has already happened is a success.
 *   <li>Each step of a merge is in a log, so a new leader of either range goes on with it. The left range decides the
 *       outcome.
 * </ul>
 */
@NullMarked
package io.stillframe.range.reshape;

import org.jspecify.annotations.NullMarked;
