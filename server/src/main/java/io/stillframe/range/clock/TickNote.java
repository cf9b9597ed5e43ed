package io.stillframe.range.clock;

/**
 * Cluster time at one reading of a machine's steady clock. It is kept on disk, and shows how long a node was stopped if the
 * machine has not rebooted. Ticks can miss a pause but never run ahead, so it can confirm wall clocks and not refute them.
 *
 * @param boot see {@link io.stillframe.environment.Environment#boot}
 */
public record TickNote(String boot, long steadyNanos, long time) {
    /** The latest that cluster time can be by the ticks since, or 0 if they are another boot's. */
    long latestAt(String presentBoot, long nowNanos) {
        return boot.equals(presentBoot) ? new Bounds(time, time, steadyNanos).latestAt(nowNanos) : 0;
    }
}
