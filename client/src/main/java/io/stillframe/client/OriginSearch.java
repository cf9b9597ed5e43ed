package io.stillframe.client;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Origin;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Asks the nodes of other clusters where theirs came from. It lives on the client's loop. */
final class OriginSearch {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Every client asks throughout a restore, and the metadata leader answers them all. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final ClientEnvironment environment;
    private final Loop loop;
    private final Function<FindOrigin.Reply, CompletableFuture<Void>> onFound;

    /** Where nodes of other clusters have been met since the present search began. */
    private final Set<String> strangers = new TreeSet<>();

    OriginSearch(
            ClientEnvironment environment, Loop loop, Function<FindOrigin.Reply, CompletableFuture<Void>> onFound) {
        this.environment = environment;
        this.loop = loop;
        this.onFound = onFound;
    }

    /** Does nothing until shortly after the last answer has been acted on. A failure needs no retry, since the node will be dialled again. */
    void ask(String address) {
        if (strangers.add(address) && strangers.size() == 1) {
            findAt(address)
                    .thenCompose(onFound)
                    .whenComplete((unused, unusedFailure) -> loop.schedule(PAUSE, strangers::clear));
        }
    }

    /** Another cluster that this search has met, and that was declared the successor of the same one. */
    CompletableFuture<Optional<String>> rivalOf(Origin origin) {
        return Futures.all(List.copyOf(strangers).stream()
                        .map(address -> findAt(address).exceptionally(unused -> FindOrigin.Reply.NONE))
                        .toList())
                .thenApply(replies -> replies.stream()
                        .flatMap(reply -> Stream.ofNullable(reply.origin()))
                        .filter(other -> other.restoredFrom().equals(origin.restoredFrom()))
                        .map(Origin::clusterId)
                        .filter(id -> !id.equals(origin.clusterId()))
                        .findFirst());
    }

    private CompletableFuture<FindOrigin.Reply> findAt(String address) {
        RpcCaller caller = new RpcCaller(environment, loop, Self.CLIENT);
        return caller.call(address, new FindOrigin(), TIMEOUT).whenComplete((unused, unusedFailure) -> caller.close());
    }
}
