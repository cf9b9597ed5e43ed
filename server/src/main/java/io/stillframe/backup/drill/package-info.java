/**
 * Drills: a real restore into throw-away nodes, compared with the live cluster. The command line and schedules run the
 * same {@link io.stillframe.backup.drill.Drill}.
 *
 * <ul>
 *   <li>The nodes form a blank cluster and load only keys, so they have no schedule to resume and no succession to claim.
 *   <li>They run in a process of their own, which ends when its input is closed. A shell then deletes its folder.
 *   <li>A drill passes only if it has compared what it restored.
 * </ul>
 *
 * See journal/drills.md.
 */
@NullMarked
package io.stillframe.backup.drill;

import org.jspecify.annotations.NullMarked;
