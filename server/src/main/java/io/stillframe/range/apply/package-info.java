/**
 * From a committed entry to the store, and from a flushed store to a shorter log.
 *
 * <ul>
 *   <li>Only a store writer changes a replica's stored state. Plain writes of different loops are applied side by side.
 *       All other work runs alone, in the order given ({@code StoreWriter}).
 *   <li>The writer does not wait for a key to come from the disk. It parks that one range until {@code ColdKeys} has
 *       read the key. It does wait to read shelved receipts.
 *   <li>An entry that changes its range, or needs more than the store, goes in a task of its own. Only that range waits
 *       for it.
 *   <li>The store has no log. So the node's log drops an entry only after a flush that began once the entry was applied
 *       ({@code Flusher}).
 *   <li>A parcel's file stays, through restarts too, for as long as an entry could ask for it.
 * </ul>
 *
 * <p>Each range loop has an {@code Applier} and a writer. The node's loop owns all other state here.
 */
@NullMarked
package io.stillframe.range.apply;

import org.jspecify.annotations.NullMarked;
