package io.stillframe.range.reshape;

import static io.stillframe.runtime.Invariants.check;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Leadership;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.apply.TailReplay;
import io.stillframe.range.replica.Custody;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import io.stillframe.range.state.Spared;
import io.stillframe.range.state.Tombstone;
import io.stillframe.range.state.Trust;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that this node keeps of replicas which it has given up, since nothing shows yet that another copy of them is left.
 * Only {@code range repair} reads them.
 *
 * <p>A remnant is stored as the replica of a range that never was. It has a negative id, its origin's generation, and this node
 * is no member of it. It has no log, and is in no table that requests or peers' messages reach. See
 * {@code journal/remnants.md}.
 */
public final class Remnants {
    private static final Logger LOG = LoggerFactory.getLogger(Remnants.class);

    private static final Replica.Events UNHEARD = new Replica.Events() {
        @Override
        public void onCommit(Replica replica) {}

        @Override
        public void onServing(Replica replica, Leadership leadership) {}

        @Override
        public void startCopy(Replica replica, int node) {}

        @Override
        public void onNewState(Replica replica) {}

        @Override
        public void onApplied(Replica replica, Applied result) {}
    };

    /** Their spans overlap no replica's. One is hollow and held until the writer has made it. */
    public final ReplicaTable table = new ReplicaTable();

    private final LocalNode node;
    private final ReplicaServices services;
    private final StoreWriter writer;
    private final TailReplay tails;
    private final Tombstones tombstones;

    /** The replicas whose tails are to be worked out. Each may take much memory, so they take turns. */
    private final SequencedMap<Replica, Runnable> waiting = new LinkedHashMap<>();

    private boolean replaying;

    public Remnants(ReplicaServices services, StoreWriter writer, TailReplay tails, Tombstones tombstones) {
        this.node = services.node();
        this.services = services;
        this.writer = writer;
        this.tails = tails;
        this.tombstones = tombstones;
    }

    Replica open(RangeState state) {
        Replica remnant = new Replica(services, UNHEARD, state);
        table.add(remnant);
        return remnant;
    }

    /**
     * Has a replica erased, with all its keys outside the span spared. That waits until its tail has been worked out, and is
     * dropped unless it is still due by then.
     *
     * @param due must hold only while the writer has nothing of the replica's in hand
     */
    void spare(Replica replica, @Nullable Span unneeded, BooleanSupplier due, Consumer<Spared> erase) {
        if (replica.isGone() || !due.getAsBoolean()) {
            return;
        }
        List<Span> rest = wouldSpare(replica, unneeded) ? outside(unneeded, replica) : List.of();
        // The entries of an overtaken replica would be evaluated on rows that are not its own.
        if (rest.isEmpty() || replica.log.lastIndex() <= replica.appliedIndex() || replica.trust() == Trust.OVERTAKEN) {
            erase.accept(new Spared(describe(replica, rest), null));
        } else if (replaying) {
            waiting.put(replica, () -> spare(replica, unneeded, due, erase));
        } else {
            replaying = true;
            Custody custody = replica.hold(Custody.Reason.REMNANT);
            tails.remainsOf(replica)
                    .thenCompose(remains -> tails.run(
                            replica, remains, () -> completedFuture(remains.tailBytes() < tails.heapBytesMax())))
                    .whenComplete((remains, damage) -> {
                        if (!services.scheduler().isStopped()) {
                            custody.resume();
                            if (due.getAsBoolean()) {
                                erase.accept(
                                        new Spared(describe(replica, rest), damage == null ? remains.tail() : null));
                            }
                            writer.run(_ -> {}, this::takeNextTurn);
                        }
                    });
        }
    }

    private void takeNextTurn() {
        replaying = false;
        while (!replaying && !waiting.isEmpty() && !services.scheduler().isStopped()) {
            waiting.pollFirstEntry().getValue().run();
        }
    }

    /** Whether the replica has keys outside the span that a repair could use. */
    public static boolean wouldSpare(Replica replica, @Nullable Span unneeded) {
        return replica.hasData()
                && replica.descriptor().holdsKeys()
                && replica.trust() != Trust.DIFFERS
                && (unneeded == null || !unneeded.contains(replica.shape().span()));
    }

    private static List<Span> outside(@Nullable Span span, Replica replica) {
        Span whole = replica.shape().span();
        if (span == null || !span.overlaps(whole)) {
            return List.of(whole);
        }
        List<Span> rest = new ArrayList<>();
        if (whole.start().isBefore(span.start())) {
            rest.add(whole.withEnd(span.start()));
        }
        if (span.endsBefore(whole)) {
            rest.add(whole.withStart(span.end()));
        }
        return rest;
    }

    /** Release 0.7.1 takes a remnant for a stale replica. It must find no vote of its own there. */
    private List<RangeDescriptor> describe(Replica origin, List<Span> spans) {
        RangeDescriptor range = origin.descriptor();
        List<Integer> others =
                range.voters().stream().filter(voter -> voter != node.id()).toList();
        return spans.stream()
                .map(span -> new RangeDescriptor(
                        node.random().nextLong(Long.MIN_VALUE, 0), range.generation(), span, others, List.of(), false))
                .toList();
    }

    /** Has the writer erase a replica, which must already have given up its claim to what is spared. */
    void write(Spared spared, Function<RangeStore, List<RangeState>> erase, Runnable then) {
        List<Replica> claims = spared.remnants().stream()
                .map(RangeState::hollow)
                .map(this::open)
                .toList();
        claims.forEach(claim -> claim.hold(Custody.Reason.REMNANT));
        writer.call(erase, states -> {
            claims.forEach(table::remove);
            for (RangeState state : states) {
                LOG.info(
                        "The keys {} stay here until another copy of them is known",
                        open(state).shape().span());
            }
            then.run();
        });
    }

    /** Erases the keys of quiet remnants that lie in the span. */
    public void erase(Span span) {
        for (Replica remnant : table.overlapping(span)) {
            if (remnant.isQuiet()) {
                replace(remnant, wouldSpare(remnant, span) ? outside(span, remnant) : List.of());
            }
        }
    }

    /** Makes the span, which lies in a quiet remnant, one of its own. */
    public void divide(Replica remnant, Span span) {
        List<Span> parts = new ArrayList<>(outside(span, remnant));
        parts.add(remnant.start.equals(span.start()) ? 0 : 1, span);
        replace(remnant, parts);
    }

    private void replace(Replica remnant, List<Span> parts) {
        check(remnant.isQuiet(), "only its holder may replace a replica");
        RangeState state = remnant.state();
        Spared spared = new Spared(describe(remnant, parts), null);
        remnant.close();
        table.remove(remnant);
        write(
                spared,
                stored -> stored.destroy(state, Tombstone.MERGED_AWAY, spared),
                () -> tombstones.onWritten(remnant.id, Tombstone.MERGED_AWAY));
    }
}
