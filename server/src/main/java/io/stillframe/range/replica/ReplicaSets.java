package io.stillframe.range.replica;

import io.stillframe.raft.Lease;
import io.stillframe.range.ReplicaChanges;
import io.stillframe.range.ReplicaStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The few replicas that need a look, so that nobody has to look at all: those that have changed, those that are unwell, and one for
 * each kind of lease. Each replica enters itself, from any thread.
 */
public final class ReplicaSets {
    private record Holders(ReplicaView example, int count) {}

    private final ReplicaWalk walk;
    private final Set<Replica> ailing = new LinkedHashSet<>();
    private final Map<Lease, Holders> leases = new LinkedHashMap<>();
    private List<Long> changed = new ArrayList<>();
    private int nextInTurn;

    public ReplicaSets(ReplicaWalk walk) {
        this.walk = walk;
    }

    synchronized void onChanged(long rangeId) {
        changed.add(rangeId);
    }

    synchronized void onAiling(Replica replica) {
        ailing.add(replica);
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
                        replica.noteChange();
                    }
                },
                () -> {
                    addSomeInTurn();
                    walk.slices(takeChanged(), ids -> reader.accept(describe(ids)), then);
                });
    }

    /** Time alone changes some figures, such as a range's size. */
    private void addSomeInTurn() {
        List<Replica> all = walk.replicas().snapshot();
        for (int left = Math.min(all.size(), ReplicaWalk.sliceSize(walk.tuning()) / 2); left > 0; left--) {
            nextInTurn = (nextInTurn + 1) % all.size();
            all.get(nextInTurn).noteChange();
        }
    }

    private synchronized List<Long> takeChanged() {
        List<Long> taken = changed;
        changed = new ArrayList<>();
        return taken;
    }

    private ReplicaChanges describe(List<Long> ids) {
        List<ReplicaStatus> present = new ArrayList<>(ids.size());
        List<Long> gone = new ArrayList<>();
        for (long id : ids) {
            Replica replica = walk.replicas().get(id);
            if (replica == null) {
                gone.add(id);
            } else {
                replica.onListed();
                present.add(ReplicaLoad.statusOf(replica));
            }
        }
        return new ReplicaChanges(present, gone);
    }
}
