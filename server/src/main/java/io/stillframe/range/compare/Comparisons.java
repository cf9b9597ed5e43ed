package io.stillframe.range.compare;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Leadership;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.PeerMessage.Finding;
import io.stillframe.range.peer.PeerMessage.HashAnswer;
import io.stillframe.range.peer.PeerMessage.HashQuestion;
import io.stillframe.range.peer.PeerMessage.HashRequest;
import io.stillframe.range.peer.PeerMessage.HashVerdict;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.Trust;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has each replica that has applied something compared with the others. Its leader asks all members for their hash at one
 * index, and tells them what it found. A follower that hears nothing asks for such a round.
 *
 * <p>Only replicas with something left to compare are known here, and one tick of the node takes them in turn. See
 * {@code journal/running-hash.md}.
 */
public final class Comparisons {
    private static final Knob GAP = Knob.time("gap between comparisons of hashes", Duration.ofMillis(500));

    /** Each tick takes this share of the replicas, so that thousands have their turn in a second, and not all at once. */
    private static final int TICKS_PER_TURN = 20;

    private static final int VISITS_PER_TICK_MIN = 64;

    /** After a restart all replicas are compared, which must not crowd out requests. */
    private static final int VISITS_PER_TICK_MAX = 256;

    /**
     * How long a copy waits while no majority logs entries without its target. A new leader needs a moment to find that one
     * does, but must begin the copy before it gives up for want of a lease.
     */
    private static final Duration PATIENCE_OF_A_STUCK_RANGE = Duration.ofMillis(150);

    /** Then it leaves its place among the copies to another, and is asked for again. */
    private static final Duration PATIENCE_OF_A_COPY = Duration.ofSeconds(10);

    /** What is known of a state that is to be copied. */
    public enum Standing {
        CONFIRMED,
        /** No majority could be asked. While one still might be, only an earlier state, which one confirmed, may go. */
        UNCONFIRMED,
        REFUSED
    }

    private record CopyWish(long index, int target, long sinceNanos, Consumer<Standing> then) {}

    private final LocalNode node;
    private final Messenger messenger;
    private final Liveness liveness;
    private final Quarantine quarantine;
    private final Choices choices;
    private final UncomparedLeaders uncompared;
    private final SequencedMap<Replica, Comparison> unsettled = new LinkedHashMap<>();

    public Comparisons(ReplicaServices services, Quarantine quarantine) {
        this.node = services.node();
        this.messenger = services.messenger();
        this.liveness = services.shared().liveness();
        this.quarantine = quarantine;
        this.uncompared = new UncomparedLeaders(node, services.shared().vouching()::isLost);
        this.choices = new Choices(node, messenger, this::onChosen);
    }

    /** After a start, a split or a copy. Nothing that was known of an earlier state holds for this one. */
    public void onNewState(Replica replica) {
        Comparison earlier = unsettled.remove(replica);
        if (earlier != null) {
            earlier.refuseCopies();
        }
        if (replica.trust() == Trust.DIFFERS) {
            quarantine.report(replica);
        } else if (replica.hasData()) {
            unsettled.put(replica, new Comparison(replica, 0));
        }
    }

    public void onApplied(Replica replica, Applied result) {
        boolean isKnownRight = replica.appliedHash() != 0 && replica.isConfirmed() && !unsettled.containsKey(replica);
        if (takesPart(replica) && !isKnownRight) {
            Comparison comparison =
                    of(replica, replica.appliedIndex() - result.outcomes().size());
            comparison.witness.onApplied(result);
            comparison.reviewCopies();
        }
    }

