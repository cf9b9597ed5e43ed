package io.stillframe.range.clock;

/**
 * Cluster time at one reading of a machine's steady clock. It is kept on disk, and shows how long a node was stopped if the
 * machine has not rebooted. Ticks can miss a pause but never run ahead, so it can confirm wall clocks and not refute them.
 *
 * @param boot see {@link io.stillframe.environment.Environment#boot}
 * @param wallLeadNanos how far most wall clocks were ahead, if by more than {@link WallLead#LAG_MIN}, or else 0
 */
public record TickNote(String boot, long steadyNanos, long time, long wallLeadNanos) {
    /** Whether a start would learn no more from this note than from the earlier one. */
    public boolean addsNothingTo(TickNote earlier) {
        return boot.equals(earlier.boot) && (wallLeadNanos == 0) == (earlier.wallLeadNanos == 0);
    }

    /** The wall clocks' lead, unless this one has evidently been set back since. */
    long lastingLeadNanos(long wallNanos) {
        return wallNanos + WallLead.TOLERANCE.toNanos() >= time + wallLeadNanos ? wallLeadNanos : 0;
    }

    /** The latest that cluster time can be by the ticks since, or 0 if they are another boot's. */
    long latestAt(String presentBoot, long nowNanos) {
        return boot.equals(presentBoot) ? new Bounds(time, time, steadyNanos).latestAt(nowNanos) : 0;
    }
}
