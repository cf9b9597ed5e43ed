package io.stillframe.range.copy;

import static java.util.Objects.requireNonNull;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.environment.Knob;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Promises;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.apply.Baselines;
import io.stillframe.range.apply.Baselines.Baseline;
import io.stillframe.range.apply.LogHolds;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.compare.Comparisons;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.PeerMessage.CopyReply;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.reshape.LeaseShedder;
import io.stillframe.range.state.LogPosition;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.Trust;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies replicas to members that have no data, or are behind the start of the log. It has its own queue, rate and
 * connections, so healing never waits for an export. A part that goes unanswered is sent again, so a copy goes on from
 * where it was after a broken connection, and it outlasts a change of leader. See {@code journal/copying-files.md}.
 */
public final class CopySender {
    private static final Logger LOG = LoggerFactory.getLogger(CopySender.class);

    /** Copies that are reading and sending. Many more may wait for their receiver's flush. */
    static final Knob SENDING_MAX = Knob.limit("copies sent", 4);

    private static final Knob OPEN_MAX = Knob.limit("copies open", 64);

    /** A part, its frame, and what is read ahead or being packed. */
    private static final long COPY_BYTES = 8L * CopySource.PART.scannedBytes();

    /** A part with a large value is also held as a row, as a block and in the file being packed. */
    private static final long COPIES_OF_A_PART = 4;

    /** Each part wakes eight threads in turn, and the next waits for that. */
    private static final int FILE_PART_BYTES_MAX = 2 << 20;

    static final long LEAST_BYTES_PER_SECOND = 64 << 20;

    private static final Knob RESEND = Knob.time("resend of a part", Duration.ofSeconds(1));
    private static final Knob GIVE_UP = Knob.time("wait for a part", Duration.ofSeconds(20), Duration.ofSeconds(2));
    private static final Knob AFTER_FAILURE = Knob.time("pause after a failed copy", Duration.ofMillis(300));

    /** @param unwitnessed whether the present state goes unconfirmed, since no baseline will do and nobody could confirm it */
    private record Wish(Replica replica, Leadership leadership, int target, boolean unwitnessed) {}

    public final CopyPace pace;
    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Store store;
    private final StoreWriter writer;
    private final ReplicaScheduler scheduler;
    private final Messenger messenger;
    private final Liveness liveness;
    private final LogHolds logHolds;
    private final Baselines baselines;
    private final DamageWatch damage;
    private final Executor background;
    private final LeaseShedder leaseShedder;
    private final Comparisons comparisons;
    private final MemoryBudget budget;
    private final Deque<Wish> queue = new ArrayDeque<>();
    private final Map<Long, Copy> open = new LinkedHashMap<>();

    public CopySender(
            ReplicaServices services,
            ReplicaTable replicas,
            Store store,
            StoreWriter writer,
            LogHolds logHolds,
            Baselines baselines,
            DamageWatch damage,
            Executor background,
            LeaseShedder leaseShedder,
            Comparisons comparisons) {
        this.node = services.node();
        this.replicas = replicas;
        this.store = store;
        this.writer = writer;
        this.scheduler = services.scheduler();
        this.messenger = services.messenger();
        this.liveness = services.shared().liveness();
        this.logHolds = logHolds;
        this.baselines = baselines;
        this.damage = damage;
        this.background = background;
        this.leaseShedder = leaseShedder;
        this.comparisons = comparisons;
        MemoryBudget all = node.environment().memory().budget(NodeMemory.Share.COPIES);
        this.budget = all.branch("sent", all.limitBytes() * 2 / 3);
        this.pace = new CopyPace(node.loop(), LEAST_BYTES_PER_SECOND);
    }

    public void enqueue(Replica replica, int target) {
        queue.add(new Wish(replica, requireNonNull(replica.raft.leadership()), target, false));
        node.loop().execute(this::startCopies);
    }

    public void onReply(CopyReply reply) {
        Copy copy = open.get(reply.copyId());
        if (copy != null && copy.unanswered != null && copy.number == reply.number()) {
            copy.onVerdict(reply.verdict());
        }
    }

    public void tick() {
        List.copyOf(open.values()).forEach(Copy::tick);
        logHolds.tick();
        startCopies();
    }

    /** Lets go of the snapshots, without which the store could not close. */
    public void stop() {
        for (Copy copy : open.values()) {
            if (copy.source != null) {
                copy.source.close();
            }
        }
    }

    private void startCopies() {
        while (!queue.isEmpty()
                && open.size() < node.valueOf(OPEN_MAX)
                && sending() < node.valueOf(SENDING_MAX)
                && !scheduler.isStopped()) {
            Reservation memory = budget.tryReserve(COPY_BYTES);
            if (memory == null) {
                return;
            }
            Wish wish = queue.remove();
            if (wish.replica().raft.leadership() == wish.leadership()
                    && isWanted(wish)
                    && wish.replica().trust() == Trust.TRUSTED
                    && !wish.replica().isHeld()) {
                new Copy(wish, memory).start();
            } else {
                memory.close();
                report(wish, 0);
            }
        }
    }

