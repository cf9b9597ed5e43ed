/** Raft for one group, without I/O, threads or timers. The range loop owns every object here. */
@NullMarked
package io.stillframe.raft;

import org.jspecify.annotations.NullMarked;
