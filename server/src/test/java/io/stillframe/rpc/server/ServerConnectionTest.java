package io.stillframe.rpc.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.OpenFiles;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.calls.Internal;
import io.stillframe.net.Connection;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Network;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Messages;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.FrameKind;
import io.stillframe.rpc.Frames;
import io.stillframe.rpc.Hello;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class ServerConnectionTest implements AutoCloseable {
    private static final Key KEY = Key.of("key");
    private static final Response DONE = new Response.Done(1, Span.ALL);

    private record Identity(String clusterId, int nodeId, long now) implements Self {}

    private final NodeMemory memory = new NodeMemory((1L << 30) * 9 / 7);
    private final NettyEnvironment environment = new NettyEnvironment(1, null, memory, _ -> {});
    private final RpcServer server =
            new RpcServer(environment, new Identity("blue", 1, 99)).onRequest((_, reply) -> reply.accept(DONE));

    /** The caller's side of a connection, without a network. */
    private final class Wire implements Connection {
        final List<byte[]> answers = new ArrayList<>();
        final Network.Receiver node;
        private final Role role;
        int frameBytesMax = Integer.MAX_VALUE;
        boolean closed;

        Wire(Role role) {
            this.role = role;
            node = server.accept(this);
        }

        Wire greet(Hello hello) {
            node.onFrame(hello.toFrame());
            Hello.read(answers.removeLast());
            return this;
        }

        /** Returns once the node has taken the frame in, which for a large request another thread does. */
        void deliver(byte[] frame) {
            node.onFrame(frame);
            CompletableFuture.runAsync(() -> {}, server.largeRequests).join();
        }

        /** The code of the request's immediate refusal, or null if it has none. */
        ErrorCode refusalOf(Request request) {
            deliver(Frames.request(1, request));
            return lastRefusal();
        }

        ErrorCode lastRefusal() {
            if (answers.isEmpty()) {
                return null;
            }
            ByteReader in = new ByteReader(answers.removeLast());
            assertThat(List.of(FrameKind.read(in), in.readVarint(), in.readLong()))
                    .containsExactly(FrameKind.RESPONSE, 1L, 99L);
            return Codec.readResponse(in) instanceof Response.Failure failure ? failure.code() : null;
        }

        @Override
        public boolean send(byte[] frame) {
            return frame.length <= frameBytesMax && answers.add(frame);
        }

        @Override
        public Role peer() {
            return role;
        }

        @Override
        public void close() {
            closed = true;
        }
    }

    @Override
    public void close() {
        environment.close();
    }

    @Example
    void onlyANodeSaysWhoItsCallerIsAndOnlyOnce() {
        Hello client = Hello.of(Self.CLIENT, 0);
        Wire reader = new Wire(Role.READ).greet(client);
        reader.deliver(relayedFor(Role.NODE));
        assertThat(reader.closed).isTrue();

        Wire relay = new Wire(Role.NODE).greet(client);
        relay.deliver(relayedFor(Role.READ));
        assertThat(relay.refusalOf(new Request.Scan(Span.ALL, Request.LATEST, 1, 7)))
                .isEqualTo(ErrorCode.NOPERM);
        assertThat(server.clientReach().relayedPercent()).isEqualTo(100);
        relay.deliver(relayedFor(Role.NODE));
        assertThat(relay.closed).isTrue();
    }

    @Example
    void aCallerIsRelayedOnlyToAMember() {
        Wire caller = new Wire(Role.READ).greet(Hello.of(Self.CLIENT, 0));
        caller.deliver(FrameKind.RELAY.start(8).writeVarint(2).toBytes());
        assertThatThrownBy(() -> Hello.read(caller.answers.getLast())).hasMessageContaining("cannot relay to node 2");
    }

    private static byte[] relayedFor(Role role) {
        return FrameKind.RELAYED
                .start(64)
                .writeBoolean(false)
                .writeByte(role.ordinal())
                .writeString("client:1")
                .toBytes();
    }

    @Example
    void clientsBeyondTheLimitAreRefusedReadersFirstAndNodesNever() {
        Hello client = Hello.of(Self.CLIENT, 0);
        int max = server.clients.max();
        assertThat(max).isBetween(10, OpenFiles.NATIVE_CLIENTS.max());
        IntStream.range(0, max - max / 10).forEach(_ -> new Wire(Role.READ).greet(client));
        assertThatThrownBy(() -> new Wire(Role.READ).greet(client)).hasMessageContaining("no room");

        List<Wire> writers = IntStream.range(0, max / 10)
                .mapToObj(_ -> new Wire(Role.WRITE).greet(client))
                .toList();
        assertThatThrownBy(() -> new Wire(Role.WRITE).greet(client)).hasMessageContaining("no room");
        assertThatThrownBy(() -> new Wire(Role.NODE).greet(client)).hasMessageContaining("no room");

        assertThat(new Wire(Role.ADMIN).greet(client).closed).isFalse();
        assertThat(new Wire(Role.NODE).greet(Hello.of(new Identity("blue", 2, 99), 1)).closed)
                .isFalse();
        writers.getFirst().node.onClosed("gone");
        assertThat(new Wire(Role.WRITE).greet(client).closed).isFalse();
    }

    @Example
    void joiningNodesAndOperatorsGetInWhenApplicationsHaveEveryPlace() {
        Hello client = Hello.of(Self.CLIENT, 0);
        IntStream.range(0, server.clients.max()).forEach(_ -> new Wire(Role.NODE).greet(client));
        Hello joining = Hello.of(new Identity(Self.NO_CLUSTER, 0, 0), 0);
        Hello operator = Hello.of(Self.OPERATOR, 0);

        assertThat(new Wire(Role.NODE).greet(joining).closed).isFalse();
        assertThat(new Wire(Role.NODE).greet(operator).closed).isFalse();
        assertThatThrownBy(() -> new Wire(Role.NODE).greet(client)).hasMessageContaining("no room");
        assertThatThrownBy(() -> new Wire(Role.WRITE).greet(operator)).hasMessageContaining("no room");
    }

    @Example
    void nodesAndClientsBeforeVersion071AreToldToUpgrade() {
        for (String cluster : List.of("blue", Self.NO_CLUSTER)) {
            Hello old = new Hello(new Hello.Support(1, 1), new Hello.Support(3, 2), cluster, 0, 0, 0, false);

            assertThatThrownBy(() -> new Wire(Role.NODE).greet(old)).hasMessageContaining("0.7.1 or later; upgrade");
        }
    }

    @Example
    void aNodeOfVersion071IsWelcomeAndWelcomesThisOne() {
        Hello previous = new Hello(new Hello.Support(2, 1), new Hello.Support(3, 2), "blue", 2, 0, 0, false);

        assertThat(new Wire(Role.NODE).greet(previous).closed).isFalse();
        assertThat(previous.objectionTo(Hello.of(new Identity("blue", 1, 99), 0)))
                .isNull();
    }

    @Example
    void aCallerWhoseFrameIsSlowToArriveHearsFromTheNodeOnceItIsGreeted() {
        Wire stranger = new Wire(Role.WRITE);
        Wire caller = client(Role.WRITE);

        stranger.node.onSlowFrame();
        caller.node.onSlowFrame();

        assertThat(stranger.answers).isEmpty();
        assertThat(caller.answers).containsExactly(Frames.PING);
    }

    @Provide
    Arbitrary<Request> requests() {
        return Messages.requests();
    }

    @Property(tries = 20_000)
    void aDamagedFrameGetsOneAnswerAndNeverThrows(
            @ForAll("requests") Request request, @ForAll int at, @ForAll byte value) {
        Wire wire = client(Role.NODE);
        byte[] frame = Frames.request(1, request);
        frame[Math.floorMod(at, frame.length)] = value;

        wire.deliver(frame);
        wire.node.onClosed("the test has ended");

        assertThat(wire.answers).hasSize(1);
        assertThat(memory.budgets()).allMatch(budget -> budget.heldBytes() == 0);
    }

    @Property
    void noiseInPlaceOfAHelloGetsOneAnswerAndNeverThrows(@ForAll byte[] noise) {
        Wire wire = new Wire(Role.READ);
        wire.deliver(noise);

        assertThat(wire.answers).hasSize(1);
    }

    @Example
    void anIncompatibleCallerIsToldWhy() {
        Hello.Support newer = new Hello.Support(7, 6);

        assertThatThrownBy(() -> new Wire(Role.NODE).greet(new Hello(newer, Hello.FORMAT, "", 0, 0, 0, false)))
                .hasMessageContaining("protocol versions 2 to 2 and the caller 6 to 7");
        assertThatThrownBy(() -> new Wire(Role.NODE).greet(new Hello(Hello.PROTOCOL, newer, "blue", 2, 0, 0, false)))
                .hasMessageContaining("data format");
        assertThatThrownBy(() -> new Wire(Role.NODE).greet(Hello.of(new Identity("green", 2, 0), 0)))
                .hasMessageContaining("cluster blue and the caller to green");
    }

    @Example
    void aNewerCallerThatStillSupportsThisVersionIsWelcome() {
        Hello.Support newer = new Hello.Support(6, 2);

        assertThat(new Wire(Role.NODE).greet(new Hello(newer, newer, "blue", 2, 0, 0, false)).closed)
                .isFalse();
    }

    @Example
    void onlyANodeMayOpenAPeerLink() {
        assertThatThrownBy(() -> new Wire(Role.ADMIN).greet(Hello.of(new Identity("blue", 2, 0), 1)))
                .hasMessageContaining("node role");
    }

    @Example
    void eachRequestNeedsItsRole() {
        assertThat(client(Role.READ).refusalOf(new Request.Scan(Span.ALL, 1, 1, Request.NO_JOB)))
                .isNull();
        assertThat(client(Role.READ).refusalOf(put(1))).isEqualTo(ErrorCode.NOPERM);
        assertThat(client(Role.WRITE).refusalOf(put(1))).isNull();
        for (Request restoring : List.of(
                new Request.Scan(Span.ALL, 1, 1, 5),
                new Request.Fence(5, Span.ALL),
                new Request.Load(5, List.of(Version.absent(KEY))),
                new Request.Discard(-5, Span.ALL),
                new Request.Unfence(5, Span.ALL, 1))) {
            assertThat(client(Role.ADMIN).refusalOf(restoring)).isEqualTo(ErrorCode.NOPERM);
            assertThat(client(Role.NODE).refusalOf(restoring)).isNull();
        }
    }

    @Example
    void bytesInFlightAreBoundedForEachConnectionAndOverall() {
        List<Consumer<Response>> held = new ArrayList<>();
        server.onRequest((_, reply) -> held.add(reply));

        assertThat(List.of(fill(), fill(), fill())).containsExactly(2, 1, 0);
        held.forEach(reply -> reply.accept(DONE));
        assertThat(fill()).isEqualTo(2);
    }

    @Example
    void aFloodOfLargeWritesRefusesNoSmallWriteEvenOnItsOwnConnection() {
        server.onRequest((_, _) -> {});
        Wire last = client(Role.WRITE);
        IntStream.range(0, 10).forEach(_ -> fill());

        assertThat(last.refusalOf(put(1 << 20))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(last.refusalOf(put(100))).isNull();
    }

    @Example
    void floodsOfSmallWritesRefuseNoReadAndNoOtherConnectionsWrite() {
        server.onRequest((_, _) -> {});
        for (int flood = 0; flood < 5; flood++) {
            Wire wire = client(Role.WRITE);
            assertThat(Stream.generate(() -> wire.refusalOf(put(8_000))).limit(1_000))
                    .contains(ErrorCode.OVERLOADED);
            assertThat(wire.refusalOf(new Request.Get(List.of(KEY), 0))).isNull();
        }

        assertThat(client(Role.WRITE).refusalOf(put(8_000))).isNull();
    }

    @Example
    void aRequestThatTheHeapCannotTakeIsRefusedAndTheConnectionGoesOn() {
        Wire wire = client(Role.READ);

        assertThat(wire.refusalOf(new Request.Get(Collections.nCopies(memory.requestKeysMax() + 1, KEY), 0)))
                .isEqualTo(ErrorCode.TOOLARGE);
        assertThat(wire.refusalOf(new Request.Get(Collections.nCopies(memory.requestKeysMax(), KEY), 0)))
                .isNull();
        assertThat(wire.closed).isFalse();
    }

    @Example
    void aFrameThatThereIsNoRoomToReceiveIsRefusedUnlessItIsAPeers() {
        byte[] start = Arrays.copyOf(Frames.request(1, put(1 << 20)), 32);
        Wire wire = client(Role.WRITE);
        Wire peer = new Wire(Role.NODE).greet(Hello.of(new Identity("blue", 2, 0), 1));

        assertThat(wire.node.refuses(start)).isTrue();
        assertThat(wire.lastRefusal()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(peer.node.refuses(start)).isFalse();
    }

    @Example
    void tinyKeysCountForTheMemoryThatTheyTake() {
        server.onRequest((_, _) -> {});
        Wire wire = client(Role.READ);
        Request tiny = new Request.Get(Collections.nCopies(300_000, Key.of("k")), Request.LATEST);

        assertThat(Stream.generate(() -> wire.refusalOf(tiny)).limit(20)).contains(ErrorCode.OVERLOADED);
    }

    @Example
    void moreKeysThanAnyRequestMayHaveAreNotEvenDecoded() {
        Wire wire = client(Role.READ);

        wire.deliver(Frames.request(1, new Request.Get(Collections.nCopies(2 << 20, Key.EMPTY), 0)));

        assertThat(wire.closed).isTrue();
    }

    @Example
    void anUndeliverableAnswerNeverSaysThatAWriteDidNothing() {
        Wire wire = client(Role.WRITE);
        wire.frameBytesMax = 200;
        Version large = new Version(KEY, 1, new byte[1_000]);
        server.onRequest((request, reply) -> reply.accept(
                request instanceof Request.Get
                        ? new Response.Values(List.of(large))
                        : new Response.Done(1, Span.ofPrefix(Key.of(large.value())))));

        assertThat(wire.refusalOf(new Request.Get(List.of(KEY), 0))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(wire.refusalOf(put(1))).isEqualTo(ErrorCode.UNKNOWN);
        wire.frameBytesMax = 0;
        wire.refusalOf(put(1));
        assertThat(wire.closed).isTrue();
    }

    @Example
    void onlyARemovedCallerHearsTheWordsThatStopAnEarlierRelease() {
        server.onCall(
                Internal.FindLeader.class,
                Role.NODE,
                _ -> Futures.failed(ErrorCode.UNAVAILABLE, "the calling node has been removed from the cluster"));
        Wire peer = new Wire(Role.NODE).greet(Hello.of(new Identity("blue", 2, 0), 0));

        for (Bans.Verdict verdict : Bans.Verdict.values()) {
            server.bans().follow(_ -> verdict);
            peer.deliver(Frames.call(1, new Internal.FindLeader()));
            assertThat(new String(peer.answers.removeLast(), ISO_8859_1)
                            .contains("the calling node has been removed from the cluster"))
                    .as(verdict.name())
                    .isEqualTo(verdict == Bans.Verdict.CALLER_REMOVED);
        }
    }

    /** How many of the largest writes a new connection gets in before it is refused. */
    private int fill() {
        Wire wire = client(Role.WRITE);
        int accepted = 0;
        while (wire.refusalOf(put(4 << 20)) != ErrorCode.OVERLOADED) {
            accepted++;
        }
        return accepted;
    }

    private Wire client(Role role) {
        return new Wire(role).greet(Hello.of(Self.CLIENT, 0));
    }

    private static Request put(int valueBytes) {
        Write write = new Write(List.of(), List.of(Step.put(KEY, new byte[valueBytes])), false);
        return new Request.Attempt(1, 1, 1, 1, 1, new long[0], write);
    }
}
