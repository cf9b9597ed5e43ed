package io.stillframe.client;

import io.stillframe.net.Seeds;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindNodes;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.RpcConnection;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that the client knows of: their connections by id, and one of them to put questions to. */
final class Nodes {
    private static final int CANDIDATES_PER_CALL = 8;
    private static final Duration CALL_TIMEOUT_STEP = Duration.ofMillis(700);
    private static final int CALL_TIMEOUT_STEPS_MAX = 8;
    private static final Duration LOOKUP_PAUSE = Duration.ofMillis(50);
    private static final long REFRESH_NANOS = Duration.ofSeconds(5).toNanos();

    private final Loop loop;
    private final RpcCaller caller;
    private final Seeds seeds;
    private final Map<Integer, String> addresses = new HashMap<>();
    private final List<Integer> ids = new ArrayList<>();
    private final Set<Integer> unknown = new TreeSet<>();
    private boolean lookingUp;
    private int preferred;
    private int failuresInARow;
    private long refreshedNanos;

    /** Clients share a list of seeds, so each begins at a random one, or the first would get everyone's questions. */
    Nodes(Loop loop, RpcCaller caller, List<String> seeds, long randomNumber) {
        this.loop = loop;
        this.caller = caller;
        this.seeds = caller.seeds(seeds);
        refreshedNanos = loop.nanoTime();
        preferred = Math.floorMod(randomNumber, seeds.size());
    }

    /** The node's connection, or null while its address is being looked up, as when another node has taken that. */
    @Nullable
    RpcConnection connection(int node) {
        String address = addresses.get(node);
        RpcConnection connection = address == null ? null : caller.connection(node, address);
        if (connection == null || connection.isToOtherThan(node)) {
            unknown.add(node);
            lookUp();
            return null;
        }
        return connection;
    }

    void connectToAll() {
        ids.forEach(id -> {
            var unused = connection(id);
        });
    }

    /** See {@link RpcCaller#noteReached}. */
    void noteReached(int node, int witness) {
        String address = addresses.get(node);
        String witnessAddress = addresses.get(witness);
        if (node != witness && address != null && witnessAddress != null) {
            caller.noteReached(node, address, witnessAddress);
        }
    }

    /** Returns whether any address was news. */
    boolean learn(Map<Integer, String> found) {
        boolean news = !addresses.entrySet().containsAll(found.entrySet());
        new TreeMap<>(found).forEach((id, address) -> {
            if (addresses.put(id, address) == null) {
                ids.add(id);
            }
        });
        return news;
    }

    /**
     * Makes one try at a call that any node can answer. After a failure the next try goes to another node, and waits
     * longer: a frozen node is left quickly, and a slow cluster still gets to answer.
     */
    <R> CompletableFuture<R> ask(Call<R> call) {
        return ask(call, CALL_TIMEOUT_STEP.multipliedBy(Math.min(failuresInARow + 1, CALL_TIMEOUT_STEPS_MAX)));
    }

    /** The same for a call that may take long. It still ends once its node falls silent. */
    <R> CompletableFuture<R> ask(Call<R> call, Duration timeout) {
        int asked = preferred;
        return caller.askAny(candidates(), call, timeout).whenComplete((unused, failure) -> {
            if (failure == null) {
                failuresInARow = 0;
            } else if (preferred == asked) {
                failuresInARow++;
                moveOn();
            }
        });
    }

    /** For a call that nodes of an earlier release refuse, so that a failure says nothing of the node. */
    <R> CompletableFuture<R> askAside(Call<R> call) {
        return caller.askAny(candidates(), call, CALL_TIMEOUT_STEP.multipliedBy(CALL_TIMEOUT_STEPS_MAX));
    }

    /** Now and then learns which nodes hold the key. A caller that needs no routes would otherwise never hear of new nodes. */
    void keepUpWith(Key key) {
        if (loop.nanoTime() - refreshedNanos >= REFRESH_NANOS) {
            refreshedNanos = loop.nanoTime();
            ask(new Locate(key, 1)).thenAccept(reply -> learn(reply.addresses()));
        }
    }

    /** Puts the next question to another node. One that is cut off from its peers answers, but has no news. */
    void moveOn() {
        seeds.refresh();
        preferred = (preferred + 1) % (seeds.addresses().size() + ids.size());
    }

    /** Makes one try at a call to one node, unless that is not known to be answering. */
    <R> CompletableFuture<R> askIfReady(int node, Call<R> call) {
        String address = addresses.get(node);
        return address != null && caller.connection(address).state() == RpcConnection.State.READY
                ? caller.call(address, call, CALL_TIMEOUT_STEP)
                : Futures.failed(ErrorCode.UNAVAILABLE, "node " + node + " does not answer");
    }

    /** Whether any node of the client's own cluster answers, at any address that the client knows of. One that has closed for a successor does not count. */
    CompletableFuture<Boolean> anyAnswers(Duration timeout) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        Futures.all(Stream.concat(seeds.addresses().stream(), ids.stream().map(addresses::get))
                        .distinct()
                        .map(address -> caller.call(address, new FindNodes(List.of()), timeout)
                                .thenCompose(unused -> isClosed(address, timeout))
                                .thenApply(closed -> !closed && answered.complete(true)))
                        .toList())
                .whenComplete((unused, unusedFailure) -> answered.complete(false));
        return answered;
    }

    /** A node of 0.7.1 does not know the question, and never closes. */
    private CompletableFuture<Boolean> isClosed(String address, Duration timeout) {
        return caller.call(address, new FindSuccessor(), timeout)
                .handle((reply, failure) -> failure == null && reply.closedBecause() != null);
    }

    private List<String> candidates() {
        List<String> given = seeds.addresses();
        int count = given.size() + ids.size();
        return IntStream.range(preferred, preferred + Math.min(count, CANDIDATES_PER_CALL))
                .map(i -> i % count)
                .mapToObj(i -> i < given.size() ? given.get(i) : addresses.get(ids.get(i - given.size())))
                .distinct()
                .toList();
    }

    /** Whoever needs an address keeps asking for it, so a lookup that fails needs no retry of its own. */
    private void lookUp() {
        if (lookingUp) {
            return;
        }
        lookingUp = true;
        FindNodes call = new FindNodes(List.copyOf(unknown));
        unknown.clear();
        ask(call).whenComplete((reply, failure) -> {
            if (failure == null && !learn(reply.addresses())) {
                moveOn();
            }
            loop.schedule(LOOKUP_PAUSE, () -> lookingUp = false);
        });
    }
}
