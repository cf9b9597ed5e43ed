/**
 * The jobs that write keys: restores of every mode, standbys and imports.
 *
 * <ul>
 *   <li>A restore's span is fenced from before its first row until after its last. The job shuts out its own late loads
 *       by raising the fence with a later token.
 *   <li>A standby's span is exact only between rounds. A round is committed before its first write, and is finished,
 *       widened or undone before the keys open.
 * </ul>
 */
@NullMarked
package io.stillframe.backup.jobs.load;

import org.jspecify.annotations.NullMarked;
