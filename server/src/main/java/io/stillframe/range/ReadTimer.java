package io.stillframe.range;

import io.stillframe.protocol.Response;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Times a get, if it is given to {@link Ranges#serve} as the reply. A wait for writes in flight or for followers is left out: it
 * tells of the writes' latency, and would hide a change in that of reads.
 */
public final class ReadTimer implements Consumer<Response> {
    private final LongSupplier nanoTime;
    private final Consumer<Response> reply;
    private final LongConsumer onRead;
    private long startNanos;

    public ReadTimer(LongSupplier nanoTime, Consumer<Response> reply, LongConsumer onRead) {
        this.nanoTime = nanoTime;
        this.reply = reply;
        this.onRead = onRead;
        startNanos = nanoTime.getAsLong();
    }

    public void onWaitEnded() {
        startNanos = nanoTime.getAsLong();
    }

    @Override
    public void accept(Response response) {
        reply.accept(response);
        if (response instanceof Response.Values) {
            onRead.accept(nanoTime.getAsLong() - startNanos);
        }
    }
}
