/**
 * Decides whether this node should lead. Each node measures its links and itself, and sends its figures with every answer
 * to a heartbeat. {@code LeadJudge} compares them with its peers', so no metadata group is needed.
 *
 * <p>A ruling only moves leases, by handovers and resignations. No right answer depends on it. Range loops feed
 * {@code HealthExchange}, which any thread may use. The judge lives on the control loop. See
 * {@code journal/who-may-lead.md}.
 */
@NullMarked
package io.stillframe.range.health;

import org.jspecify.annotations.NullMarked;
