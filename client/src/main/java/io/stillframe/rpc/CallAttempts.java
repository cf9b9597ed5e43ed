package io.stillframe.rpc;

import com.fasterxml.jackson.databind.node.POJONode;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.RunOnce;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.TakePermit;
import io.stillframe.protocol.TakePermit.Permit;
import io.stillframe.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The sender's side of one call, over all its attempts. For a {@link Directive} it takes the permits, and remembers
 * whether an attempt may have arrived. Make one attempt at a time.
 *
 * @param <R> the reply
 */
public final class CallAttempts<R> {

    private static final int RENEWALS_MAX = 50;

    /** Sends a call once, as {@link RpcCaller} does. */
    public interface Way {
        <T> CompletableFuture<T> send(Call<T> call);
    }

    private final Call<R> call;
    private volatile @Nullable Permit first;
    private volatile boolean inDoubt;
    private volatile boolean hopeless;

    public CallAttempts(Call<R> call) {
        this.call = call;
    }

    /** Makes a single attempt. */
    public static <R> CompletableFuture<R> once(Call<R> call, Way way) {
        if (!(call instanceof Directive<R>)) {
            return way.send(call);
        }
        CallAttempts<R> attempts = new CallAttempts<>(call);
        return attempts.attempt(way)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(attempts.giveUp(failure)));
    }

    /** A failure speaks of this attempt alone. Report only what {@link #giveUp} makes of it. */
    public CompletableFuture<R> attempt(Way way) {
        return call instanceof Directive<R> directive && !directive.dryRun()
                ? attempt(directive, way, RENEWALS_MAX)
                : way.send(call);
    }

    /** Whether an attempt may have changed something. */
    public boolean isInDoubt() {
        return inDoubt;
    }

    public boolean isWorthRepeating(Throwable failure) {
        return !hopeless && Futures.isTransient(failure);
    }

    /** The failure of the whole call, given the last one. */
    public RuntimeException giveUp(Throwable failure) {
        if (inDoubt && call instanceof Directive<R> directive) {
            return directive.inDoubt(Futures.messageOf(failure));
        }
        return Futures.unwrap(failure) instanceof RuntimeException plain
                ? plain
                : new StillframeException(ErrorCode.ERR, Futures.messageOf(failure));
    }

    private CompletableFuture<R> attempt(Directive<R> directive, Way way, int renewalsLeft) {
        return way.send(new TakePermit(kind(), directive.decider())).thenCompose(reply -> {
            Permit permit = reply.permit();
            return permit == null
                    ? Futures.failed(
                            ErrorCode.UNAVAILABLE,
                            "the node is starting, or its cluster has yet to finish the upgrade to 0.7.1")
                    : send(directive, permit, way, renewalsLeft);
        });
    }

    private CompletableFuture<R> send(Directive<R> directive, Permit permit, Way way, int renewalsLeft) {
        Permit earlier = first;
        Permit identity = inDoubt && earlier != null ? earlier : permit;
        boolean onlyReceiptsCount = !inDoubt || (earlier != null && directive.decider() == Directive.LEADER);
        first = onlyReceiptsCount ? identity : earlier;
        RunOnce attempt = new RunOnce(
                identity,
                permit,
                directive.decider(),
                directive.subject(),
                directive.takesTurns(),
                kind(),
                new POJONode(call));
        return way.send(attempt).whenComplete(this::noteDoubt).thenCompose(outcome -> {
            if (outcome.refusal() == ErrorCode.ISSUED_TOO_LONG_AGO) {
                // A node on the way may have given the same attempt to an earlier leader.
                inDoubt = true;
                return renewalsLeft > 0
                        ? attempt(directive, way, renewalsLeft - 1)
                        : Futures.failed(ErrorCode.OVERLOADED, outcome.reply().asText());
            }
            hopeless = outcome.refusal() == ErrorCode.UNKNOWN;
            inDoubt = hopeless || !onlyReceiptsCount;
            return CompletableFuture.completedFuture(PendingCall.replyTo(call, Json.toBytes(outcome.replyOrThrow())));
        });
    }

    private void noteDoubt(@Nullable Object unusedReply, @Nullable Throwable failure) {
        if (failure != null && Futures.codeOf(failure) == ErrorCode.UNKNOWN) {
            inDoubt = true;
        }
    }

    private String kind() {
        return call.getClass().getSimpleName();
    }
}
