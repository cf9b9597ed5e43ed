/** Gets of one key's newest version, and the threads that keep many of them in flight. */
@NullMarked
package io.stillframe.storage.lookup;

import org.jspecify.annotations.NullMarked;