    public void onMessage(int from, Replica replica, PeerMessage.OfHash message) {
        choices.onMessage(from, replica, message);
        if (!takesPart(replica)) {
            if (message instanceof HashQuestion) {
                messenger.send(from, HashAnswer.abstaining(replica.id));
            }
            return;
        }
        Comparison comparison = of(replica, replica.appliedIndex());
        switch (message) {
            case HashRequest _ -> comparison.requested |= replica.descriptor().hasMember(from);
            case HashQuestion question -> {
                comparison.lastNanos = node.loop().nanoTime();
                comparison.witness.onQuestion(from, question.index());
            }
            case HashAnswer answer -> comparison.onAnswer(from, answer);
            case HashVerdict verdict -> {
                if (from != node.id() && verdict.finding() == Finding.AGREED && verdict.term() >= replica.raft.term()) {
                    uncompared.onMajority(replica);
                }
                comparison.witness.onVerdict(from, verdict);
                comparison.reviewCopies();
            }
            case PeerMessage.Chosen _, PeerMessage.Objection _ -> {}
        }
    }

    /** Says, now or later, whether this leader's state at an index that it has applied may be copied to the target. */
    public void vouchForCopy(Replica replica, long index, int target, Consumer<Standing> then) {
        if (!takesPart(replica)) {
            then.accept(Standing.REFUSED);
        } else {
            Comparison comparison = of(replica, replica.appliedIndex());
            comparison.copies.add(new CopyWish(index, target, node.loop().nanoTime(), then));
            comparison.reviewCopies();
        }
    }

    /**
     * Whether no other voter can ever confirm or contradict this leader, so that waiting would protect nothing. Those that might are
     * asked, for the next call.
     */
    public boolean pollNoWitnessLeft(Replica replica, Leadership leadership) {
        List<Integer> possible = uncompared.possibleWitnesses(replica, leadership);
        for (int voter : possible) {
            // A question about the past is answered at once, with how far the voter has come.
            long index = replica.raft.members().contains(voter) ? replica.log.lastIndex() : 0;
            messenger.send(voter, new HashQuestion(replica.id, index));
            messenger.send(voter, new PeerMessage.Obsolete(replica.id, replica.descriptor()));
        }
        return possible.isEmpty();
    }

    /** This node has no replica of the range. It abstains, unless it has a parent that can still apply the split. */
    public void onAbsent(int from, long rangeId, @Nullable Replica parent) {
        if (parent == null || parent.isStalled()) {
            messenger.send(from, HashAnswer.abstaining(rangeId));
        }
    }

    /** The member has been given a state, and can apply what follows it. */
    public void onCopied(Replica replica, int member) {
        uncompared.onWitness(replica.id, member);
    }

    /** The ranges whose copies have been {@link Standing#UNCONFIRMED} again and again, so that no baseline will do. */
    public List<Long> uncompared() {
        return uncompared.waitingIds();
    }

    /** Ends a dispute, or lets an uncompared leader be copied, on an operator's word that this replica is right. */
    public CompletableFuture<Void> trust(Replica replica) {
        if (uncompared.isWaiting(replica)) {
            uncompared.vouchFor(replica);
            return CompletableFuture.completedFuture(null);
        }
        return choices.add(replica);
    }

    /** It stays in dispute until its own verdict, since a trusted leader could be told to move its lease before giving that. */
    private void onChosen(Replica replica) {
        quarantine.set(replica, Trust.DISPUTED);
        uncompared.vouchFor(replica);
        of(replica, 0).onChosen();
    }

    public void tick() {
        choices.tick();
        uncompared.tick();
        int visits = Math.clamp(unsettled.size() / TICKS_PER_TURN, VISITS_PER_TICK_MIN, VISITS_PER_TICK_MAX);
        for (int left = Math.min(visits, unsettled.size()); left > 0; left--) {
            Comparison next = unsettled.firstEntry().getValue();
            unsettled.putLast(next.replica, next);
            next.visit();
        }
    }

    private static boolean takesPart(Replica replica) {
        return replica.hasData() && !replica.trust().isUnfit();
    }

    /** A replica that is not known here has been compared up to the given index. */
    private Comparison of(Replica replica, long settledIndex) {
        Comparison comparison = unsettled.get(replica);
        if (comparison == null) {
            comparison = new Comparison(replica, settledIndex);
            unsettled.put(replica, comparison);
        }
        return comparison;
    }

