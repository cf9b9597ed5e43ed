/**
 * Takes the rows that an import's command sends to a node, and loads them as a restore does. It runs on the jobs' loop.
 *
 * <ul>
 *   <li>A batch is only in memory, and may be forgotten at any time. The command still has its rows.
 *   <li>A span is reported to the job only once all its rows are committed.
 *   <li>A batch moves only while its command asks, so a dead command soon holds nothing on any node.
 *   <li>A call that brings rows is answered at once, since it holds memory that the parcels need too.
 * </ul>
 */
@NullMarked
package io.stillframe.imports;

import org.jspecify.annotations.NullMarked;
