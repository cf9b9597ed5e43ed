package io.stillframe.client;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parts a write from its caller's arrays and lists. A write is retried after its caller has stopped waiting, and its
 * keys order later writes, so the client needs them for longer than a caller can know.
 */
final class WriteCopy {
    private WriteCopy() {}

    static Write of(Write write) {
        List<Condition> conditions = new ArrayList<>(write.conditions().size());
        write.conditions().forEach(condition -> conditions.add(of(condition)));
        List<Step> steps = new ArrayList<>(write.steps().size());
        write.steps().forEach(step -> steps.add(of(step)));
        Key anchor = write.anchor();
        return new Write(
                conditions,
                steps,
                write.continueOnError(),
                write.deadline(),
                anchor == null ? null : of(anchor),
                write.scans().isEmpty()
                        ? List.of()
                        : write.scans().stream().map(WriteCopy::of).toList());
    }

    private static Condition of(Condition condition) {
        return switch (condition) {
            case Condition.HasVersion(Key key, long timestamp) -> new Condition.HasVersion(of(key), timestamp);
            case Condition.UnchangedSince(Key key, long timestamp) -> new Condition.UnchangedSince(of(key), timestamp);
            case Condition.AtLeast(Key key, long least) -> new Condition.AtLeast(of(key), least);
        };
    }

    private static Scanned of(Scanned scan) {
        return new Scanned(new Span(of(scan.span().start()), of(scan.span().end())), scan.timestamp());
    }

    private static Step of(Step step) {
        return switch (step) {
            case Step.Set set ->
                new Step.Set(
                        of(set.key()),
                        of(set.value()),
                        set.when(),
                        of(set.expected()),
                        set.returnPrevious(),
                        set.lifetime());
            case Step.Expire expire -> new Step.Expire(of(expire.key()), expire.lifetime(), expire.only());
            case Step.Append(Key key, byte[] suffix) -> new Step.Append(of(key), suffix.clone());
            case Step.Inspect(Key key) -> new Step.Inspect(of(key));
            case Step.Increment(Key key, long delta) -> new Step.Increment(of(key), delta);
            case Step.Read(Key key) -> new Step.Read(of(key));
        };
    }

    private static Key of(Key key) {
        return Key.of(key.bytes().clone());
    }

    private static byte @Nullable [] of(byte @Nullable [] bytes) {
        return bytes == null ? null : bytes.clone();
    }
}