    private void tellAll(Replica replica, PeerMessage.OfHash message) {
        replica.descriptor().members().forEach(member -> messenger.send(member, message));
    }

    private final class Comparison {
        final Replica replica;
        final Witness witness;
        final List<CopyWish> copies = new ArrayList<>(0);
        private @Nullable Round round;

        /** In this term, the next verdict is this leader's own hash, since an operator chose it. */
        private long chosenTerm;

        private long chosenNanos;

        /** Up to here one other member has its hash. That may be no majority, but it shows that neither made an error alone. */
        private long secondedIndex;

        /** Whether a follower has asked for a round. */
        boolean requested;

        /** When it last asked, or was asked. */
        long lastNanos = node.loop().nanoTime();

        Comparison(Replica replica, long comparedIndex) {
            this.replica = replica;
            this.witness = new Witness(replica, messenger, comparedIndex, quarantine);
        }

        void visit() {
            boolean leads = replica.raft.leadership() != null;
            if (!leads) {
                round = null;
                requested = false;
            } else if (chosenTerm == replica.raft.term()) {
                pursueChoice();
            }
            reviewCopies();
            if (!takesPart(replica)) {
                unsettled.remove(replica);
            } else if (node.loop().nanoTime() - lastNanos >= (leads ? 1 : 2) * node.valueOf(GAP)) {
                goOn(leads);
            }
        }

        private void goOn(boolean leads) {
            concludeRound();
            if (witness.isSettled() && round == null && !requested) {
                // One that was only unopposed stays, or it would pass for confirmed.
                if (witness.confirmedIndex() >= replica.appliedIndex()) {
                    unsettled.remove(replica);
                }
            } else if (leads) {
                ask();
            } else if (replica.raft.leader() != RangeDescriptor.NO_NODE && !replica.isStalled()) {
                lastNanos = node.loop().nanoTime();
                messenger.send(replica.raft.leader(), new HashRequest(replica.id));
            }
        }

        /** A round stays open for a voter that lags, which could never answer if each question replaced the last. */
        private void ask() {
            if (round == null || round.isOvertaken() || !awaitsAnswers(round)) {
                round = new Round(replica.log.lastIndex());
                requested = false;
            }
            lastNanos = node.loop().nanoTime();
            tellAll(replica, new HashQuestion(replica.id, round.index));
        }

        void onChosen() {
            chosenTerm = replica.raft.term();
            chosenNanos = node.loop().nanoTime();
            round = null;
            ask();
        }

        /** A range that commits nothing gets to no verdict before the chosen replica has been copied. */
        private void pursueChoice() {
            if (node.loop().nanoTime() - chosenNanos > PATIENCE_OF_A_STUCK_RANGE.toNanos()
                    && replica.raft.commit() < replica.log.lastIndex()
                    && replica.trust() == Trust.DISPUTED) {
                witness.onChosen();
            }
            concludeRound();
        }

        void onAnswer(int from, HashAnswer answer) {
            uncompared.onAnswer(replica, from, answer);
            if (round != null) {
                round.add(from, answer);
                if (round.isSeconded(node.id())) {
                    secondedIndex = round.index;
                }
                concludeRound();
            }
        }

        private void concludeRound() {
            Round open = round;
            if (open == null || replica.raft.leadership() == null) {
                return;
            }
            if (chosenTerm == replica.raft.term()) {
                announceChoice(open);
                return;
            }
            List<Integer> voters = replica.descriptor().voters();
            HashAnswer known = witness.agreed();
            OptionalLong majority = open.majority(voters);
            if (majority.isPresent()) {
                uncompared.onMajority(replica);
            }
            OptionalLong agreed =
                    known != null && known.index() == open.index ? OptionalLong.of(known.hash()) : majority;
            List<Long> hashes = open.distinctHashesOf(voters);
            if (agreed.isPresent()) {
                round = null;
                announce(open, agreed.getAsLong(), Finding.AGREED);
            } else if (hashes.size() > 1) {
                announce(open, 0, Finding.DISPUTED);
            } else if (hashes.size() == 1 && !awaitsAnswers(open) && hasLease()) {
                round = null;
                announce(open, hashes.getFirst(), Finding.UNOPPOSED);
            }
        }

