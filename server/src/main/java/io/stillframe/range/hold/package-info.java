/**
 * What a range keeps of unfinished transactions: the keys that they hold, and the decisions that it has made.
 *
 * <ul>
 *   <li>A key is held by one writer, or by any number of readers, or by any number of adders.
 *   <li>A hold commits above its floor, and its floor only rises. So a key's history is final up to its lowest floor.
 *   <li>Adders share a key only if each one's condition holds whichever of the others commit, in whatever order.
 *   <li>A key's versions are written in the order of their timestamps, and no two have the same one.
 *   <li>Holds follow their keys, and decisions their anchors, through splits, merges and copies.
 * </ul>
 *
 * <p>Only the store's writer uses {@link io.stillframe.range.hold.Holds}, and every replica's is the same. Any thread may read
 * {@link io.stillframe.range.hold.HeldKeys}.
 */
@NullMarked
package io.stillframe.range.hold;

import org.jspecify.annotations.NullMarked;
