/**
 * Keeps a disk that has gone back in time from losing acknowledged writes.
 *
 * <p>A disk that was rolled back to a snapshot looks just like one that lost power, so the evidence must lie elsewhere:
 * in the machine's memory ({@code DiskOwnership}) and in what peers have seen ({@code DiskCheck}). When the machine cannot
 * tell, as after a reboot, the disk is <i>in doubt</i>, and each replica stays out of its group until the rules in
 * {@code Probation} let it in. {@code Lockouts} prepare for that while a peer is down, so that it need not be waited
 * for. {@code Vouching} ties these together for one node. See {@code journal/old-disks.md} and {@code
 * journal/reboots.md}.
 */
@NullMarked
package io.stillframe.range.olddisk;

import org.jspecify.annotations.NullMarked;
