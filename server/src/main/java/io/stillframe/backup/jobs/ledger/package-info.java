/**
 * The cluster's history as jobs know it, and what follows from it: the times that they read at, what they protect, and what a
 * successor inherits.
 *
 * <ul>
 *   <li>Only the {@code Ledger} says where history is broken, or which cluster it came from.
 *   <li>Only the {@code ClusterFence} says whether the cluster serves, as one {@code ClusterRole}.
 *   <li>A job's protection follows from its row and is committed with it, so none is missing or outlives its job.
 * </ul>
 */
@NullMarked
package io.stillframe.backup.jobs.ledger;

import org.jspecify.annotations.NullMarked;
