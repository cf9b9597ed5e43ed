/**
 * Judges a run. The {@code Ledger} holds every version that any replica applied. Each of those must be the effect of
 * exactly one client write, and each answer, backup and replica must agree with them. Timestamps give the order of all
 * writes, so {@code Order} checks strict serializability without a search.
 */
@NullMarked
package io.stillframe.sim.history;

import org.jspecify.annotations.NullMarked;
