/** The Raft core alone, under a minimal host that keeps to the {@code RaftHost} contract and nothing more. */
@NullMarked
package io.stillframe.sim.raft;

import org.jspecify.annotations.NullMarked;
