/** Finds "now" for the whole cluster, and changes the nodes whose clocks make cluster time. */
@NullMarked
package io.stillframe.meta.time;

import org.jspecify.annotations.NullMarked;
