/**
 * The directory of ranges, and the decisions on when they split, merge and move. Nothing here does I/O or reads a
 * clock, so the same cluster always gets the same plan.
 */
@NullMarked
package io.stillframe.meta.placement;

import org.jspecify.annotations.NullMarked;
