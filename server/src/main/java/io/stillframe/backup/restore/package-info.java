/** Loads and erases keys behind a fence, so that nobody sees half a restore and no late write outlives one. */
@NullMarked
package io.stillframe.backup.restore;

import org.jspecify.annotations.NullMarked;
