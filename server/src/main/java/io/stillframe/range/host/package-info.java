/** Puts one node's range layer together, and takes each message to its part. */
@NullMarked
package io.stillframe.range.host;

import org.jspecify.annotations.NullMarked;
