package io.stillframe.range.peer;

import io.stillframe.environment.Environment;
import io.stillframe.environment.Knob;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.Timelines;
import io.stillframe.range.olddisk.DiskCheck;
import io.stillframe.range.peer.Peers.Lane;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers the messages of all ranges into one frame for each peer, and limits the bytes on their way to it. All range
 * loops share it.
 */
public final class Outbox {
    private static final Knob FRAME_BYTES = Knob.limit("bytes of a frame", 256 << 10);
    private static final int MESSAGE_BYTES = 32;
    private static final Knob UNCONFIRMED_BYTES_MAX = Knob.limit("unconfirmed bytes", 8 << 20, 1 << 10);

    final PeerTable peers = new PeerTable();
    public final long incarnation;

    private final int self;
    private final Environment environment;
    private final Peers network;
    private final DiskCheck diskCheck;
    private final ClusterClock clock;
    private final Timelines timelines;
    private final List<Peer> waiting = new ArrayList<>();
    private final ByteWriter buffer = new ByteWriter(4 << 10);

    public Outbox(
            int self,
            Environment environment,
            long incarnation,
            Peers network,
            DiskCheck diskCheck,
            ClusterClock clock,
            Timelines timelines) {
        this.self = self;
        this.environment = environment;
        this.incarnation = incarnation;
        this.network = network;
        this.diskCheck = diskCheck;
        this.clock = clock;
        this.timelines = timelines;
    }

    /** Queues a message for the next {@link #flush(long)}. */
    public synchronized void add(int node, PeerMessage message) {
        Peer peer = peers.get(node);
        if (peer.unsent.isEmpty()) {
            waiting.add(peer);
        }
        peer.unsent.add(message);
        peer.unsentBytes += weigh(message);
        if (peer.unsentBytes >= environment.valueOf(FRAME_BYTES)) {
            flush(peer);
        }
    }

    /** Sends to each peer whose pace allows it. Returns whether messages are left, for a later flush. */
    public synchronized boolean flush(long nowNanos) {
        waiting.removeIf(peer -> {
            if (!peer.unsent.isEmpty() && peer.pace.tryTake(nowNanos)) {
                flush(peer);
            }
            return peer.unsent.isEmpty();
        });
        return !waiting.isEmpty();
    }

    /** Sends a message at once, apart from the batches. One of a confirmation may take their lane. */
    public synchronized void sendNow(int node, Lane lane, PeerMessage message) {
        Peer peer = peers.get(node);
        boolean rides = message instanceof PeerMessage.OfConfirmation
                && peer.pace.takesRider(environment.steadyNanos(), peer.sentBytes - peer.confirmedBytes);
        send(peer, rides ? Lane.RAFT : lane, 0, List.of(message));
    }

    synchronized void sendNow(int node, Lane lane, List<PeerMessage> messages) {
        send(peers.get(node), lane, 0, messages);
    }

    /** False while the peer is far behind in reading, as when thousands of ranges catch up at once. */
    public boolean hasRoomFor(int node) {
        Peer peer = peers.get(node);
        return peer.sentBytes - peer.confirmedBytes < environment.valueOf(UNCONFIRMED_BYTES_MAX);
    }

    private synchronized void flush(Peer peer) {
        peer.sentBytes += peer.unsentBytes;
        peer.pace.onSent(environment.steadyNanos());
        send(peer, Lane.RAFT, peer.sentBytes, peer.unsent);
        peer.unsent.clear();
        peer.unsentBytes = 0;
    }

    private void send(Peer peer, Lane lane, long sentBytes, List<PeerMessage> messages) {
        long position = diskCheck.positionFor(peer.id);
        buffer.clear();
        PeerCodec.write(
                buffer,
                new PeerFrame(
                        self,
                        incarnation,
                        clock.now(),
                        position,
                        sentBytes,
                        peer.receivedBytes,
                        messages,
                        timelines.bindingIds()));
        network.send(peer.id, lane, buffer.toBytes());
    }

    private static long weigh(PeerMessage message) {
        long bytes = MESSAGE_BYTES;
        if (message instanceof PeerMessage.ForRaft(long _, RaftMessage.Append append)) {
            List<Entry> entries = append.entries();
            for (int i = 0; i < entries.size(); i++) {
                bytes += MESSAGE_BYTES + entries.get(i).payload().length;
            }
        }
        return bytes;
    }
}
