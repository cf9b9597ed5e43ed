/**
 * Backup collections, with no need of a cluster: where they are kept, their format (docs/backup-format.md), and what
 * can be read from them. A backup exists only once its manifest does, and no read succeeds on partial or changed data.
 * All calls block, and the package starts no threads.
 */
@NullMarked
package io.stillframe.archive;

import org.jspecify.annotations.NullMarked;
