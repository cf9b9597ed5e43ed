/**
 * Compares the running hashes of a range's replicas, and takes one that differs out of service. It runs on the range loop.
 *
 * <p>A hash belongs to a log index, and a committed index never changes its entry. So no message about hashes ever goes out of
 * date, and any may be lost, late or repeated. No replica is judged by another: each compares its own present state with what a
 * majority has. A leader copies only a state that has been compared, or one error could come to have a majority.
 *
 * <p>Whatever gives a range a different history under the same indexes must replace the state of all its replicas.
 */
@NullMarked
package io.stillframe.range.compare;

import org.jspecify.annotations.NullMarked;
