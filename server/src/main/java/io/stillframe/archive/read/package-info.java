/** Merges a chosen chain into each key's newest version in bounded memory, and cuts that work into slices. */
@NullMarked
package io.stillframe.archive.read;

import org.jspecify.annotations.NullMarked;
