/**
 * The Redis protocol, on top of the Java client. Replies come in order, pipelined commands on one key take effect in
 * order, and a connection's memory is bounded whatever it sends. Each connection belongs to one network loop.
 */
@NullMarked
package io.stillframe.gateway;

import org.jspecify.annotations.NullMarked;
