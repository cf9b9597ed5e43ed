/** Whole clusters of production nodes and clients. Only the disks, the network and time are simulated. */
@NullMarked
package io.stillframe.sim.cluster;

import org.jspecify.annotations.NullMarked;
