package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.peer.PeerCodec;
import io.stillframe.range.peer.PeerFrame;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Five simulated nodes, with one range on the first three, for stories about the range layer. */
final class TestCluster {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    final Simulator simulator = new Simulator(1).withSeveralRangeLoops();

    private final List<TestNode> nodes = new ArrayList<>();
    private final Set<Integer> cutOff = new HashSet<>();
    private Set<Integer> separated = Set.of();
    private BiPredicate<Integer, PeerMessage> lost = (_, _) -> false;
    private boolean framesCarryClocks = true;
    private long oneWayNanos = 300_000;
    private Predicate<Request> delayed = _ -> false;
    private long sequence;
    private long nextRangeId = 3;

    TestCluster() {
        RangeDescriptor first = new RangeDescriptor(2, 1, Span.ALL, List.of(1, 2, 3), List.of(), false);
        for (int id = 1; id <= 5; id++) {
            int from = id;
            nodes.add(new TestNode(id, simulator, (to, _, frame) -> deliver(from, to, frame)));
            node(id).carrier = this::carry;
            node(id).start(first.hasMember(id) ? List.of(first) : List.of(), false);
        }
        moveLease("", 1);
    }

    private void deliver(int from, int to, byte[] frame) {
        if (!cutOff.contains(from) && !cutOff.contains(to) && !separated.containsAll(List.of(from, to))) {
            simulator.after(oneWayNanos, () -> node(to).ranges.receive(filter(to, frame)));
        }
    }

    /** The requests of transactions that this picks stay on their way until it is replaced. */
    void delayRequests(Predicate<Request> which) {
        delayed = which;
    }

    private CompletableFuture<Response> carry(Request request) {
        CompletableFuture<Response> reply = new CompletableFuture<>();
        carry(request, reply);
        return reply;
    }

    private void carry(Request request, CompletableFuture<Response> reply) {
        simulator.after(
                oneWayNanos,
                () -> nodes.stream()
                        .filter(node -> !delayed.test(request)
                                && holdsLease(node, request.routingKey().toString()))
                        .findFirst()
                        .ifPresentOrElse(
                                node -> node.ranges.serve(request, reply::complete), () -> carry(request, reply)));
    }

    private byte[] filter(int to, byte[] bytes) {
        PeerFrame sent = PeerCodec.read(bytes);
        List<PeerMessage> kept = sent.messages().stream()
                .filter(message -> !lost.test(to, message))
                .toList();
        ByteWriter out = new ByteWriter(bytes.length);
        PeerCodec.write(
                out,
                new PeerFrame(
                        sent.from(),
                        sent.incarnation(),
                        framesCarryClocks ? sent.clock() : 0,
                        sent.logPosition(),
                        sent.sentBytes(),
                        sent.receivedBytes(),
                        kept,
                        sent.timelines()));
        return out.toBytes();
    }

    /** Until {@link #heal()}, loses the messages that this picks, given their receiver. */
    void lose(BiPredicate<Integer, PeerMessage> which) {
        lost = which;
    }

    void delay(Duration oneWay) {
        oneWayNanos = oneWay.toNanos();
    }

    /** Lets nodes' clocks drift apart, for a rule that must hold without their being close. */
    void stopSharingClocks() {
        framesCarryClocks = false;
    }

    TestNode node(int id) {
        return nodes.get(id - 1);
    }

    void cutOff(int id) {
        cutOff.add(id);
    }

    void separate(int one, int other) {
        separated = Set.of(one, other);
    }

    void heal() {
        separated = Set.of();
        cutOff.clear();
        lost = (_, _) -> false;
    }

    void restart(int id) {
        node(id).losePower();
        node(id).start(List.of(), false);
    }

    void run(long millis) {
        simulator.runFor(Duration.ofMillis(millis));
    }

    void await(String what, BooleanSupplier condition) {
        simulator.await(what, PATIENCE, condition);
    }

    <T> T await(CompletableFuture<T> future) {
        await("an answer", future::isDone);
        return future.join();
    }

    boolean holdsLease(TestNode node, String key) {
        return node.process.isAlive()
                && node.ranges.leaseTime().spans().stream().anyMatch(span -> span.contains(Key.of(key)));
    }

    /** The reachable node that holds the key's lease, once there is one. */
    TestNode leader(String key) {
        List<TestNode> reachable =
                nodes.stream().filter(node -> !cutOff.contains(node.id)).toList();
        await("a leader for " + key, () -> reachable.stream().anyMatch(node -> holdsLease(node, key)));
        return reachable.stream()
                .filter(node -> holdsLease(node, key))
                .findFirst()
                .orElseThrow();
    }

    CompletableFuture<Response> send(TestNode node, Request request) {
        CompletableFuture<Response> reply = new CompletableFuture<>();
        node.ranges.serve(request, reply::complete);
        return reply;
    }

    Response ask(Request request) {
        return await(send(leader(request.routingKey().toString()), request));
    }

    /** A write that is never settled, so that it may be sent again. */
    Request.Attempt attempt(Step step, long... follows) {
        long now = leader(step.key().toString()).ranges.now();
        return new Request.Attempt(7, ++sequence, 0, now, 0, follows, new Write(List.of(), List.of(step), false));
    }

    long put(String key, String value) {
        return ((Response.Written) ask(attempt(Step.put(Key.of(key), value.getBytes(UTF_8))))).timestamp();
    }

    static Request.Get latest(String key) {
        return new Request.Get(List.of(Key.of(key)), Request.LATEST);
    }

    String get(String key) {
        byte[] value =
                ((Response.Values) ask(latest(key))).versions().getFirst().value();
        return value == null ? null : new String(value, UTF_8);
    }

    CompletableFuture<List<Route>> startChange(String key, RangeChange change) {
        TestNode leader = leader(key);
        return leader.ranges.change(leader.ranges.route(Key.of(key)).range().id(), change);
    }

    void change(String key, RangeChange change) {
        await(startChange(key, change));
    }

    RangeChange splitAt(String key) {
        return new RangeChange.Split(Key.of(key), nextRangeId++, true);
    }

    void moveLease(String key, int target) {
        change(key, new RangeChange.MoveLease(target));
        await("the lease to move", () -> holdsLease(node(target), key));
    }

    void addVoter(String key, int target) {
        change(key, new RangeChange.AddReplica(target));
        await("a new voter", () -> descriptor(key).voters().contains(target));
    }

    RangeDescriptor descriptor(String key) {
        return nodes.stream()
                .map(node -> node.ranges.route(Key.of(key)))
                .filter(route -> route != null)
                .map(Route::range)
                .max(Comparator.comparingLong(RangeDescriptor::generation))
                .orElseThrow();
    }

    /** Exports the live keys from this one on, one version to a page. */
    List<Version> export(TestNode node, String start, long asOf) {
        List<Version> versions = new ArrayList<>();
        SealedData data = node.ranges.sealedData();
        for (Cursor cursor = Cursor.at(Key.of(start)); cursor != null; ) {
            await(data.awaitSealed(cursor.key(), asOf));
            Page page = data.read(cursor, Key.EMPTY, Selection.stateAt(asOf), new PageLimits(1 << 20, 1));
            versions.addAll(page.versions());
            cursor = page.resume();
        }
        return versions;
    }
}
