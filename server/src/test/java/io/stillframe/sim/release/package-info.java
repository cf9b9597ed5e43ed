/**
 * A simulated node that reports the previous release still runs this one's code, and would understand anything. So what
 * reaches it is held against a description of that release's formats, which shares no codec with the product.
 */
@NullMarked
package io.stillframe.sim.release;

import org.jspecify.annotations.NullMarked;
