package io.stillframe.rpc.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RunOnce;
import io.stillframe.protocol.RunOnce.Outcome;
import io.stillframe.protocol.TakePermit;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gets the {@link Directive}s that reach this node to their {@link Decider}s. Any thread may use it. */
public final class Directives {
    /** The way to the deciders that are elsewhere. Any thread may use it. */
    public interface Relay {

        <R> CompletableFuture<R> send(int decider, Call<R> call);
    }

    /** What a node decides by itself needs no metadata leader, so its receipts are only in memory. */
    private final Decider own;

    private final Self self;
    private volatile @Nullable Relay relay;

    Directives(Self self, long issuer, LongSupplier nanoTime) {
        this.self = self;
        own = new Decider(issuer, nanoTime, Map.of(), 0, (_, _) -> CompletableFuture.allOf());
    }

    public void relayBy(Relay way) {
        relay = way;
    }

    CompletableFuture<TakePermit.Reply> permit(TakePermit request) {
        if (isThisNode(request.decider())) {
            return completedFuture(new TakePermit.Reply(own.issue()));
        }
        Relay way = relay;
        return way == null
                ? Futures.failed(ErrorCode.UNAVAILABLE, "the node is starting")
                : way.send(request.decider(), new TakePermit(request.kind(), Directive.RECEIVER));
    }

    /** The handler is used only if this node decides. */
    CompletableFuture<Outcome> run(RunOnce attempt, Supplier<CompletableFuture<?>> handler) {
        if (isThisNode(attempt.decider())) {
            return own.run(
                    attempt,
                    _ -> handler.get()
                            .handle((reply, failure) -> failure == null
                                    ? Outcome.of(reply)
                                    : Outcome.refused(Futures.codeOf(failure), Futures.messageOf(failure))));
        }
        Relay way = relay;
        return way == null
                ? Futures.failed(ErrorCode.UNAVAILABLE, "the node is starting")
                : way.send(attempt.decider(), attempt.forReceiver());
    }

    private boolean isThisNode(int decider) {
        return decider == Directive.RECEIVER || decider == self.nodeId();
    }
}
