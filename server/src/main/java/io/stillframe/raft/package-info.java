/**
 * Raft for one group, without I/O, threads or timers. The range loop owns every object here.
 *
 * <ul>
 *   <li>Timestamps rise strictly with indexes, through every change of leader. Seals, and so backups, rest on that.
 *   <li>Any message may be lost, repeated or late.
 *   <li>Members change one at a time, when their entry is appended, and only after the leader has committed in its own
 *       term.
 *   <li>A group has no heartbeat. A follower neither votes nor stands while its node's promise to its leader's node
 *       lasts ({@code StickyLeader}). So the host must tick a group whenever such a promise begins or ends.
 *   <li>A lease counts a follower only in the epoch in which that follower answered the leader's term. So a healed
 *       partition cannot revive a leader that was replaced.
 *   <li>No method of {@code RaftHost} may call back into the group.
 * </ul>
 */
@NullMarked
package io.stillframe.raft;

import org.jspecify.annotations.NullMarked;
