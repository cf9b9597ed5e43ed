package io.stillframe.sim.history;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Write;
import org.jspecify.annotations.Nullable;

/** One write, as its client saw it. With neither an answer nor a refusal, it may have happened once. */
public final class WriteCall {
    final String client;
    final Write write;
    final long startNanos;

    final Order.Start start;

    /** It must be stamped above every timestamp that its own client had been told. */
    final long seenByClient;

    Response.@Nullable Written answer;

    @Nullable
    ErrorCode refusal;

    WriteCall(String client, Write write, long startNanos, Order.Start start, long seenByClient) {
        this.client = client;
        this.write = write;
        this.startNanos = startNanos;
        this.start = start;
        this.seenByClient = seenByClient;
    }

    boolean isUnsettled() {
        return answer == null && (refusal == null || refusal == ErrorCode.UNKNOWN);
    }

    @Override
    public String toString() {
        String steps = write.steps().stream()
                .map(step -> step.getClass().getSimpleName() + " " + step.key())
                .toList()
                .toString();
        return "%s's %s if %s, begun at %.6f s, ending in %s"
                .formatted(client, steps, write.conditions(), startNanos / 1e9, answer == null ? refusal : answer);
    }
}
