package io.stillframe.slow;

import io.stillframe.access.NamesKeys;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import java.util.List;
import java.util.function.Predicate;

/** The calls of {@code why-slow} and {@code top keys}. Any node takes the first two, and asks all nodes the others. */
public final class SlowCalls {
    private SlowCalls() {}

    public record WhySlow(long sinceNanos) implements Call<Diagnosis> {}

    public record TopKeys() implements Call<BusyKeys> {}

    /** The busiest first. */
    public record BusyKeys(List<KeyRate> keys, List<Unasked> unasked) implements NamesKeys {
        @Override
        public BusyKeys showingOnly(Predicate<Key> readable) {
            return new BusyKeys(
                    keys.stream().filter(each -> readable.test(each.key())).toList(), unasked);
        }
    }

    public record KeyRate(Key key, double requestsPerSecond) {}

    /** A node whose requests are missing from an answer. */
    public record Unasked(int node, String reason) {}

    record ListBusyKeys() implements Call<BusyKeys> {}

    record CountRequests(long sinceNanos) implements Call<Counts> {}

    record Counts(List<Long> byGrade) {}

    record ListWaits(long sinceNanos, Grades.Cut cut) implements Call<NodeWaits> {}

    record NodeWaits(Probe.Hardware hardware, List<Period> periods, List<SlowRequest> slowest) {}

    /** The newest has number 0. */
    record Period(
            long number, Usage usage, Usage usual, double slowRequests, double unusualNanos, List<Waited> waits) {}

    record Waited(Slot.Item item, double nanos) {}
}
