/**
 * One node's part in making new ranges over spans whose majority is lost. The range loop owns all state here.
 *
 * <ul>
 *   <li>A survivor's rows pass to the new ranges in one batch, which also ends the old replica and stores how they
 *       began. Until then the old replica is whole, and afterwards a repeated order finds that record.
 *   <li>A survivor is overtaken from the batch that adds the first version to it, and then applies, serves and copies
 *       nothing. Every site begins by taking such versions out, so no attempt builds on another's.
 *   <li>An old replica loses its log only if a new range takes its start. Otherwise its range may have split and live
 *       on, and may count on what it acknowledged. It stays, hollow, over the keys before the new ranges.
 *   <li>A backup outranks the uncommitted tail of a log. The tail counts only if the two agree on every version up to
 *       the backup's time.
 *   <li>Keys that an online restore had yet to load in the survivor stay unloaded, or get their rows from a full before any later version.
 *   <li>A survivor that no incremental joins to a full is compared with it. The time between the two counts as lost.
 *   <li>A new range serves nothing, and is copied nowhere, until it is on disk.
 *   <li>A write whose version comes without its receipt can no longer be retried when the range opens.
 * </ul>
 *
 * <p>The caller sees to it that only one node builds each span. See {@code journal/range-repair.md}.
 */
@NullMarked
package io.stillframe.range.repair;

import org.jspecify.annotations.NullMarked;
