package io.stillframe.rpc.server;

import io.stillframe.environment.Environment;
import io.stillframe.net.Network;
import io.stillframe.rpc.Hello;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.Silence;
import io.stillframe.runtime.Loop;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One-way, lossy links to other nodes: a connection for each node and lane, opened when first used and again after a
 * failure. A frame arrives at that node's {@link RpcServer#onPeerFrame} handler at most once. Any thread may send.
 */
public final class PeerLinks implements AutoCloseable {
    private final Network network;
    private final Loop loop;
    private final Self self;
    private final IntFunction<@Nullable String> addressOf;
    private final Map<Target, Dialled> links = new ConcurrentHashMap<>();
    private final Map<Integer, Boolean> accepted = new ConcurrentHashMap<>();
    private final Set<Integer> stalled = ConcurrentHashMap.newKeySet();
    private final Loop.Timer ticker;
    private volatile boolean closed;
    private volatile IntConsumer onPortClosed = _ -> {};

    /** Hears what has been sent to a node. */
    public interface PacketCounter {
        void add(int node, long sent, long resent);
    }

    private record Target(int node, int lane) {}

    private record Dialled(String address, PeerLink link) {}

    /** {@code addressOf} is asked on any thread, and gives null for a node that is unknown or has left. */
    public PeerLinks(Environment environment, Loop loop, Self self, IntFunction<@Nullable String> addressOf) {
        this.network = environment.network();
        this.loop = loop;
        this.self = self;
        this.addressOf = addressOf;
        ticker = loop.repeat(
                Silence.TICK, () -> links.entrySet().removeIf(link -> !tick(link.getKey(), link.getValue())));
    }

    /** Sends a frame, which must not be empty, or drops it. It never blocks. */
    public void send(int node, int lane, byte[] frame) {
        Dialled dialled = closed ? null : links.computeIfAbsent(new Target(node, lane), target -> open(target, false));
        if (dialled != null) {
            dialled.link.send(frame);
        }
    }

    /** The listener hears, on the links' loop, of a node that has ended a link and refused the next. A killed one does. */
    public void watchPorts(IntConsumer listener) {
        onPortClosed = listener;
    }

    /** Whether the node, when it last answered, refused the link. Any thread may ask. */
    public boolean isRefusedBy(int node) {
        return !accepted.getOrDefault(node, true);
    }

    /** Tells the counter, on the links' loop, of the packets since the last call. Any thread may call this. */
    public void countPackets(PacketCounter counter) {
        loop.execute(() -> links.forEach((target, dialled) -> dialled.link.countPackets(target.node, counter)));
    }

    /** The nodes to which a link has stalled since the last call. Any thread may ask. */
    public Set<Integer> takeStalled() {
        Set<Integer> taken = new TreeSet<>(stalled);
        stalled.removeAll(taken);
        return taken;
    }

    @Override
    public void close() {
        closed = true;
        ticker.cancel();
        links.values().forEach(dialled -> dialled.link.close());
    }

    /** Returns false once the link has ended. One to an address that its node has left ends, whoever answers there. */
    private boolean tick(Target target, Dialled dialled) {
        if (!dialled.address.equals(addressOf.apply(target.node))) {
            dialled.link.close();
            return false;
        }
        boolean lasts = dialled.link.tick();
        if (!lasts && dialled.link.hasStalled()) {
            stalled.add(target.node);
        }
        return lasts;
    }

    /** A link that breaks is dialled again at once, which tells a reset connection from a process that has ended. */
    private void onLost(Target target, PeerLink link, boolean wasRedial) {
        if (closed) {
            return;
        }
        if (link.wasEstablished()) {
            links.computeIfPresent(target, (_, dialled) -> dialled.link == link ? open(target, true) : dialled);
        } else if (wasRedial && link.wasRefused()) {
            onPortClosed.accept(target.node);
        }
    }

    private @Nullable Dialled open(Target target, boolean isRedial) {
        String address = addressOf.apply(target.node);
        if (address == null) {
            return null;
        }
        Hello hello = Hello.of(self, target.node);
        return new Dialled(
                address,
                new PeerLink(
                        network,
                        loop,
                        address,
                        hello,
                        answer -> accepted.put(target.node, answer),
                        link -> onLost(target, link, isRedial)));
    }
}