    /** Any thread may call this. */
    private int filePartBytes() {
        int least = CopySource.PART.scannedBytes();
        long room = budget.limitBytes() / node.valueOf(SENDING_MAX) / COPY_BYTES * least;
        return pace.partBytes(least, Math.clamp(room, least, FILE_PART_BYTES_MAX));
    }

    private long sending() {
        return open.values().stream().filter(copy -> !copy.sentLast).count();
    }

    /** Such a range takes no writes until the copy ends, so it does not wait for a rate that is meant to spare requests. */
    private boolean isNeededForMajority(Wish wish) {
        List<Integer> voters = wish.replica().descriptor().voters();
        List<Integer> silent = liveness.silentPeers();
        long others = voters.stream()
                .filter(voter -> voter != wish.target() && !silent.contains(voter))
                .count();
        return voters.contains(wish.target()) && 2 * others <= voters.size();
    }

    private boolean isWanted(Wish wish) {
        return !wish.replica().isGone() && wish.replica().descriptor().hasMember(wish.target());
    }

    /**
     * Whether the range's last change was a split whose right half has committed nothing yet. That half's other keys may
     * then lie only in replicas that have not heard of the split's commit. If the left half went on without them, they
     * would be erased for copies of it. See {@code journal/bugs/copy-of-a-left-half-erases-the-right-half.md}.
     */
    private boolean hasUnfoundedRightHalf(Replica left) {
        Key end = left.shape().span().end();
        Replica right = end.isEmpty() ? null : replicas.floor(end);
        return right != null
                && right.start.equals(end)
                && right.shape().generation() == left.shape().generation()
                && right.log.lastIndex() >= LogPosition.FIRST_INDEX
                && Math.max(right.raft.commit(), right.log.baseIndex()) <= LogPosition.FIRST_INDEX;
    }

    private void report(Wish wish, long index) {
        Runnable tell = () -> wish.leadership().onCopyEnded(wish.target(), index);
        node.loop().schedule(index > 0 ? Duration.ZERO : node.durationOf(AFTER_FAILURE), tell);
    }

    private final class Copy {
        private final Wish wish;
        private final Reservation memory;
        private final long id = node.random().nextLong();
        private final LogHolds.Hold hold;
        private @Nullable CopySource source;

        /** Null while a part is being read, or waits for the rate. Only then is the source in another's hands. */
        private PeerMessage.@Nullable OfCopy unanswered;

        private long number;
        private boolean sentLast;
        private boolean needsBaseline;
        private boolean accepted;
        private long firstSentNanos;
        private long lastSentNanos;

        Copy(Wish wish, Reservation memory) {
            this.memory = memory;
            this.wish = wish;
            this.hold = logHolds.add(wish.replica(), wish.leadership(), wish.target());
        }

        void start() {
            open.put(id, this);
            RangeState state = wish.replica().state();
            writer.call(_ -> CopySource.ofPresent(id, state, store), opened -> {
                source = opened;
                if (scheduler.isStopped()) {
                    opened.close();
                } else if (wish.unwitnessed()) {
                    offerIf(hasNoWitnessLeft() ? Comparisons.Standing.CONFIRMED : Comparisons.Standing.REFUSED);
                } else {
                    comparisons.vouchForCopy(wish.replica(), opened.index, wish.target(), this::offerIf);
                }
            });
        }

        private void offerIf(Comparisons.Standing standing) {
            if (scheduler.isStopped()) {
                return;
            }
            switch (standing) {
                case CONFIRMED -> offer();
                case UNCONFIRMED -> fallBackOnBaseline();
                case REFUSED -> end(0);
            }
        }

        /** A member that is taking a baseline is about to be a witness. */
        private boolean hasNoWitnessLeft() {
            return open.values().stream()
                            .noneMatch(copy -> copy != this
                                    && copy.wish.replica() == wish.replica()
                                    && copy.needsBaseline
                                    && copy.accepted)
                    && comparisons.pollNoWitnessLeft(wish.replica(), wish.leadership());
        }

        /** Ends a copy of which nothing was sent. While some voter might confirm a later state, this comes round again and again. */
        private void endUnsent(long index) {
            if (needsBaseline && hasNoWitnessLeft()) {
                queue.addFirst(new Wish(wish.replica(), wish.leadership(), wish.target(), true));
                close(false);
            } else {
                end(index);
            }
        }

        private void fallBackOnBaseline() {
            needsBaseline = true;
            Baseline baseline = baselines.borrow(wish.replica());
            if (baseline == null) {
                endUnsent(0);
                return;
            }
            node.offLoop(background, () -> open(baseline), opened -> {
                requireNonNull(source).close();
                opened.ifPresentOrElse(earlier -> source = earlier, baseline.pin()::release);
                if (scheduler.isStopped()) {
                    requireNonNull(source).close();
                } else if (opened.isPresent()) {
                    offer();
                } else {
                    endUnsent(0);
                }
            });
        }

