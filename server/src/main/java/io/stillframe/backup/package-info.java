/** Backups, restores and schedules. No read, write, split or lease move depends on anything here. */
@NullMarked
package io.stillframe.backup;

import org.jspecify.annotations.NullMarked;
