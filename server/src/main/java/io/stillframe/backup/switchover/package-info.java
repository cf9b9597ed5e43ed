/**
 * A standby takes its source's place, and the source becomes its standby. The two never talk: a {@code Switchover}, which runs in the
 * operator's command, relays the last writes. It keeps nothing that matters, so a repeat goes on from what the clusters say.
 *
 * <ol>
 *   <li>It relays changes in passes, until a pass is short.
 *   <li>The source pauses, and one more pass brings the standby up to the source's last write. The standby commits that it has
 *       reached that time, so it has every write however it is opened.
 *   <li>The source commits that it has moved. Before that it goes on by itself after a few seconds, and afterwards never.
 *   <li>The standby opens.
 *   <li>The source saves its last writes, the new source takes the schedules over, and the former one follows it. Only the
 *       last of these needs the command.
 * </ol>
 *
 * <ul>
 *   <li>The standby opens only on the word of a command that has seen step 3, and only if no pass was given up or overtaken.
 *   <li>The source keeps its keys as they are until the standby has opened. So the standby may give a relay up at any time before.
 *   <li>From its pause until it follows, the source refuses every change to what the standby inherits.
 *   <li>Each call names the state that it expects, so a late copy does nothing. None needs a permit, which would add a round trip to the pause.
 * </ul>
 *
 * <p>The desks run beside the metadata leader, on the jobs' loop. See {@code journal/switchover.md}.
 */
@NullMarked
package io.stillframe.backup.switchover;

import org.jspecify.annotations.NullMarked;
