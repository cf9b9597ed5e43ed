/**
 * Puts one node's range layer together, and takes each message to its part.
 *
 * <p>{@code NodeParts} holds what a node has one of, and {@code LoopParts} what belongs to the replicas of one range loop.
 * The node's parts reach replicas only through {@code NodeHealth}. A node has one range loop, which also runs the node's
 * parts, so few of those are safe for other threads.
 */
@NullMarked
package io.stillframe.range.host;

import org.jspecify.annotations.NullMarked;
