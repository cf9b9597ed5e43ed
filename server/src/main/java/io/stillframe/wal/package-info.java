/**
 * The one write-ahead log that all of the ranges on a node share. It is a stream of checksummed batches, cut into
 * segment files. A <i>location</i> is a byte offset in that stream, over the log's whole life.
 *
 * <ul>
 *   <li>Changes show at once, and reach the disk in the order in which they were made, across all ranges.
 *   <li>A batch is written only once the one before it is on disk. So a crash can tear only the last, and recovery
 *       keeps all of a batch or none.
 *   <li>A second file shows every acknowledged batch, so a lost end cannot pass for a torn one.
 *   <li>Any other unreadable byte is damage. Recovery mends it from the copy of the end or from parity, or gets past it
 *       if a later checkpoint needs nothing before it.
 *   <li>Each use of a file has its own salt, so neither an earlier use nor a client's value can pass for a batch.
 *   <li>What is still needed in a segment is written again before that segment is dropped, so no range pins a file.
 * </ul>
 *
 * <p>A range's log belongs to that range's strand of the node's loop, and the end of the stream has a lock. Cleaning and
 * checkpoints touch all ranges, so they run on the loop itself. No method blocks. Three worker threads write batches, read
 * old entries and prepare files.
 */
@NullMarked
package io.stillframe.wal;

import org.jspecify.annotations.NullMarked;
