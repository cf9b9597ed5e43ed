package io.stillframe.rpc;

import io.stillframe.rpc.RpcConnection.State;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A caller's connections through one node to another that it cannot reach itself. Each stays open until the direct way
 * works again, which also tells that node that the caller cannot reach it. It lives on the caller's loop.
 */
final class Detours {
    /** Followers name a dead leader for a second, and all its clients would otherwise dial them in that very second. */
    private static final long PATIENCE_NANOS = Duration.ofMillis(1200).toNanos();

    private static final Duration REVIEW_PERIOD = Duration.ofMillis(500);
    /** Without a relay, a node is forgotten once no witness has spoken of it for this long. */
    private static final long MEMORY_NANOS = Duration.ofSeconds(3).toNanos();

    /** An address that nobody asks for may be one that its node has left, and so would never work again. */
    private static final long UNUSED_NANOS = Duration.ofSeconds(15).toNanos();

    private final Loop loop;
    private final Function<String, RpcConnection> direct;
    private final BiFunction<String, Integer, RpcConnection> dialThrough;
    private final Map<String, Detour> byAddress = new LinkedHashMap<>();
    private boolean reviewing;

    private static final class Detour {
        long dueNanos;
        long witnessedNanos;
        long usedNanos;

        @Nullable
        RpcConnection relayed;

        Detour(long dueNanos) {
            this.dueNanos = dueNanos;
        }
    }

    Detours(Loop loop, Function<String, RpcConnection> direct, BiFunction<String, Integer, RpcConnection> dialThrough) {
        this.loop = loop;
        this.direct = direct;
        this.dialThrough = dialThrough;
    }

    RpcConnection orElse(String address, RpcConnection unready) {
        Detour detour = byAddress.get(address);
        if (detour == null) {
            return unready;
        }
        detour.usedNanos = loop.nanoTime();
        return detour.relayed != null && detour.relayed.state() == State.READY ? detour.relayed : unready;
    }

    void consider(int node, String address, String witness) {
        if (direct.apply(address).state() == State.READY) {
            return;
        }
        long nowNanos = loop.nanoTime();
        Detour detour = byAddress.computeIfAbsent(address, unused -> new Detour(nowNanos + PATIENCE_NANOS));
        detour.witnessedNanos = nowNanos;
        detour.usedNanos = nowNanos;
        scheduleReview();
        if (nowNanos - detour.dueNanos >= 0 && (detour.relayed == null || detour.relayed.state() != State.READY)) {
            RpcConnection former = detour.relayed;
            detour.dueNanos = nowNanos + PATIENCE_NANOS;
            detour.relayed = dialThrough.apply(witness, node);
            takeOverOnceReady(address, detour.relayed);
            if (former != null) {
                former.close("it does not answer");
            }
        }
    }

    void close(String reason) {
        List<Detour> all = List.copyOf(byAddress.values());
        byAddress.clear();
        for (Detour detour : all) {
            if (detour.relayed != null) {
                detour.relayed.close(reason);
            }
        }
    }

    /** Requests that were sent the direct way would otherwise wait for seconds more. */
    private void takeOverOnceReady(String address, RpcConnection relayed) {
        relayed.onNextChange(() -> {
            if (relayed.state() == State.SILENT) {
                takeOverOnceReady(address, relayed);
            } else if (relayed.state() == State.READY && direct.apply(address).state() != State.READY) {
                direct.apply(address).close("it answers only through another node");
            }
        });
    }

    private void scheduleReview() {
        if (!reviewing && !byAddress.isEmpty()) {
            reviewing = true;
            loop.schedule(REVIEW_PERIOD, () -> {
                reviewing = false;
                byAddress.entrySet().removeIf(entry -> hasEnded(entry.getKey(), entry.getValue()));
                scheduleReview();
            });
        }
    }

    /** Asking for the direct connection dials it anew. */
    private boolean hasEnded(String address, Detour detour) {
        RpcConnection relayed = detour.relayed;
        boolean isOpen = relayed != null && relayed.state() != State.CLOSED;
        if (loop.nanoTime() - detour.usedNanos < UNUSED_NANOS
                && direct.apply(address).state() != State.READY) {
            return !isOpen && loop.nanoTime() - detour.witnessedNanos > MEMORY_NANOS;
        }
        if (relayed != null) {
            relayed.retire();
        }
        return true;
    }
}
