/** Event loops, their timers and futures. The simulator supplies loops of its own. */
@NullMarked
package io.stillframe.runtime;

import org.jspecify.annotations.NullMarked;
