/**
 * Compares the running hashes of a range's replicas, and takes one that differs out of service. It runs on the range loop.
 *
 * <p>A hash belongs to a log index, and a committed index never changes its entry. So any message about hashes may be lost,
 * late or repeated. No replica is judged by another: each compares its own present state with what a majority has.
 *
 * <p>One error must never come to have a majority. A leader copies only a state that has been compared, if any voter is there to
 * compare it with. Otherwise the copy is <i>second-hand</i>, and counts towards no majority until one confirms it or all voters agree.
 *
 * <p>Only a leader gives verdicts, and none counts after its term. An operator's choice is the verdict of the chosen replica as
 * leader, given once its disk does not say that it differs. So the newest verdict always leaves a replica standing.
 *
 * <p>Whatever gives a range a different history under the same indexes must replace the state of all its replicas.
 */
@NullMarked
package io.stillframe.range.compare;

import org.jspecify.annotations.NullMarked;
