/**
 * Compares the running hashes of a range's replicas, and takes one that differs out of service. It runs on the range loop.
 *
 * <p>A hash belongs to a log index, and a committed index never changes its entry. So any message about hashes may be lost,
 * late or repeated. No replica is judged by another: each compares its own present state with what a majority has.
 *
 * <p>One error must never come to have a majority. A leader copies only a state that another replica has confirmed, or an operator
 * has vouched for. If its present one cannot be compared, it sends its {@linkplain io.stillframe.range.apply.Baselines baseline}.
 * So every replica has itself applied each entry whose effect is not confirmed, and each is an independent witness.
 *
 * <p>Only a leader gives verdicts, and none counts after its term. An operator's choice is the verdict of the chosen replica as
 * leader, given once its disk does not say that it differs. So the newest verdict always leaves a replica standing.
 *
 * <p>Whatever gives a range a different history under the same indexes must replace the state of all its replicas.
 */
@NullMarked
package io.stillframe.range.compare;

import org.jspecify.annotations.NullMarked;
