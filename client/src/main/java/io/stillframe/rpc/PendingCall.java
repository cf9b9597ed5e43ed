package io.stillframe.rpc;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One control call, from finding a node that answers to reading the reply. It lives on the caller's loop. */
final class PendingCall<R> {
    private static final Duration HEAD_START = Duration.ofMillis(150);

    private static final ClassValue<Class<?>> REPLY_TYPES = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> callType) {
            return Json.MAPPER
                    .constructType(callType)
                    .findTypeParameters(Call.class)[0]
                    .getRawClass();
        }
    };

    final CompletableFuture<R> result = new CompletableFuture<>();

    private final RpcCaller caller;
    private final Loop loop;
    private final List<String> addresses;
    private final Call<R> call;
    private int dialled;
    private int unreachable;
    private String problem = "no address was given";
    private @Nullable RpcConnection sentOn;
    private long id;

    PendingCall(RpcCaller caller, Loop loop, List<String> addresses, Call<R> call) {
        this.caller = caller;
        this.loop = loop;
        this.addresses = addresses;
        this.call = call;
    }

    void start(Duration timeout) {
        Loop.Timer timer = loop.schedule(timeout, () -> expire(timeout));
        result.whenComplete((unused, unusedFailure) -> timer.cancel());
        dialNext();
    }

    void endOnSilence() {
        Loop.Timer timer = loop.repeat(Silence.TICK, () -> {
            if (sentOn != null && sentOn.state() == RpcConnection.State.SILENT) {
                sentOn.forget(id);
                fail(ErrorCode.UNKNOWN, sentOn.problem());
            }
        });
        result.whenComplete((unused, unusedFailure) -> timer.cancel());
    }

    private boolean isLooking() {
        return sentOn == null && !result.isDone();
    }

    private void dialNext() {
        if (!isLooking()) {
            return;
        }
        if (unreachable == addresses.size()) {
            fail(ErrorCode.UNAVAILABLE, problem);
        } else if (dialled < addresses.size()) {
            watch(caller.connection(addresses.get(dialled++)));
        }
    }

    private void watch(RpcConnection connection) {
        if (!isLooking()) {
            return;
        }
        if (connection.state() == RpcConnection.State.READY) {
            send(connection);
            return;
        }
        problem = connection.problem();
        if (connection.state() == RpcConnection.State.CLOSED) {
            unreachable++;
            loop.execute(this::dialNext);
        } else {
            connection.onNextChange(() -> watch(connection));
            loop.schedule(
                    connection.state() == RpcConnection.State.SILENT ? Duration.ZERO : HEAD_START, this::dialNext);
        }
    }

    private void send(RpcConnection connection) {
        sentOn = connection;
        try {
            id = connection.call(call, this::onReply, this::onFailure);
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
        if (id == RpcConnection.NOT_SENT) {
            fail(ErrorCode.UNAVAILABLE, "the connection's buffer is full");
        }
    }

    @SuppressWarnings("unchecked") // The reply type is read from the call's own declaration.
    static <R> R replyTo(Call<R> call, byte[] json) {
        return (R) Json.fromBytes(json, REPLY_TYPES.get(call.getClass()));
    }

    private void onReply(byte[] json) {
        try {
            result.complete(replyTo(call, json));
        } catch (StillframeException e) {
            result.completeExceptionally(e);
        }
    }

    private void onFailure(Response response) {
        if (response instanceof Response.Failure(ErrorCode code, String message)) {
            fail(code, message);
        } else {
            result.completeExceptionally(ByteReader.malformed("a call was answered as a data request"));
        }
    }

    private void expire(Duration timeout) {
        if (sentOn == null) {
            fail(ErrorCode.UNAVAILABLE, problem);
        } else {
            sentOn.forget(id);
            String name = call.getClass().getSimpleName();
            fail(ErrorCode.UNKNOWN, name + " was not answered within " + timeout.toMillis() + " ms");
        }
    }

    private void fail(ErrorCode code, String reason) {
        result.completeExceptionally(new StillframeException(code, reason));
    }
}
