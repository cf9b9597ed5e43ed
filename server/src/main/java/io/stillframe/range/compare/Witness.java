package io.stillframe.range.compare;

import io.stillframe.range.peer.PeerMessage.Finding;
import io.stillframe.range.peer.PeerMessage.HashAnswer;
import io.stillframe.range.peer.PeerMessage.HashVerdict;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.Trust;
import org.jspecify.annotations.Nullable;

/**
 * A replica's own part in comparing: it answers with its hash at an index, and judges itself by the verdict.
 *
 * <p>It keeps no history. A leader asks about its newest entry, which a member has seldom passed, and the member notes its hash
 * as it applies that one. One that lags keeps the oldest question, and its verdict, until it gets there.
 */
final class Witness {
    private static final long NO_QUESTION = Long.MAX_VALUE;

    private final Replica replica;
    private final Messenger messenger;
    private final Quarantine quarantine;

    private long askedIndex = NO_QUESTION;
    private int asker;
    private @Nullable HashVerdict earlyVerdict;
    private @Nullable HashAnswer lastAnswer;
    private long comparedIndex;
    private long confirmedIndex;
    private long disputedIndex;

    /** Its latest answer that was a majority's. */
    private @Nullable HashAnswer agreed;

    Witness(Replica replica, Messenger messenger, long comparedIndex, Quarantine quarantine) {
        this.replica = replica;
        this.messenger = messenger;
        this.comparedIndex = comparedIndex;
        this.confirmedIndex = comparedIndex;
        this.quarantine = quarantine;
    }

    /** Up to here its hash is a majority's, or that of every voter that could answer. */
    long comparedIndex() {
        return comparedIndex;
    }

    /** Up to here its hash is a majority's, or an operator's choice. */
    long confirmedIndex() {
        return confirmedIndex;
    }

    /** An operator has chosen this replica as it is now. */
    void onChosen() {
        disputedIndex = Math.min(disputedIndex, replica.appliedIndex());
        agree(present());
    }

    /** A question about an entry that it does not have may be that of a deposed leader, and never be answered. */
    boolean isSettled() {
        return comparedIndex >= replica.appliedIndex()
                && replica.trust() == Trust.TRUSTED
                && askedIndex > replica.log.lastIndex();
    }

    boolean awaitsIndex() {
        return askedIndex != NO_QUESTION;
    }

    @Nullable
    HashAnswer agreed() {
        return agreed;
    }

    void onQuestion(int from, long index) {
        if (index <= replica.appliedIndex()) {
            HashAnswer known = answerAt(index);
            messenger.send(from, known == null ? present() : known);
        } else if (replica.isStalled()) {
            messenger.send(from, HashAnswer.abstaining(replica.id));
        } else {
            await(from, index);
        }
    }

    void onVerdict(int from, HashVerdict verdict) {
        if (isOverruled(verdict)) {
            return;
        }
        if (verdict.finding() == Finding.DISPUTED) {
            if (agreed == null || agreed.index() < verdict.index()) {
                disputedIndex = Math.max(disputedIndex, verdict.index());
                quarantine.set(replica, Trust.DISPUTED);
            }
            return;
        }
        HashAnswer own = answerAt(verdict.index());
        if (own != null) {
            judge(own, verdict);
        } else if (verdict.index() > replica.appliedIndex() && await(from, verdict.index())) {
            earlyVerdict = verdict;
        }
    }

    void onApplied(Applied result) {
        long behind = result.position().index() - askedIndex;
        if (behind < 0) {
            return;
        }
        long hash = result.hashes()[result.outcomes().size() - 1 - (int) behind];
        HashAnswer answer = new HashAnswer(replica.id, askedIndex, hash);
        HashVerdict verdict = earlyVerdict;
        lastAnswer = answer;
        askedIndex = NO_QUESTION;
        earlyVerdict = null;
        messenger.send(asker, answer);
        if (verdict != null && verdict.index() == answer.index() && !isOverruled(verdict)) {
            judge(answer, verdict);
        }
    }

    /** A later leader may be an operator's choice. */
    private boolean isOverruled(HashVerdict verdict) {
        return verdict.term() < replica.raft.term();
    }

    private void agree(HashAnswer own) {
        agreed = own;
        comparedIndex = Math.max(comparedIndex, own.index());
        confirmedIndex = Math.max(confirmedIndex, own.index());
        replica.confirm(own.index());
        quarantine.set(replica, Trust.TRUSTED);
    }

    private boolean await(int from, long index) {
        if (index > askedIndex) {
            return false;
        }
        askedIndex = index;
        asker = from;
        return true;
    }

    private @Nullable HashAnswer answerAt(long index) {
        if (index == replica.appliedIndex()) {
            lastAnswer = present();
        }
        return lastAnswer != null && lastAnswer.index() == index ? lastAnswer : null;
    }

    private HashAnswer present() {
        return new HashAnswer(replica.id, replica.appliedIndex(), replica.appliedHash());
    }

    private void judge(HashAnswer own, HashVerdict verdict) {
        boolean byMajority = verdict.finding() == Finding.AGREED;
        if (own.hash() == verdict.hash()) {
            comparedIndex = Math.max(comparedIndex, own.index());
            if (byMajority && own.index() >= disputedIndex) {
                agree(own);
            }
        } else if (byMajority) {
            quarantine.set(replica, Trust.DIFFERS);
        }
    }
}
