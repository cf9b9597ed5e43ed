package io.stillframe.range.olddisk;

import io.stillframe.raft.Alibi;
import io.stillframe.runtime.Loop;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Shuts absent peers out, so that after a reboot this node can prove that they have nothing to tell.
 *
 * <p>A rebooted node fears that its disk has lost a write which only an absent peer also has. So while a peer is absent,
 * the node writes a {@link Lockout} to its log, and ignores every process that is not named in it. To deal with another
 * one, it first logs that it lifts the lockout, and waits until one witness has seen its log go that far. That takes a
 * sync and a round trip.
 *
 * <p>Suppose that a lockout is found after a reboot, and that every witness is still the same process and vouches for
 * the disk. Had the lockout ever been lifted, one of them would remember a position that the disk lacks. So whatever the
 * disk may have forgotten was shared only with insiders. That is the node's {@link Alibi}.
 *
 * <p>The price is that a returning peer stays out while all the witnesses are away too. With a single witness, or
 * all in one zone, that would only swap one wait for another, so it takes two zones ({@code journal/reboots.md}).
 */
final class Lockouts {
    static final int WITNESSES_MIN = 2;

    /** Longer than a promise, so that an absent peer's lease cannot rest on this node. */
    private static final long ABSENT_NANOS = Duration.ofMillis(1500).toNanos();

    /** Peers come and go in bunches, as when a partition heals, so a change counts once it has lasted this long. */
    private static final long STEADY_NANOS = Duration.ofSeconds(1).toNanos();

    private record Heard(long incarnation, long nanos) {}

    private final Wal wal;
    private final Loop loop;
    private final DiskCheck check;
    private final Heartbeats heartbeats;
    private final @Nullable Lockout foundAtStart;
    private final Map<Integer, Heard> heard = new TreeMap<>();
    private @Nullable Lockout current;

    /** The position that a witness must have seen for the lockout to end. 0 until this run lifts it. */
    private long liftedAt;

    private SortedMap<Integer, Long> present = new TreeMap<>();
    private long presentSinceNanos;

    Lockouts(Wal wal, Loop loop, DiskCheck check, Heartbeats heartbeats) {
        this.wal = wal;
        this.loop = loop;
        this.check = check;
        this.heartbeats = heartbeats;
        current = Lockout.decode(wal.note());
        foundAtStart = check.startedInDoubt && current != null && !current.lifting() ? current : null;
        presentSinceNanos = loop.nanoTime();
    }

    /** Hears of a process that wants to deal with this node, and returns whether it may. If not, it soon may. */
    boolean letIn(int node, long incarnation) {
        heard.put(node, new Heard(incarnation, loop.nanoTime()));
        if (current != null && !current.admits(node, incarnation)) {
            lift(current);
            return false;
        }
        return true;
    }

    boolean shutsOut(int node) {
        return current != null && !current.insiders().containsKey(node);
    }

    /** Call it after each answer to a heartbeat. */
    void onAnswer(int node) {
        if (current != null
                && liftedAt > 0
                && current.witnesses().contains(node)
                && check.hasBeenSeenAt(node, liftedAt)) {
            end();
        }
    }

    void tick(PeerNews news, boolean diskInDoubt) {
        witnesses().forEach(heartbeats::track);
        if (current != null && current.witnesses().stream().allMatch(news.lost()::contains)) {
            // They can never again vouch as the same processes, so the lockout can prove nothing.
            end();
        }
        // A new lockout would not cover what a disk in doubt has already lost, while the one that it has still may.
        if (!isSteady() || diskInDoubt) {
            return;
        }
        boolean someoneIsAbsent = !present.keySet().containsAll(heartbeats.silentPeers());
        if (current == null && someoneIsAbsent) {
            impose(news);
        } else if (current != null && !(someoneIsAbsent && current.insiders().equals(present))) {
            lift(current);
        }
    }

    List<Integer> present() {
        return List.copyOf(present.keySet());
    }

    /** The nodes that heartbeats must go on reaching. */
    List<Integer> witnesses() {
        return current == null ? List.of() : current.witnesses();
    }

    /** The witnesses, if a peer is being kept out for want of their word. */
    List<Integer> awaited() {
        Lockout lockout = current;
        boolean keepsOut = lockout != null
                && present.entrySet().stream().anyMatch(peer -> !lockout.admits(peer.getKey(), peer.getValue()));
        return keepsOut ? witnesses() : List.of();
    }

    /** Null unless the witnesses have proved one. A blank log may also stem from a doubt before the lockout. */
    @Nullable
    Alibi alibi(long rangeId, boolean blankLog) {
        Lockout lockout = foundAtStart;
        if (lockout == null || (blankLog && rangeId < lockout.firstSureRangeId())) {
            return null;
        }
        List<Integer> confirmed = lockout.insiders().entrySet().stream()
                .filter(insider -> check.isFollowedBy(insider.getKey(), insider.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return confirmed.containsAll(lockout.witnesses())
                ? new Alibi(List.copyOf(lockout.insiders().keySet()), confirmed)
                : null;
    }

    /** Whether the same processes have been present for a while. */
    private boolean isSteady() {
        long now = loop.nanoTime();
        heard.values().removeIf(last -> now - last.nanos() > ABSENT_NANOS);
        SortedMap<Integer, Long> presentNow = new TreeMap<>();
        heard.forEach((node, last) -> presentNow.put(node, last.incarnation()));
        if (!presentNow.equals(present)) {
            present = presentNow;
            presentSinceNanos = now;
        }
        return now - presentSinceNanos > STEADY_NANOS;
    }

    /** Zone mates tend to reboot with this node, and then prove nothing, so they are witnesses only if need be. */
    private void impose(PeerNews news) {
        List<Integer> all = present.keySet().stream().filter(check::isVouchedBy).toList();
        List<Integer> elsewhere =
                all.stream().filter(node -> !news.zoneMates().contains(node)).toList();
        List<Integer> witnesses = news.outlastAZone(elsewhere) ? elsewhere : all;
        if (news.outlastAZone(witnesses)) {
            current = new Lockout(present, witnesses, check.doubts.firstSureRangeId(), false);
            wal.saveNote(current.encode());
            wal.sync(() -> {});
        }
    }

    private void lift(Lockout lockout) {
        if (liftedAt > 0) {
            return;
        }
        liftedAt = Long.MAX_VALUE;
        Lockout lifting = lockout.beingLifted();
        current = lifting;
        wal.saveNote(lifting.encode());
        wal.sync(() -> {
            if (current == lifting) {
                liftedAt = wal.durablePosition();
                lifting.witnesses().forEach(heartbeats::beatNow);
            }
        });
    }

    private void end() {
        current = null;
        liftedAt = 0;
        wal.saveNote(new byte[0]);
    }
}
