package io.stillframe.range.copy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Leadership;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.compare.Comparisons;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaSets;
import io.stillframe.range.replica.ReplicaWalk;
import io.stillframe.range.reshape.LeaseShedder;
import io.stillframe.range.reshape.Remnants;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.Trust;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds the replicas that damage touches, and moves their leases to others. Such a replica keeps its data, logs entries
 * and votes, until a leader that can spare it offers a copy. So damage on several nodes costs no range its majority.
 * {@link StalledReplicas} sees to those that cannot wait so long.
 */
public final class Mending {
    public static final Duration TICK = Duration.ofMillis(500);

    /** Splits, merges and clears change whom known damage touches. */
    private static final long EXAMINATION_GAP_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int ASKED_AT_ONCE_MAX = 8;

    private record Examined(Replica replica, RangeShape shape) {
        Span span() {
            return shape.span();
        }
    }

    private record Findings(List<Examined> examined, Set<Span> spoilt) {}

    private final LocalNode node;
    private final ReplicaWalk walk;
    private final ReplicaSets sets;
    private final Remnants remnants;
    private final Store store;
    private final ReplicaScheduler scheduler;
    private final DamageWatch damage;
    private final Starvation starvation;
    private final StalledReplicas stalls;
    private final LeaseShedder leaseShedder;
    private final Comparisons comparisons;
    private final Executor background;
    private long examinedNanos;
    private boolean examining;

    /** Whether a request has met damage since the last tick. Another replica may be able to answer it. */
    private volatile boolean requested;

    public Mending(
            LocalNode node,
            ReplicaWalk walk,
            ReplicaSets sets,
            Remnants remnants,
            Store store,
            ReplicaScheduler scheduler,
            DamageWatch damage,
            Starvation starvation,
            StalledReplicas stalls,
            LeaseShedder leaseShedder,
            Comparisons comparisons,
            Executor background) {
        this.node = node;
        this.walk = walk;
        this.sets = sets;
        this.remnants = remnants;
        this.store = store;
        this.scheduler = scheduler;
        this.damage = damage;
        this.starvation = starvation;
        this.stalls = stalls;
        this.leaseShedder = leaseShedder;
        this.comparisons = comparisons;
        this.background = background;
        examinedNanos = node.loop().nanoTime() - EXAMINATION_GAP_NANOS;
    }

    /** The answer to a read that has met damage. Any thread. */
    public Response refuse(Replica replica, DamagedStoreException found) {
        requested = true;
        if (!damage.noted(found).isConfined()) {
            node.loop().execute(replica::markDamaged);
        }
        Route route = replica.view().route();
        return route.range().voters().size() > 1
                ? new Response.Redirect(route)
                : new Response.Failure(ErrorCode.ERR, found.getMessage() + " No other node has this range.");
    }

    public void tick() {
        List<Replica> ailing = sets.ailing();
        stalls.tick(ailing);
        ailing.stream().filter(Replica::isStranded).toList().forEach(this::rescue);

        boolean urgent = requested;
        requested = false;
        boolean due = urgent || node.loop().nanoTime() - examinedNanos >= EXAMINATION_GAP_NANOS;
        if (due && !examining && (store.hasDamage() || !damage.needs().damaged().isEmpty())) {
            examine(urgent);
        } else {
            act(urgent);
        }
    }

    /** A damaged replica takes any offer for a sign that it can be spared, so that one asks in its own way. */
    private void rescue(Replica stranded) {
        Leadership leadership = stranded.raft.leadership();
        if (leadership != null) {
            leaseShedder.abdicate(stranded, leadership);
        } else if (!stranded.isDamaged()) {
            stranded.raft.askForCopy();
        }
        stranded.retryApplying();
    }

    private void examine(boolean urgent) {
        examining = true;
        List<Examined> all = new ArrayList<>();
        Consumer<Replica> note = replica -> {
            if (replica.hasData() && replica.descriptor().holdsKeys()) {
                all.add(new Examined(replica, replica.shape()));
            }
        };
        remnants.table.inKeyOrder().forEach(note);
        walk.all(note, () -> {
            if (!scheduler.isStopped()) {
                node.offLoop(background, () -> findDamage(all), found -> onExamined(found, urgent));
            }
        });
    }

    /** Waits for the disk. Spans that were noted at different moments may overlap, after a merge. The first of them is asked about. */
    private Findings findDamage(List<Examined> all) {
        all.sort(Comparator.comparing(each -> each.replica().start));
        List<Examined> apart = new ArrayList<>();
        for (Examined each : all) {
            if (apart.isEmpty() || !apart.getLast().span().overlaps(each.span())) {
                apart.add(each);
            }
        }
        return new Findings(
                apart, store.damagedAmong(apart.stream().map(Examined::span).toList()));
    }

    private void onExamined(Findings found, boolean urgent) {
        walk.each(
                found.examined(),
                each -> {
                    if (each.replica().shape() == each.shape()) {
                        mark(each.replica(), found.spoilt().contains(each.span()));
                    }
                },
                () -> {
                    examining = false;
                    examinedNanos = node.loop().nanoTime();
                    if (!scheduler.isStopped()) {
                        act(urgent);
                    }
                });
    }

    /** An examination sees only confined damage. */
    private void mark(Replica replica, boolean spoilt) {
        if (spoilt) {
            replica.markDamaged();
        } else if (damage.isConfined()) {
            replica.markSound();
        }
    }

    private void act(boolean urgent) {
        List<Replica> unfit = sets.ailing().stream()
                .filter(replica -> replica.isDamaged() || replica.trust() != Trust.TRUSTED)
                .toList();
        List<Replica> damaged = unfit.stream().filter(Replica::isDamaged).toList();
        damaged.forEach(replica -> giveLeaseAway(replica, urgent));
        List<Replica> starved = starvation.due();
        Stream<Replica> oneStarved = starved.isEmpty()
                ? Stream.empty()
                : Stream.of(starved.get(node.random().nextInt(starved.size())));
        List<Route> toCopy = Stream.concat(oneStarved, someOf(damaged))
                .filter(replica -> replica.raft.leadership() == null)
                .map(replica -> replica.view().route())
                .toList();
        damage.publish(new DamageWatch.Needs(
                damaged.stream()
                        .filter(replica -> replica.trust() != Trust.OVERTAKEN)
                        .map(replica -> replica.id)
                        .toList(),
                idsOf(unfit, Trust.DIFFERS),
                idsOf(unfit, Trust.DISPUTED),
                comparisons.uncompared(),
                toCopy));
    }

    private static List<Long> idsOf(List<Replica> all, Trust trust) {
        return all.stream()
                .filter(replica -> replica.trust() == trust)
                .map(replica -> replica.id)
                .toList();
    }

    /** From a random place on, so that ranges which cannot spare this node do not keep the others waiting. */
    private Stream<Replica> someOf(List<Replica> all) {
        int first = all.size() > ASKED_AT_ONCE_MAX ? node.random().nextInt(all.size()) : 0;
        return all.stream().skip(first).limit(ASKED_AT_ONCE_MAX);
    }

    /** While no repair can follow, the lease moves only for a request's sake: the heir may be damaged too. */
    private void giveLeaseAway(Replica replica, boolean urgent) {
        Leadership leadership = replica.raft.leadership();
        if (leadership == null) {
            return;
        }
        if (urgent || replica.isStalled()) {
            leaseShedder.abdicate(replica, leadership);
        } else if (leadership.canSpare(node.id())) {
            leaseShedder.handOver(replica, leadership);
        }
    }
}
