package io.stillframe.range.copy;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Leadership;
import io.stillframe.range.apply.LogRoom;
import io.stillframe.range.peer.PeerMessage.CopyRequest;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.state.Trust;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Ends the stall of a damaged replica that cannot wait until its range can spare it: its log has grown long, or it stands in the
 * way of a range that has split off. The range commits nothing during that copy, and the leader's data may be the only other. So
 * the leader first reads all of it. See {@code journal/bugs/stalled-replica-fills-the-disk.md}.
 */
public final class StalledReplicas {
    private static final long ASK_GAP_NANOS = Duration.ofSeconds(2).toNanos();

    /** A request is repeated until it helps, and a range is not read again for each. */
    private static final long READING_HOLDS_NANOS = Duration.ofMinutes(1).toNanos();

    private record Reading(Span span, boolean sound, long endNanos) {}

    private final LocalNode node;
    private final Messenger messenger;
    private final ReplicaTable replicas;
    private final LogRoom room;
    private final Function<Span, CompletableFuture<Void>> readThrough;
    private final Set<Replica> inTheWay = new HashSet<>();
    private final Map<Long, Reading> readings = new HashMap<>();
    private boolean reading;
    private long askedNanos;

    public StalledReplicas(
            ReplicaServices services,
            ReplicaTable replicas,
            LogRoom room,
            Function<Span, CompletableFuture<Void>> readThrough) {
        this.node = services.node();
        this.messenger = services.messenger();
        this.replicas = replicas;
        this.room = room;
        this.readThrough = readThrough;
        askedNanos = node.loop().nanoTime();
    }

    /** Hears of a range that may have no replica here. */
    public void onAbsent(RangeDescriptor range) {
        Replica parent = replicas.parentOf(range);
        if (parent != null && parent.isStalled() && range.voters().contains(node.id())) {
            inTheWay.add(parent);
        }
    }

    void tick(List<Replica> ailing) {
        long nowNanos = node.loop().nanoTime();
        readings.values().removeIf(done -> nowNanos - done.endNanos() > READING_HOLDS_NANOS);
        List<Replica> stalled = ailing.stream().filter(Replica::isStalled).toList();
        room.setStalledBytes(
                stalled.stream().mapToLong(StalledReplicas::keptBytes).sum());
        if (nowNanos - askedNanos >= ASK_GAP_NANOS) {
            askedNanos = nowNanos;
            stalled.stream().filter(this::cannotWait).forEach(this::ask);
            inTheWay.clear();
        }
    }

    private static long keptBytes(Replica replica) {
        return replica.log.bytesAfter(replica.appliedIndex());
    }

    /** One that is only stranded asks at once, in its own way, and an overtaken one is in a repair's hands. */
    private boolean cannotWait(Replica replica) {
        return replica.isDamaged()
                && replica.trust() != Trust.OVERTAKEN
                && (inTheWay.contains(replica) || room.isTooMuchForStalled(keptBytes(replica)));
    }

    private void ask(Replica replica) {
        int leader = replica.raft.leader();
        if (leader != RangeDescriptor.NO_NODE && leader != node.id()) {
            messenger.send(leader, new CopyRequest(replica.id, replica.shape().span()));
        }
    }

    /** The leader's side. */
    public void onRequest(int from, Replica replica, CopyRequest request) {
        Leadership leadership = replica.raft.leadership();
        if (leadership == null || !replica.hasData() || replica.isDamaged()) {
            return;
        }
        Reading done = readings.get(replica.id);
        if (replica.descriptor().holdsKeys() && (done == null || !done.span().equals(request.span()))) {
            read(request, () -> onRequest(from, replica, request));
        } else if ((done == null || done.sound())
                && replica.raft.members().voters().stream().noneMatch(leadership::isCopyingTo)) {
            leadership.copyTo(from);
        }
    }

    private void read(CopyRequest request, Runnable then) {
        if (!reading) {
            reading = true;
            readThrough.apply(request.span()).whenComplete((_, failure) -> {
                reading = false;
                readings.put(
                        request.rangeId(),
                        new Reading(request.span(), failure == null, node.loop().nanoTime()));
                node.loop().execute(then);
            });
        }
    }
}
