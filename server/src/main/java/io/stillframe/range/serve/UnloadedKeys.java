package io.stillframe.range.serve;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.range.KeyDemand;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.state.Fences;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has the keys loaded that a request lacks during an online restore. The request waits briefly, unlogged and holding nothing, and is
 * then sent back, so that it begins again as a new one. No right answer rests on this: reads and entries refuse such keys themselves.
 * Any thread may call. See {@code journal/online-restore.md}.
 */
public final class UnloadedKeys implements KeyDemand {
    /** Less than a client waits before it looks for another leader. */
    private static final Knob PATIENCE = Knob.time("wait for a key to be loaded", Duration.ofMillis(350));

    /** Half of what an idle client sends a node at once, so that there is always room for the keys that are loaded. */
    private static final Knob WAITING_MAX = Knob.limit("requests that wait for keys to be loaded", 128);

    private static final int KEYS_AT_ONCE_MAX = 32;
    private static final int SAMPLED_KEYS = 32;

    private final LocalNode node;
    private final ClusterClock clock;
    private final ReplicaTable replicas;
    private final WaitingRoom room;
    private final AtomicInteger waiting = new AtomicInteger();

    /** The latest keys, in a ring. */
    private final AtomicReferenceArray<Key> sampled = new AtomicReferenceArray<>(SAMPLED_KEYS);

    private final AtomicLong requests = new AtomicLong();

    /** The replicas that have unloaded spans. */
    private final Set<Replica> incomplete = new HashSet<>();

    /** Whether there are any. While there are none, a request pays only for reading this. */
    private volatile boolean active;

    private volatile @Nullable Source source;

    UnloadedKeys(LocalNode node, ClusterClock clock, ReplicaTable replicas, WaitingRoom room) {
        this.node = node;
        this.clock = clock;
        this.replicas = replicas;
        this.room = room;
    }

    @Override
    public void setSource(Source loader) {
        source = loader;
    }

    @Override
    public @Nullable Span unloadedAround(Key key) {
        Replica replica = replicas.floor(key);
        return replica == null
                ? null
                : replica.view().shape().fences().unloaded().around(key);
    }

    @Override
    public Sample takeSample() {
        long count = requests.getAndSet(0);
        return new Sample(
                IntStream.range(0, (int) Math.min(count, SAMPLED_KEYS))
                        .mapToObj(sampled::get)
                        .filter(Objects::nonNull)
                        .toList(),
                count);
    }

    /** The replica has applied entries, or has a new state. */
    public void onChanged(Replica replica) {
        boolean lacksRows = !replica.shape().fences().unloaded().isEmpty();
        if (lacksRows || active) {
            note(replica, lacksRows);
        }
    }

    /** Returns true if it has taken the request, and will answer it. */
    public boolean holdBack(Request request, Consumer<Response> reply) {
        if (!active) {
            return false;
        }
        List<Key> lacking = lackingKeysOf(request);
        if (lacking.isEmpty()) {
            return false;
        }
        // A transaction's step does not wait, since its other keys are held. Nor does a write whose client is about to
        // give up.
        boolean waits = !(request instanceof Request.Prepare)
                && !(request instanceof Request.Attempt attempt
                        && attempt.expiry() - clock.now() < 2 * node.valueOf(PATIENCE));
        if (!waits) {
            reply.accept(Fences.NOT_LOADED);
        }
        load(lacking, loaded -> {
            if (waits) {
                reply.accept(loaded ? new Response.Redirect(room.route(request.routingKey())) : Fences.NOT_LOADED);
            }
        });
        return true;
    }

    private synchronized void note(Replica replica, boolean lacksRows) {
        if (lacksRows) {
            incomplete.add(replica);
        } else if (incomplete.remove(replica)) {
            incomplete.removeIf(other -> replicas.floor(other.start) != other);
        }
        active = !incomplete.isEmpty();
    }

    private List<Key> lackingKeysOf(Request request) {
        Set<Key> lacking = new LinkedHashSet<>();
        Predicate<Key> fills =
                key -> isLacking(key, Read.asOf(request)) && lacking.add(key) && lacking.size() == KEYS_AT_ONCE_MAX;
        var _ = switch (request) {
            case Request.Get get -> get.keys().stream().anyMatch(fills);
            case Request.Scan scan -> !scan.seeksChange() && fills.test(scan.routingKey());
            // Only the log can say that no attempt of an expired write was applied.
            case Request.Attempt attempt ->
                !clock.hasPassed(attempt.expiry()) && attempt.write().anyKey(fills);
            case Request.Prepare prepare -> prepare.part().anyKey(fills);
            default -> false;
        };
        return List.copyOf(lacking);
    }

    private boolean isLacking(Key key, long asOf) {
        Replica replica = replicas.floor(key);
        ReplicaView view = replica == null ? null : replica.view();
        return view != null
                && view.shape().fences().unloaded().contains(key)
                && view.serves(key)
                && Fences.NOT_LOADED.equals(view.shape().fences().refusalOf(key, asOf));
    }

    private void load(List<Key> keys, Consumer<Boolean> then) {
        sampled.set((int) (requests.getAndIncrement() % SAMPLED_KEYS), keys.getFirst());
        Source loader = source;
        if (loader == null || loader.isBusy() || waiting.get() >= node.valueOf(WAITING_MAX)) {
            then.accept(false);
            return;
        }
        waiting.incrementAndGet();
        CompletableFuture<?> loaded = loader.load(keys);
        node.loop()
                .execute(() -> Futures.withTimeout(node.loop(), loaded, node.durationOf(PATIENCE), "loading")
                        .whenComplete((_, failure) -> {
                            waiting.decrementAndGet();
                            then.accept(failure == null);
                        }));
    }
}
