package io.stillframe.sim.history;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One write, as its client saw it. With neither an answer nor a refusal, it may have happened once. */
public final class WriteCall {
    final String client;
    final Write write;

    final Start start;

    /** It must be stamped above every timestamp that its own client had been told. */
    final long seenByClient;

    Response.@Nullable Written answer;

    @Nullable
    ErrorCode refusal;

    /** Of an answer without a timestamp: whether it is what the write's effect would give. */
    @Nullable
    Predicate<Effect> explainedBy;

    WriteCall(String client, Write write, Start start, long seenByClient) {
        this.client = client;
        this.write = write;
        this.start = start;
        this.seenByClient = seenByClient;
    }

    boolean isUnsettled() {
        return answer == null && explainedBy == null && (refusal == null || refusal == ErrorCode.UNKNOWN);
    }

    List<Key> keys() {
        return Stream.concat(
                        write.conditions().stream().map(Condition::key),
                        write.steps().stream().map(Step::key))
                .toList();
    }

    private Object outcome() {
        return answer != null ? answer : refusal != null ? refusal : "an answer without a timestamp";
    }

    @Override
    public String toString() {
        String steps = write.steps().stream()
                .map(step -> step.getClass().getSimpleName() + " " + step.key())
                .toList()
                .toString();
        return "%s's %s if %s, begun at %.6f s, ending in %s"
                .formatted(client, steps, write.conditions(), start.nanos / 1e9, outcome());
    }
}
