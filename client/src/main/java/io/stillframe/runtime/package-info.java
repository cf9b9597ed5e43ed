/** Time and threads as arguments, so that the same code runs in production and in the simulator. */
@NullMarked
package io.stillframe.runtime;

import org.jspecify.annotations.NullMarked;
