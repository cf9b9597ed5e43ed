package io.stillframe.range;

import static java.util.Objects.requireNonNull;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Promises;
import io.stillframe.range.Peers.Lane;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.PeerMessage.CopyReply;
import io.stillframe.range.state.RangeState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies replicas to members that have no data, or are behind the start of the log. It has its own queue, rate and
 * connections, so healing never waits for an export. A part that goes unanswered is sent again, so a copy goes on
 * from where it was after a broken connection, and it outlasts a change of leader.
 */
final class CopySender {
    /** Copies that are reading and sending. Many more may wait for their receiver's flush. */
    private static final int SENDING_MAX = 4;

    private static final int OPEN_MAX = 64;

    /** A part, its frame, and what is read ahead or being packed. */
    private static final long COPY_BYTES = 8L * CopySource.PART.scannedBytes();

    static final long LEAST_BYTES_PER_SECOND = 64 << 20;

    private static final long RESEND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long GIVE_UP_NANOS = Duration.ofSeconds(20).toNanos();
    private static final Duration AFTER_FAILURE = Duration.ofMillis(300);

    private record Wish(Replica replica, Leadership leadership, int target) {}

    final CopyPace pace;
    private final NodeContext node;
    private final MemoryBudget budget;
    private final Deque<Wish> queue = new ArrayDeque<>();
    private final Map<Long, Copy> open = new LinkedHashMap<>();

    CopySender(NodeContext node) {
        this.node = node;
        MemoryBudget all = node.config.environment().memory().budget(NodeMemory.Share.COPIES);
        this.budget = all.branch("sent", all.limitBytes() * 2 / 3);
        this.pace = new CopyPace(node.loop, LEAST_BYTES_PER_SECOND);
    }

    void enqueue(Replica replica, int target) {
        queue.add(new Wish(replica, requireNonNull(replica.raft.leadership()), target));
        node.loop.execute(this::startCopies);
    }

    void onReply(CopyReply reply) {
        Copy copy = open.get(reply.copyId());
        if (copy != null && copy.unanswered != null && copy.number == reply.number()) {
            copy.onVerdict(reply.verdict());
        }
    }

    void tick() {
        List.copyOf(open.values()).forEach(Copy::tick);
        node.logHolds.tick();
        startCopies();
    }

    /** Lets go of the snapshots, without which the store could not close. */
    void stop() {
        for (Copy copy : open.values()) {
            if (copy.source != null) {
                copy.source.close();
            }
        }
    }

    private void startCopies() {
        while (!queue.isEmpty() && open.size() < OPEN_MAX && sending() < SENDING_MAX && !node.scheduler.isStopped()) {
            Reservation memory = budget.tryReserve(COPY_BYTES);
            if (memory == null) {
                return;
            }
            Wish wish = queue.remove();
            if (wish.replica().raft.leadership() == wish.leadership() && isWanted(wish) && !wish.replica().held) {
                new Copy(wish, memory).start();
            } else {
                memory.close();
                report(wish, 0);
            }
        }
    }

    private long sending() {
        return open.values().stream().filter(copy -> !copy.sentLast).count();
    }

    private boolean isWanted(Wish wish) {
        return !wish.replica().isGone() && wish.replica().descriptor().hasMember(wish.target());
    }

    private void report(Wish wish, long index) {
        Runnable tell = () -> wish.leadership().onCopyEnded(wish.target(), index);
        node.loop.schedule(index > 0 ? Duration.ZERO : AFTER_FAILURE, tell);
    }

    private final class Copy {
        private final Wish wish;
        private final Reservation memory;
        private final long id = node.random.nextLong();
        private final LogHolds.Hold hold;
        private @Nullable CopySource source;

        /** Null while a part is being read, or waits for the rate. Only then is the source in another's hands. */
        private @Nullable PeerMessage unanswered;

        private long number;
        private boolean sentLast;
        private long firstSentNanos;
        private long lastSentNanos;

        Copy(Wish wish, Reservation memory) {
            this.memory = memory;
            this.wish = wish;
            this.hold = node.logHolds.add(wish.replica(), wish.leadership(), wish.target());
        }

        void start() {
            open.put(id, this);
            RangeState state = wish.replica().state();
            boolean asFiles = node.config.isUpgraded().getAsBoolean();
            node.onWriter(() -> new CopySource(id, state, node.store, asFiles), opened -> {
                source = opened;
                if (node.scheduler.isStopped()) {
                    opened.close();
                } else {
                    send(opened.offer);
                }
            });
        }

        void onVerdict(PeerMessage.Verdict verdict) {
            CopySource from = requireNonNull(source);
            unanswered = null;
            switch (verdict) {
                case SEND_NEXT -> node.background.execute(() -> read(from));
                case UP_TO_DATE -> end(from.index);
                case REFUSED -> end(0);
            }
        }

        /** Runs off the loop. */
        private void read(CopySource from) {
            try {
                CopySource.Part part = node.damage.<CopySource.@Nullable Part>read(from::nextPart);
                if (part != null) {
                    node.loop.execute(() -> sendInTurn(part));
                }
            } catch (DamagedStoreException _) {
                node.loop.execute(this::leaveToSoundReplica);
            }
        }

        /** Only a leader sends copies. */
        private void leaveToSoundReplica() {
            end(0);
            if (wish.replica().raft.leadership() == wish.leadership()) {
                LeaseShedder.handOver(node, wish.replica(), wish.leadership());
            }
        }

        private void sendInTurn(CopySource.Part part) {
            pace.inTurn(part.rowBytes(), () -> {
                number = part.message().number();
                sentLast = part.isLast();
                if (sentLast) {
                    memory.resize(part.rowBytes());
                }
                send(part.message());
                startCopies();
            });
        }

        private void send(PeerMessage message) {
            unanswered = message;
            firstSentNanos = node.loop.nanoTime();
            lastSentNanos = firstSentNanos;
            node.outbox.sendNow(wish.target(), Lane.BULK, message);
        }

        void tick() {
            long now = node.loop.nanoTime();
            if (unanswered == null || now - lastSentNanos < RESEND_NANOS) {
                return;
            }
            boolean alive = node.liveness.heldFrom(wish.target()) != Promises.NO_EPOCH;
            if (!isWanted(wish) || now - firstSentNanos > (alive ? GIVE_UP_NANOS : GIVE_UP_NANOS / 4)) {
                end(0);
            } else {
                lastSentNanos = now;
                node.outbox.sendNow(wish.target(), Lane.BULK, unanswered);
            }
        }

        private void end(long index) {
            open.remove(id);
            memory.close();
            hold.onCopyEnded(index > 0);
            requireNonNull(source).close();
            report(wish, index);
            startCopies();
        }
    }
}
