package io.stillframe.rpc.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.fuzz.Decoding;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.rpc.Hello;
import io.stillframe.rpc.Self;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Any frame gets one answer from a node and leaves no memory held, and a client reads or refuses any response. */
public final class NativeFuzzTarget {
    private static final RpcServer SERVER = new RpcServer(NettyEnvironment.forClient(null), Self.CLIENT)
            .onRequest((_, reply) -> reply.accept(new Response.Done(1, Span.ALL)));
    private static final byte[] HELLO =
            Hello.of(Self.CLIENT, RangeDescriptor.NO_NODE).toFrame();

    /** A caller that may do anything, without a network. */
    private record Wire(List<byte[]> answers) implements Connection {
        @Override
        public boolean send(byte[] frame) {
            return answers.add(frame);
        }

        @Override
        public Role peer() {
            return Role.NODE;
        }

        @Override
        public void close() {}
    }

    private NativeFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] frame) {
        assertThat(answersTo(frame)).hasSize(1);
        assertThat(answersTo(HELLO, frame)).hasSize(2);
        assertThat(SERVER.memory.budgets()).allMatch(budget -> budget.heldBytes() == 0);
        Decoding.check(
                frame,
                bytes -> Codec.readResponse(new ByteReader(bytes)),
                response -> Codec.writeResponse(new ByteWriter(0), response).toBytes());
    }

    private static List<byte[]> answersTo(byte[]... frames) {
        Wire wire = new Wire(new ArrayList<>());
        Network.Receiver node = SERVER.accept(wire);
        List.of(frames).forEach(node::onFrame);
        // A large request takes two turns of another thread: one to be read, and one to be answered.
        CompletableFuture.runAsync(() -> {}, SERVER.largeRequests).join();
        CompletableFuture.runAsync(() -> {}, SERVER.largeRequests).join();
        node.onClosed("the input has ended");
        return wire.answers();
    }
}
