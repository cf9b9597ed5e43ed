package io.stillframe.trace;

import io.stillframe.protocol.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

public final class TestTrace extends Trace {
    public final CompletableFuture<Response> answer = new CompletableFuture<>();

    public TestTrace(LongSupplier nanoTime) {
        super(nanoTime);
    }

    @Override
    protected void onAnswer(Response response) {
        answer.complete(response);
    }
}
