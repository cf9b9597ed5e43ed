/** Reads a backup back on all nodes, as paced background work, before anything is deleted on its word. */
@NullMarked
package io.stillframe.backup.readback;

import org.jspecify.annotations.NullMarked;
