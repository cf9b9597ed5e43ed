/**
 * Backup collections, with no need of a cluster: which backups combine, and how they are read, verified and deleted.
 * Below it, {@code format} has the files' contents, and {@code destination} their places. A backup exists only once its manifest does, and no read succeeds on partial or changed data.
 * Whoever chooses among backups reads a {@link io.stillframe.archive.View}, and names a {@code Purpose}. A borrowed full has no data, and its chain has its lender's behind it.
 * All calls block, and the package starts no threads.
 */
@NullMarked
package io.stillframe.archive;

import org.jspecify.annotations.NullMarked;
