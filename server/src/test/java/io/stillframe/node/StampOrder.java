package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Sends requests straight to nodes, as from clients that share nothing, and checks that timestamps agree with real time. */
final class StampOrder {
    /** A get that was sent once that stamp had been answered, and the version that it showed. */
    private record Get(Key key, long after, long shown) {}

    private final Simulator simulator;
    private final List<Key> keys;
    private final Map<Key, TreeSet<Long>> stamps = new HashMap<>();
    private final List<Get> gets = new ArrayList<>();
    private long newestAnswered;
    private long sessions;

    StampOrder(Simulator simulator, List<Key> keys) {
        this.simulator = simulator;
        this.keys = keys;
        keys.forEach(key -> stamps.put(key, new TreeSet<>()));
    }

    /** Reads, writes and asks the time wherever the node believes that it leads. */
    void probe(TestNode node) {
        for (Key key : keys) {
            get(node, key);
            Key other = simulator.pick(keys);
            write(node, simulator.chance(0.7) || other.equals(key) ? List.of(key) : List.of(key, other));
            long after = newestAnswered;
            send(node, new Request.Time(key), response -> {
                if (response instanceof Response.Done now) {
                    simulator.count("times answered");
                    require(now.timestamp() >= after, "\"Now\" was before a write that had been answered");
                }
            });
        }
    }

    void checkGets() {
        for (Get get : gets) {
            assertThat(stamps.get(get.key()).subSet(get.shown(), false, Math.max(get.shown(), get.after()), true))
                    .as("writes that %s missed, though they lie below one that was answered before it", get)
                    .isEmpty();
        }
    }

    private void get(TestNode node, Key key) {
        long after = newestAnswered;
        send(node, new Request.Get(List.of(key), Request.LATEST), response -> {
            if (response instanceof Response.Values values) {
                gets.add(new Get(key, after, values.versions().getFirst().timestamp()));
            }
        });
    }

    private void write(TestNode node, List<Key> written) {
        long after = newestAnswered;
        List<Step> steps =
                written.stream().<Step>map(key -> Step.put(key, new byte[1])).toList();
        Write write = new Write(List.of(), steps, false).withAnchor(written.getFirst());
        send(node, new Request.Attempt(++sessions, 1, 0, node.node.now(), 0, new long[0], write), response -> {
            if (response instanceof Response.Written done) {
                simulator.count(written.size() == 1 ? "puts answered" : "transactions answered");
                require(done.timestamp() > after, "A write was stamped below one that had been answered");
                newestAnswered = Math.max(newestAnswered, done.timestamp());
                written.forEach(key -> stamps.get(key).add(done.timestamp()));
            }
        });
    }

    private static void send(TestNode node, Request request, Consumer<Response> reply) {
        node.node.ranges().serve(request, reply);
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            simulator.fail(otherwise, new IllegalStateException());
        }
    }
}