        /** Only once a restart would not find this replica condemned, since it may be the last. */
        private void announceChoice(Round open) {
            OptionalLong own = open.hashOf(node.id());
            if (own.isPresent() && quarantine.isSaved(replica)) {
                chosenTerm = 0;
                round = null;
                announce(open, own.getAsLong(), Finding.AGREED);
            }
        }

        private void announce(Round open, long hash, Finding finding) {
            tellAll(replica, new HashVerdict(replica.id, replica.raft.term(), open.index, hash, finding));
        }

        private boolean awaitsAnswers(Round open) {
            return replica.descriptor().voters().stream()
                    .anyMatch(voter -> mayAnswer(voter) && !open.hasHeardFrom(voter));
        }

        private boolean mayAnswer(int member) {
            Leadership leadership = replica.raft.leadership();
            return member == node.id()
                    || (liveness.seemsAlive(member) && leadership != null && !leadership.isCopyingTo(member));
        }

        /** Without it, the other voters' silence may only mean that this node is cut off. */
        private boolean hasLease() {
            Leadership leadership = replica.raft.leadership();
            return leadership != null && leadership.lease().isValid();
        }

        void reviewCopies() {
            if (copies.isEmpty()) {
                return;
            }
            Leadership leadership = replica.raft.leadership();
            if (leadership == null || !replica.hasData() || replica.trust() != Trust.TRUSTED) {
                refuseCopies();
                return;
            }
            for (CopyWish copy : List.copyOf(copies)) {
                boolean compared = witness.comparedIndex() >= copy.index();
                if (isConfirmed(copy)) {
                    answer(copy, Standing.CONFIRMED);
                } else if (compared || isStuck(copy, leadership)) {
                    boolean mayGo = compared || replica.raft.members().isVoter(copy.target());
                    answer(copy, mayGo ? Standing.UNCONFIRMED : Standing.REFUSED);
                    askIfNothingCommits(copy);
                } else if (node.loop().nanoTime() - copy.sinceNanos() > PATIENCE_OF_A_COPY.toNanos()) {
                    answer(copy, Standing.REFUSED);
                }
            }
            if (!copies.isEmpty() && round == null && !witness.awaitsIndex()) {
                ask();
            }
        }

        /** Nobody then gets to the newest entry, but one of four or five voters may be able to second the last applied one. */
        private void askIfNothingCommits(CopyWish copy) {
            if (replica.raft.commit() <= copy.index()) {
                round = new Round(copy.index());
                tellAll(replica, new HashQuestion(replica.id, round.index));
            }
        }

        private boolean isConfirmed(CopyWish copy) {
            return Math.max(witness.confirmedIndex(), secondedIndex) >= copy.index()
                    || replica.confirmedIndex() >= copy.index()
                    || uncompared.isVouchedFor(replica);
        }

        private void answer(CopyWish copy, Standing standing) {
            copies.remove(copy);
            if (standing == Standing.UNCONFIRMED) {
                uncompared.onCopyWanted(replica);
            }
            node.loop().execute(() -> copy.then().accept(standing));
        }

        /** A range that commits nothing may never get to the index in question. Only a voter's copy can help it. */
        private boolean isStuck(CopyWish copy, Leadership leadership) {
            return node.loop().nanoTime() - copy.sinceNanos() > PATIENCE_OF_A_STUCK_RANGE.toNanos()
                    && !leadership.canSpare(copy.target());
        }

        void refuseCopies() {
            List.copyOf(copies).forEach(copy -> answer(copy, Standing.REFUSED));
        }
    }
}
