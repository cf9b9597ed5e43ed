/** The real machine behind {@code Environment}: Netty's loops and listeners, and Linux's clocks and scheduler. */
@NullMarked
package io.stillframe.machine;

import org.jspecify.annotations.NullMarked;
