/**
 * Reads sealed history on a node, page by page, for backups and fingerprints.
 *
 * <ul>
 *   <li>The order is fixed: the replica is sealed, the page is admitted, and only then is a snapshot opened. An export
 *       holds nothing of a range's while it waits, so it cannot hold up a write or a split.
 *   <li>Work and cursors are keys, never range ids. A split, a merge or a move changes only who reads the next page.
 *   <li>A second replica confirms each page of a backup. {@code docs/guarantees.md} gives the exceptions.
 *       The checksum that it confirms must be that of the file's versions, and stays in the catalog.
 *   <li>A batch reserves all its memory before its first page. Uploads hold no slot, and a hung destination holds a
 *       fixed amount of memory however often jobs try again.
 *   <li>Only durable results are reported.
 * </ul>
 *
 * <p>The jobs' loop owns all state. Export workers read and compress pages, and each collection's transfer threads
 * upload them.
 */
@NullMarked
package io.stillframe.backup.export;

import org.jspecify.annotations.NullMarked;
