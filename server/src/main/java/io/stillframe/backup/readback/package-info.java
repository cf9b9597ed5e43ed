/** Reads a backup back on all nodes or workers, before anything is deleted on its word. */
@NullMarked
package io.stillframe.backup.readback;

import org.jspecify.annotations.NullMarked;
