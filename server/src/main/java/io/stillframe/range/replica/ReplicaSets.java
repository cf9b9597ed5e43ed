package io.stillframe.range.replica;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Lease;
import io.stillframe.range.ReplicaChanges;
import io.stillframe.range.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The few replicas that need a look, so that nobody has to look at all: those that have changed, those that are unwell, those that
 * lead, and one for each kind of lease. Each replica enters itself, from any thread.
 */
public final class ReplicaSets {
    private static final int SLICES_PER_LISTING = 4;

    private record Holders(ReplicaView example, int count) {}

    private final ReplicaWalk walk;
    private final Set<Replica> ailing = new LinkedHashSet<>();
    private final Map<Lease, Holders> leases = new LinkedHashMap<>();
    private final NavigableMap<Key, Replica> leaders = new ConcurrentSkipListMap<>();
    private volatile @Nullable Replica metaLeader;
    private final Deque<Replica> changed = new ArrayDeque<>();
    private int nextInTurn;

    public ReplicaSets(ReplicaWalk walk) {
        this.walk = walk;
    }

    synchronized void onChanged(Replica replica) {
        changed.add(replica);
    }

    synchronized void onAiling(Replica replica) {
        ailing.add(replica);
    }

    void setLeading(Replica replica, boolean leading) {
        if (replica.id == RangeDescriptor.META_ID) {
            metaLeader = leading ? replica : null;
        } else if (leading) {
            leaders.put(replica.start, replica);
        } else {
            leaders.remove(replica.start, replica);
        }
    }

    /** Any thread. This node's replica of the metadata group, if that leads. */
    public @Nullable Replica metaLeader() {
        return metaLeader;
    }

    /** Any thread. Up to so many of the replicas of keys that lead, in key order, from the one that serves or follows the key. */
    public List<Replica> leadersFrom(Key key, int limit) {
        Map.Entry<Key, Replica> floor = leaders.floorEntry(key);
        Key first = floor != null && floor.getValue().view().served().contains(key) ? floor.getKey() : key;
        List<Replica> found = new ArrayList<>();
        for (Iterator<Replica> later = leaders.tailMap(first).values().iterator();
                found.size() < limit && later.hasNext(); ) {
            found.add(later.next());
        }
        walk.replicas().countVisits(found.size());
        return found;
    }

    /** Visits the replicas of keys that lead, in key order and in slices. After a merge it may come to one twice. */
    public void walkLeaders(Key from, Consumer<Replica> visit, Runnable then) {
        int limit = ReplicaWalk.sliceSize(walk.tuning());
        List<Replica> slice = leadersFrom(from, limit + 1);
        slice.stream().limit(limit).forEach(visit);
        if (slice.size() <= limit) {
            then.run();
        } else {
            walk.loop().schedule(ReplicaWalk.PAUSE, () -> walkLeaders(slice.getLast().start, visit, then));
        }
    }

    synchronized void onLeaseChanged(ReplicaView before, ReplicaView after) {
        if (before.lease() != null) {
            leases.computeIfPresent(
                    before.lease(), (_, old) -> old.count() == 1 ? null : new Holders(old.example(), old.count() - 1));
        }
        if (after.lease() != null) {
            leases.merge(after.lease(), new Holders(after, 1), (old, _) -> new Holders(after, old.count() + 1));
        }
    }

    /** Any thread. Thousands of leases rest on the same few promises, and hold and lapse together. This has a view with each. */
    public synchronized List<ReplicaView> distinctLeases() {
        return leases.values().stream().map(Holders::example).toList();
    }

    /** The replicas that are damaged, stalled or not trusted. */
    public synchronized List<Replica> ailing() {
        ailing.removeIf(replica -> !replica.isAiling());
        return ailing.stream()
                .filter(replica -> walk.replicas().get(replica.id) == replica)
                .toList();
    }

    /** See {@code Ranges.listChanges}. */
    public void listChanges(Collection<Long> watched, Consumer<ReplicaChanges> reader, Runnable then) {
        walk.each(
                List.copyOf(watched),
                id -> {
                    Replica replica = walk.replicas().get(id);
                    if (replica != null) {
                        replica.news.note();
                    }
                },
                () -> {
                    addSomeInTurn();
                    List<Replica> taken = takeChanged();
                    boolean leavesSome = hasChanged();
                    walk.slices(taken, some -> reader.accept(describe(some, leavesSome)), then);
                });
    }

    /** Time alone changes some figures, such as a range's size. */
    private void addSomeInTurn() {
        List<Replica> all = walk.replicas().snapshot();
        for (int left = Math.min(all.size(), ReplicaWalk.sliceSize(walk.tuning()) / 2); left > 0; left--) {
            nextInTurn = (nextInTurn + 1) % all.size();
            all.get(nextInTurn).news.note();
        }
    }

    private synchronized List<Replica> takeChanged() {
        List<Replica> taken = new ArrayList<>();
        int limit = SLICES_PER_LISTING * ReplicaWalk.sliceSize(walk.tuning());
        while (taken.size() < limit && !changed.isEmpty()) {
            taken.add(changed.remove());
        }
        return taken;
    }

    private synchronized boolean hasChanged() {
        return !changed.isEmpty();
    }

    private ReplicaChanges describe(List<Replica> some, boolean leavesSome) {
        List<ReplicaStatus> present = new ArrayList<>(some.size());
        List<Long> gone = new ArrayList<>();
        for (Replica replica : some) {
            if (!replica.isGone() && !replica.shape().isRemnant()) {
                replica.news.onListed();
                present.add(replica.news.status());
            } else if (walk.replicas().get(replica.id) == null) {
                gone.add(replica.id);
            }
        }
        return new ReplicaChanges(present, gone, leavesSome);
    }
}
