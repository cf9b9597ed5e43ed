/**
 * The directory of ranges, and the decisions on when they split, merge and move. Nothing here does I/O or reads a
 * clock, so the same cluster always gets the same plan.
 *
 * <p>Whatever picks a move, only {@code PlanningRound.plan} hands it out, and only if {@code MoveRule} permits it.
 */
@NullMarked
package io.stillframe.meta.placement;

import org.jspecify.annotations.NullMarked;
