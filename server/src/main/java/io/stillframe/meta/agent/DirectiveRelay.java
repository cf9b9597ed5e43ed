package io.stillframe.meta.agent;

import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.rpc.server.Directives;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Passes operators' directives on to the metadata leader, or to the node that they name. */
record DirectiveRelay(Cluster cluster) implements Directives.Relay {
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(15);

    @Override
    public <R> CompletableFuture<R> send(int decider, Call<R> call) {
        return CompletableFuture.completedFuture(call)
                .thenComposeAsync(
                        _ -> decider == Directive.LEADER
                                ? cluster.callLeader(call)
                                : cluster.call(decider, call, NODE_TIMEOUT),
                        cluster.loop());
    }
}
