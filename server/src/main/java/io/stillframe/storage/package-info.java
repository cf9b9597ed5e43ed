/**
 * Versions of keys on one node, and beside them unversioned system rows. {@code docs/storage.md} describes the layout.
 *
 * <ul>
 *   <li>A batch becomes visible all at once. A crash loses some newest whole batches, but none that was committed
 *       before a finished flush began.
 *   <li>Each key's versions arrive in rising order, though they may lie below other keys' newest.
 *   <li>A key's later version is never in an older layer, so the first layer that has the key answers.
 *   <li>A snapshot never changes. Its history is whole from its GC threshold on, and an older read fails with
 *       {@code TOOOLD}.
 *   <li>The GC threshold only rises.
 *   <li>Every part of the store's memory has a fixed limit, whatever the store holds.
 * </ul>
 *
 * <p>Writers fill batches of different keys side by side, and commit them one at a time.
 * Any thread reads, and may wait for the disk unless the method says
 * otherwise.
 */
@NullMarked
package io.stillframe.storage;

import org.jspecify.annotations.NullMarked;
