/**
 * Backups, restores and fingerprints as durable jobs. They run beside the metadata leader, on the jobs' loop.
 *
 * <ul>
 *   <li>All that matters is in a job's rows, so the next term's coordinator goes on from those.
 *   <li>Each step is safe to repeat, and starts only once the one before it is committed. A job's {@code Phase} only
 *       moves forward.
 *   <li>A job's protection follows from its row and is committed with it, so none is missing or outlives its job.
 *   <li>The commit that ends a backup's export fixes its files. So every coordinator that publishes it, even a deposed
 *       one, names the same.
 *   <li>A restore's span is fenced from before its first row until after its last. The job shuts out its own late loads
 *       by raising the fence with a later token.
 *   <li>A standby's span is exact only between rounds. A round is committed before its first write, and is finished,
 *       widened or undone before the keys open.
 *   <li>Only the {@code Ledger} says where history is broken, or which cluster it came from.
 *   <li>The loop never waits for a collection: workers do.
 * </ul>
 */
@NullMarked
package io.stillframe.backup.jobs;

import org.jspecify.annotations.NullMarked;
