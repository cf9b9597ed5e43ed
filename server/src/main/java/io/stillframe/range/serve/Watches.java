package io.stillframe.range.serve;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.Footprint;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.state.Fences;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns "unchanged since" into "has this version" before a write is proposed. The first depends on deletes, which each
 * replica's GC removes at its own pace, so replicas that evaluated it themselves could disagree.
 *
 * <p>For a key without a value the second says less: it also holds after a set and a delete. So the write is logged only
 * if no entry between the look-up and its own has marked such a key. If one has, the write reserves its keys, waits for
 * the writes in flight and looks again. So no stream of writes can starve it.
 *
 * <p>A transaction that holds a watched key changes it without a mark. So the look-up is refused until that has ended.
 */
final class Watches {
    private static final long NO_SUCH_VERSION = Long.MAX_VALUE;

    private final ReplicaTable replicas;
    private final Store store;
    private final ClusterClock clock;
    private final WaitingRoom room;
    private final ReadPath reads;
    private final WritePath writes;

    /**
     * A replica as it was before the watched keys were looked up.
     *
     * @param reserved the keys whose other writes it has held back since then, if any
     */
    private record Baseline(
            Replica replica, ReplicaView view, @Nullable Footprint reserved) {
        /** Other leaders' entries leave no marks here. */
        boolean continuesIn(Replica proposer) {
            return proposer == replica && replica.view().continues(view);
        }
    }

    /** A proposal with its watches replaced, and the watched keys that were found without a value. */
    private record Resolved(Proposal proposal, boolean changed, List<Key> absent) {}

    Watches(
            ReplicaTable replicas,
            Store store,
            ClusterClock clock,
            WaitingRoom room,
            ReadPath reads,
            WritePath writes) {

        this.replicas = replicas;
        this.store = store;
        this.clock = clock;
        this.room = room;
        this.reads = reads;
        this.writes = writes;
    }

    static boolean areIn(Write write) {
        for (Condition condition : write.conditions()) {
            if (condition instanceof Condition.UnchangedSince) {
                return true;
            }
        }
        return false;
    }

    /** Any thread. */
    void propose(Proposal proposal, Consumer<WriteOutcome> reply) {
        Key key = proposal.command().routingKey();
        Replica replica = replicas.floor(key);
        if (replica == null) {
            reply.accept(new WriteOutcome.NotServed());
            return;
        }
        ReplicaView view = replica.view();
        long since = proposal.write().latestSince();
        if (since <= view.appliedAt()) {
            lookUp(proposal, new Baseline(replica, view, null), reply);
            return;
        }
        // Writes up to that time are no change, so the look-up must show them. A read seals it, or refuses the future.
        reads.serve(new Request.Get(List.of(key), since), found -> {
            if (since <= replica.view().appliedAt() || found instanceof Response.Values) {
                propose(proposal, reply);
            } else {
                onUnread(proposal, new WriteOutcome.Answer(found), reply);
            }
        });
    }

    private void lookUp(Proposal proposal, Baseline baseline, Consumer<WriteOutcome> reply) {
        List<Key> keys = proposal.write().conditions().stream()
                .filter(Condition.UnchangedSince.class::isInstance)
                .map(Condition::key)
                .toList();
        Consumer<List<Version>> found = versions -> {
            Fences fences = baseline.replica().view().shape().fences();
            Resolved resolved = resolve(proposal, versions, fences);
            // One that is bound to fail is logged all the same, since an earlier attempt may have been applied.
            Footprint footprint = resolved.changed() ? Footprint.NONE : proposal.footprint();
            if (resolved.changed() || resolved.absent().isEmpty()) {
                release(baseline);
                writes.propose(resolved.proposal(), footprint, reply);
            } else {
                room.submit(new GuardedWrite(proposal, resolved, footprint, baseline, reply));
            }
        };
        reads.lookUp(baseline.replica(), keys, baseline.reserved() != null, found, outcome -> {
            release(baseline);
            onUnread(proposal, outcome, reply);
        });
    }

