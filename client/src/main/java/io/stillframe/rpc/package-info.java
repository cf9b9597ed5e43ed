/**
 * The native protocol: data requests, control calls and peer frames on one port. Every request is answered or reported
 * lost, exactly once. Time and the network come only from arguments, so this also runs in the simulator.
 */
@NullMarked
package io.stillframe.rpc;

import org.jspecify.annotations.NullMarked;
