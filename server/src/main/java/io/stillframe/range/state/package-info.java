/** What a range's log entries do. Every replica gets the same result, and only the store's writer runs this code. */
@NullMarked
package io.stillframe.range.state;

import org.jspecify.annotations.NullMarked;
