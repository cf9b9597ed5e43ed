/**
 * The one write-ahead log that all of the ranges on a node share.
 *
 * <p>The log is a stream of checksummed batches, cut into segment files. A batch is written only once the one before it
 * is on disk, so a crash can tear only the last, and recovery keeps all of a batch or none. Any other unreadable byte
 * is damage, which recovery gets past only if a later checkpoint needs nothing before it. A <i>location</i> is a byte offset in that stream, over the log's whole life.
 *
 * <p>The range loop owns all state. Three worker threads write batches, read old entries and prepare files.
 */
@NullMarked
package io.stillframe.wal;

import org.jspecify.annotations.NullMarked;
