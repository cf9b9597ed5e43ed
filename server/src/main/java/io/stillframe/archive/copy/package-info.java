/** Keeps a second collection. A backup's files go first and are read back, and only then is it listed there. */
@NullMarked
package io.stillframe.archive.copy;

import org.jspecify.annotations.NullMarked;