    /** A closed cluster's refusal says that no attempt was applied, which only the log can tell. So the write goes there, bound to fail. */
    private void onUnread(Proposal proposal, WriteOutcome outcome, Consumer<WriteOutcome> reply) {
        if (!FailureKind.CLUSTER_CLOSED.matches(outcome.toResponse())) {
            reply.accept(outcome);
            return;
        }
        List<Condition> unmet = proposal.write().conditions().stream()
                .<Condition>map(condition -> new Condition.HasVersion(condition.key(), NO_SUCH_VERSION))
                .toList();
        writes.propose(proposal.resolved(proposal.write().withConditions(unmet)), Footprint.NONE, reply);
    }

    /** Any thread, and once for each baseline. */
    private void release(Baseline baseline) {
        Footprint reserved = baseline.reserved();
        if (reserved != null) {
            baseline.replica().loop.strand().execute(() -> baseline.replica().release(reserved));
        }
    }

    /** A write that may be logged only if its absent keys have not been written since they were looked up. */
    private final class GuardedWrite extends WritePath.PendingWrite {
        private final Proposal original;
        private final Footprint absent;
        private final Baseline baseline;

        GuardedWrite(
                Proposal original,
                Resolved resolved,
                Footprint footprint,
                Baseline baseline,
                Consumer<WriteOutcome> reply) {
            writes.super(resolved.proposal(), footprint, reply);
            this.original = original;
            this.absent = Footprint.of(resolved.absent());
            this.baseline = baseline;
        }

        @Override
        boolean tryLog(Replica replica) {
            if (baseline.reserved() != null) {
                if (baseline.continuesIn(replica)) {
                    log(replica);
                    release(baseline);
                } else {
                    abandon();
                }
                return true;
            }
            if (baseline.continuesIn(replica)
                    && replica.marks.of(absent) <= baseline.view().appliedAt()) {
                return super.tryLog(replica);
            }
            Footprint keys = footprint.plus(absent);
            if (!replica.marks.tryReserve(keys)) {
                return false;
            }
            lookUp(original, new Baseline(replica, replica.view(), keys), reply);
            return true;
        }

        @Override
        void answer(Response response) {
            release(baseline);
            super.answer(response);
        }
    }

    private Resolved resolve(Proposal proposal, List<Version> versions, Fences fences) {
        long gcThreshold = store.gcThreshold();
        Write write = proposal.write();
        Iterator<Version> watched = versions.iterator();
        List<Condition> conditions = new ArrayList<>();
        List<Key> absent = new ArrayList<>();
        boolean changed = false;
        for (Condition condition : write.conditions()) {
            if (condition instanceof Condition.UnchangedSince(Key key, long since)) {
                Version latest = watched.next().seenAt(since);
                // A version's own timestamp names that version, whatever has become of the history around it.
                boolean inDoubt = latest.timestamp() != since
                        && (clock.tags().isForeign(since) || fences.loseTrackAfter(new Span(key, key.next()), since));
                long required = inDoubt ? NO_SUCH_VERSION : requiredVersion(latest, since, gcThreshold);
                condition = new Condition.HasVersion(key, required);
                changed |= required == NO_SUCH_VERSION;
                if (required == 0) {
                    absent.add(key);
                }
            }
            conditions.add(condition);
        }
        return new Resolved(proposal.resolved(write.withConditions(conditions)), changed, absent);
    }

    private static long requiredVersion(Version latest, long since, long gcThreshold) {
        boolean deleteMayBeCollected = latest.timestamp() == 0 && since > 0 && since < gcThreshold;
        if (latest.timestamp() > since || deleteMayBeCollected) {
            return NO_SUCH_VERSION;
        }
        return latest.isLive() ? latest.timestamp() : 0;
    }
}
