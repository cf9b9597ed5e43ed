package io.stillframe.repair;

import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.range.RepairPort;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Damage in a range of one voter, as a repair on a last node leaves it. Such a range serves its other keys, and may have taken
 * writes. So only the keys around the damage are split off and given up, to be built anew from backups. It needs release 0.7.1.
 */
final class LoneDamage {
    record FindUnreadable() implements Call<Unreadable> {}

    record Unreadable(List<Span> spans) {}

    record GiveUpUnreadable(Span span) implements Call<Call.Ok> {}

    private LoneDamage() {}

    static void serve(Cluster cluster, RepairPort port) {
        cluster.handle(
                FindUnreadable.class, Role.NODE, _ -> port.unreadableAlone().thenApply(Unreadable::new));
        cluster.handle(
                GiveUpUnreadable.class,
                Role.NODE,
                call -> port.giveUp(call.span()).thenApply(_ -> new Call.Ok()));
    }

    static CompletableFuture<List<Span>> find(Cluster cluster, List<Integer> nodes) {
        return askAll(cluster, nodes, new FindUnreadable())
                .thenApply(answers -> answers.stream()
                        .flatMap(answer -> answer.spans().stream())
                        .toList());
    }

    /** All at once, since each further plan takes a branch of history, and only so many are remembered. */
    static CompletableFuture<?> giveUp(Cluster cluster, List<Integer> nodes, List<Span> spans) {
        List<Key> bounds = spans.stream()
                .flatMap(span -> Stream.of(span.start(), span.end()))
                .filter(key -> !key.isEmpty())
                .distinct()
                .toList();
        CompletableFuture<?> split = bounds.isEmpty()
                ? CompletableFuture.allOf()
                : cluster.call(cluster.nodeId(), new Admin.SplitRanges(bounds), RepairDesk.CALL_TIMEOUT);
        return split.thenCompose(_ -> Futures.all(spans.stream()
                .map(span -> askAll(cluster, nodes, new GiveUpUnreadable(span)))
                .toList()));
    }

    private static <T> CompletableFuture<List<T>> askAll(Cluster cluster, List<Integer> nodes, Call<T> call) {
        return Futures.all(nodes.stream()
                .map(node -> cluster.call(node, call, RepairDesk.CALL_TIMEOUT))
                .toList());
    }
}
