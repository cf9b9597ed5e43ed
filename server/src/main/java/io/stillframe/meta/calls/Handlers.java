package io.stillframe.meta.calls;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Invariants;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Handlers by the name of their call, so that a call can be answered the same way from this node or another. */
public final class Handlers {
    private static final ClassValue<JavaType> REPLY_TYPES = new ClassValue<>() {
        @Override
        protected JavaType computeValue(Class<?> callType) {
            TypeFactory types = Json.MAPPER.getTypeFactory();
            return types.findTypeParameters(types.constructType(callType), Call.class)[0];
        }
    };

    private final Map<String, Handler<?, ?>> byName = new ConcurrentHashMap<>();

    private record Handler<R, C extends Call<R>>(Class<C> type, Function<C, CompletableFuture<R>> function) {
        CompletableFuture<R> apply(Object call) {
            return Futures.attempt(() -> function.apply(type.cast(call)));
        }
    }

    public <R, C extends Call<R>> void add(Class<C> type, Function<C, CompletableFuture<R>> function) {
        Invariants.check(
                byName.put(type.getSimpleName(), new Handler<>(type, function)) == null, "a call has one handler");
    }

    public boolean has(Call<?> call) {
        return has(call.getClass().getSimpleName());
    }

    public boolean has(String name) {
        return byName.containsKey(name);
    }

    @SuppressWarnings("unchecked") // The handler of a Call<R> was added as one that answers with an R.
    public <R> CompletableFuture<R> answer(Call<R> call) {
        return Futures.attempt(() ->
                (CompletableFuture<R>) named(call.getClass().getSimpleName()).apply(call));
    }

    public Call<?> unwrap(Internal.AskLeader request) {
        return Json.MAPPER.convertValue(request.call(), named(request.kind()).type());
    }

    public static Internal.AskLeader wrap(Call<?> call) {
        return new Internal.AskLeader(call.getClass().getSimpleName(), new POJONode(call));
    }

    public static <R> R replyTo(Call<R> call, Internal.LeaderAnswer answer) {
        if (answer.refusal() != null) {
            throw new StillframeException(answer.refusal(), answer.reply().asText());
        }
        return Json.MAPPER.convertValue(answer.reply(), REPLY_TYPES.get(call.getClass()));
    }

    private Handler<?, ?> named(String name) {
        Handler<?, ?> handler = byName.get(name);
        if (handler == null) {
            throw new StillframeException(
                    ErrorCode.ERR, "the node does not know the call " + name + "; is it an older version?");
        }
        return handler;
    }
}
