package io.stillframe.backup.switchover;

import static io.stillframe.backup.switchover.Switchover.refusal;

import io.stillframe.backup.jobs.Relays;
import io.stillframe.backup.switchover.SwitchoverCalls.Site;
import io.stillframe.history.Birth;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;

/** What a switchover refuses before it changes anything. What may soon pass is UNAVAILABLE, and so is waited for. */
final class Checks {
    private Checks() {}

    /** {@code tookNanos} is the most that can lie between the two descriptions, of which the source's came first. */
    static void requireFit(Site from, Site to, long tookNanos, Duration clocksApartMax) {
        Relays.Standing own = from.standby();
        if (own != null && own.follows() && own.notReady() == null) {
            throw refusal("cluster %s is itself a standby. Send the command to the source, and name the standby in --to"
                    .formatted(from.id()));
        }
        if (from.closedFor() != null) {
            throw refusal("the source is closed, since cluster %s has taken its place".formatted(from.closedFor()));
        }
        if (own != null && own.follows()) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the source is not ready: " + own.notReady());
        }
        if (from.cannotLeave() != null) {
            throw refusal("the source cannot be switched over: " + from.cannotLeave());
        }
        if (to.standby() == null && from.id().equals(to.closedFor())) {
            throw refusal(
                    "cluster %s is closed, but is no standby yet. Repeat the switchover that left it, or run `stillframe restore URI --follow --rejoin` there"
                            .formatted(to.id()));
        }
        requireStandby(from, to);
        if (to.isShortOfSpace()) {
            throw refusal("a disk of the standby is nearly full. Free some space, or add nodes");
        }
        long aheadNanos = to.time() - from.time();
        if (aheadNanos < -clocksApartMax.toNanos() || aheadNanos - tookNanos > clocksApartMax.toNanos()) {
            throw refusal(
                    "the two clusters' times are %.1f s apart, which would lengthen the pause or make keys expire early. Set the clocks that are wrong"
                            .formatted(Math.abs(aheadNanos) / 1e9));
        }
    }

    /** For a move that is committed, and whose standby lacks the last write. */
    static void requireStillStandby(Site from, Site to) {
        if (to.standby() == null) {
            throw refusal(
                    "cluster %s has been promoted or cancelled without the source's last writes. If it serves, run `stillframe restore URI --follow --rejoin --dropped FILE` on the source, and otherwise `stillframe reopen`"
                            .formatted(to.id()));
        }
        requireStandby(from, to);
    }

    /** While a former source opens, it still has its fence and its last departure. */
    static void requireStillSource(Site to, Birth birth) {
        SwitchoverCalls.Departure departure = to.departure();
        if ((departure != null && departure.lastWrite() >= birth.at())
                || (to.closedFor() != null && to.standby() == null)) {
            throw refusal(
                    "that switchover has ended, and cluster %s has since closed for cluster %s; see `stillframe status` there"
                            .formatted(to.id(), to.closedFor()));
        }
    }

    private static void requireStandby(Site from, Site to) {
        Relays.Standing standby = to.standby();
        if (standby == null || !standby.follows()) {
            throw refusal(
                    "cluster %s is not a standby of all keys. Make one with `stillframe init --restore URI --follow`"
                            .formatted(to.id()));
        }
        if (standby.source() != null && !standby.source().equals(from.id())) {
            throw refusal("the standby follows cluster %s, and the source is cluster %s"
                    .formatted(standby.source(), from.id()));
        }
        if (standby.paused()) {
            throw refusal("the standby is paused. Run `stillframe job resume %d` there".formatted(standby.job()));
        }
        if (standby.notReady() != null) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the standby is not ready: " + standby.notReady());
        }
    }
}
