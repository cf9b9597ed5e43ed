/** From a committed entry to the store, and from a flushed store to a shorter log. */
@NullMarked
package io.stillframe.range.apply;

import org.jspecify.annotations.NullMarked;
