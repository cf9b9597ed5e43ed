/**
 * Backups, restores and fingerprints as durable jobs. They run beside the metadata leader, on the jobs' loop.
 * This package has the {@code JobCoordinator} that drives them, and the desks that answer calls. Each package below it uses only
 * later ones: {@code load}, {@code save}, {@code run}, {@code ledger} and {@code state}.
 *
 * <ul>
 *   <li>All that matters is in a job's rows, so the next term's coordinator goes on from those.
 *   <li>Each step is safe to repeat, and starts only once the one before it is committed. A job's {@code Phase} only
 *       moves forward.
 *   <li>The loop never waits for a collection: workers do.
 * </ul>
 */
@NullMarked
package io.stillframe.backup.jobs;

import org.jspecify.annotations.NullMarked;
