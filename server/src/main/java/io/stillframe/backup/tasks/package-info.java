/**
 * Work that needs only a collection, and so can be done by any node or by a {@code backup worker} outside the cluster.
 *
 * <ul>
 *   <li>Every task may be repeated, also by two at once. So it costs only time if a live worker is taken for dead.
 *   <li>The metadata leader decides everything. A worker deletes no backup, and keeps nothing that a restart would need.
 *   <li>While a worker is live, nodes get no new task.
 * </ul>
 *
 * The cluster's side runs on the jobs' loop. See journal/merged-fulls.md.
 */
@NullMarked
package io.stillframe.backup.tasks;

import org.jspecify.annotations.NullMarked;