        /** Runs off the loop. */
        private Optional<CopySource> open(Baseline baseline) {
            try {
                return damage.read(() -> Optional.ofNullable(CopySource.ofBaseline(id, wish.replica().id, baseline)));
            } catch (DamagedStoreException _) {
                return Optional.empty();
            }
        }

        /** A member must not apply a split from before it joined, or it would hold a range to which it does not belong. */
        private boolean suitsTarget(RangeDescriptor earlier) {
            return earlier.hasMember(wish.target())
                    || (isWanted(wish)
                            && earlier.span().equals(wish.replica().shape().span()));
        }

        private void offer() {
            if (!suitsTarget(requireNonNull(source).range)) {
                endUnsent(0);
                return;
            }
            PeerMessage.CopyOffer offer = source.offer;
            byte[] state = RangeState.endorseOffer(offer.state(), wish.target());
            send(new PeerMessage.CopyOffer(offer.rangeId(), id, state, offer.gcThreshold()));
        }

        void onVerdict(PeerMessage.Verdict verdict) {
            CopySource from = requireNonNull(source);
            unanswered = null;
            switch (verdict) {
                case SEND_NEXT -> {
                    accepted = true;
                    boolean isUnsplit = wish.replica().shape().span().endsBefore(from.range.span());
                    if (number == 0 && !isUnsplit && hasUnfoundedRightHalf(wish.replica())) {
                        // The offer has cleared the receiver's unsplit range, so the right half can be copied first.
                        withdraw();
                    } else {
                        background.execute(() -> read(from));
                    }
                }
                case UP_TO_DATE, REFUSED -> {
                    long index = verdict == PeerMessage.Verdict.UP_TO_DATE ? from.index : 0;
                    if (accepted) {
                        end(index);
                    } else {
                        endUnsent(index);
                    }
                }
            }
        }

        /** Runs off the loop. */
        private void read(CopySource from) {
            try {
                CopySource.Part part = damage.<CopySource.@Nullable Part>read(() -> from.nextPart(filePartBytes()));
                if (part != null) {
                    node.loop().execute(() -> sendInTurn(part));
                }
            } catch (DamagedStoreException _) {
                node.loop().execute(this::leaveToSoundReplica);
            }
        }

        /** Only a leader sends copies. */
        private void leaveToSoundReplica() {
            withdraw();
            if (wish.replica().raft.leadership() == wish.leadership()) {
                leaseShedder.abdicate(wish.replica(), wish.leadership());
                wish.replica().changes.dropLearnerOfOnlyVoter(wish.target());
            }
        }

        private void sendInTurn(CopySource.Part part) {
            pace.inTurn(part.rowBytes(), () -> isNeededForMajority(wish), () -> {
                number = part.message().number();
                sentLast = part.isLast();
                memory.resize(sentLast ? part.rowBytes() : Math.max(COPY_BYTES, COPIES_OF_A_PART * part.rowBytes()));
                send(part.message());
                startCopies();
            });
        }

        private void send(PeerMessage.OfCopy message) {
            unanswered = message;
            firstSentNanos = node.loop().nanoTime();
            lastSentNanos = firstSentNanos;
            messenger.sendBulk(wish.target(), message);
        }

        void tick() {
            long now = node.loop().nanoTime();
            if (unanswered == null || now - lastSentNanos < node.valueOf(RESEND)) {
                return;
            }
            boolean alive = liveness.heldFrom(wish.target()) != Promises.NO_EPOCH;
            if (!isWanted(wish) || now - firstSentNanos > (alive ? node.valueOf(GIVE_UP) : node.valueOf(GIVE_UP) / 4)) {
                withdraw();
            } else {
                lastSentNanos = now;
                messenger.sendBulk(wish.target(), unanswered);
            }
        }

        /** The receiver would otherwise keep the copy's place, and refuse other offers, until it tires of the silence. */
        private void withdraw() {
            messenger.sendBulk(
                    wish.target(), new CopyReply(wish.replica().id, id, number, PeerMessage.Verdict.REFUSED));
            end(0);
        }

        private void end(long index) {
            if (accepted && index > 0) {
                comparisons.onCopied(wish.replica(), wish.target());
                if (wish.unwitnessed()) {
                    LOG.warn(
                            "Range {} was copied to node {} as it is here, since no replica is left that could confirm its last writes",
                            wish.replica().id,
                            wish.target());
                }
            }
            report(wish, index);
            close(index > 0);
        }

        private void close(boolean succeeded) {
            open.remove(id);
            memory.close();
            hold.onCopyEnded(succeeded);
            requireNonNull(source).close();
            startCopies();
        }
    }
}
