/**
 * Backup collections, with no need of a cluster. {@link io.stillframe.archive.Archive} is the way in, and this package has what it hands
 * out: publishing, ownership, merged fulls and the states that may be read. docs/architecture.md lists the packages around it.
 *
 * <ul>
 *   <li>A backup exists only once its manifest does, and no read succeeds on partial or changed data.
 *   <li>A borrowed full has no data, and its chain has its lender's behind it.
 *   <li>All calls block, and the package starts no threads.
 * </ul>
 */
@NullMarked
package io.stillframe.archive;

import org.jspecify.annotations.NullMarked;
