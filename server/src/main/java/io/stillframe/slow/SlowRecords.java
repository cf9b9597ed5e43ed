package io.stillframe.slow;

import io.stillframe.protocol.Key;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's own record of its slow requests and busy keys. The watch's thread writes it, and any may ask. */
final class SlowRecords {
    /** Longer keys are kept by their starts, which fall under the same prefixes. */
    private static final int KEY_BYTES_MAX = 256;

    private static final int SLOWEST_PER_SECOND = 3;
    private static final int PERIODS = 30;

    final Watch.Host host;
    final Timeline timeline = new Timeline();
    final BusiestKeys keys = new BusiestKeys();

    private final History history = new History();
    private final UsualTail usual = new UsualTail();

    SlowRecords(Watch.Host host) {
        this.host = host;
    }

    /** The time of day is that at its end. */
    void addSecond(Slot second, Instant timeOfDay, Recorder.Harvest harvest) {
        keys.add(second.endNanos - second.startNanos, harvest.keys());
        harvest.requests().forEach(requests -> add(requests, second));
        second.slowest = SlowRequest.slowestOf(
                harvest.slowest().stream()
                        .map(sample -> describe(sample, timeOfDay.plusNanos(sample.startNanos() - second.endNanos))),
                SLOWEST_PER_SECOND);
        second.trim();
        usual.judge(second);
        history.add(second);
    }

    SlowCalls.Counts counts(long nowNanos, long sinceNanos) {
        long[] counts = new long[Grades.COUNT];
        for (Slot slot : history.after(nowNanos - sinceNanos)) {
            Arrays.setAll(counts, grade -> counts[grade] + slot.counts[grade]);
        }
        return new SlowCalls.Counts(Arrays.stream(counts).boxed().toList());
    }

    /** All nodes cut the time into the same periods, counting back from when they are asked. So no clocks need agree. */
    SlowCalls.NodeWaits waits(long nowNanos, SlowCalls.ListWaits call, Probe.Hardware hardware) {
        long periodNanos = Math.max(call.sinceNanos() / PERIODS, 2 * Watch.SLOT.toNanos());
        List<Slot> slots = history.after(nowNanos - call.sinceNanos());
        Map<Long, List<Slot>> byPeriod =
                slots.stream().collect(Collectors.groupingBy(slot -> (nowNanos - slot.endNanos) / periodNanos));
        return new SlowCalls.NodeWaits(
                hardware,
                byPeriod.entrySet().stream()
                        .map(period -> period(period.getKey(), Slot.join(period.getValue()), call.cut()))
                        .toList(),
                SlowRequest.slowestOf(slots.stream().flatMap(slot -> slot.slowest.stream()), Diagnosis.SLOWEST_MAX));
    }

    private static SlowCalls.Period period(long number, Slot slot, Grades.Cut cut) {
        Map<Slot.Item, Double> waits = new HashMap<>();
        slot.waits.forEach((wait, nanos) -> {
            double part = wait.partUnder(cut);
            if (part > 0) {
                waits.merge(wait.item(), part * nanos, Double::sum);
            }
        });
        return new SlowCalls.Period(
                number,
                slot.usage,
                slot.usual,
                cut.count(slot.counts),
                Slot.sum(slot.unusualNanos, cut),
                waits.entrySet().stream()
                        .map(wait -> new SlowCalls.Waited(wait.getKey(), wait.getValue()))
                        .toList());
    }

    private void add(Recorder.Graded requests, Slot second) {
        int grade = requests.grade();
        boolean counted = requests.kind() != Kind.PREPARE;
        second.counts[grade] += counted ? requests.draw().count() : 0;
        for (Sample sample : requests.draw().sample()) {
            double weight = requests.draw().weight();
            second.nanos[grade] += counted ? weight * sample.totalNanos() : 0;
            Waits.of(sample, timeline)
                    .forEach((wait, nanos) -> second.waits.merge(
                            new Slot.Graded(grade, itemOf(sample, wait)), weight * nanos, Double::sum));
        }
    }

    private Slot.Item itemOf(Sample sample, Wait wait) {
        return new Slot.Item(
                sample.kind(),
                wait,
                wait.cause == Cause.KEY ? keyOf(sample) : null,
                wait.isForFollowers() ? host.followersOf(sample.keys().getFirst()) : List.of());
    }

    private @Nullable Key keyOf(Sample sample) {
        if (sample.keys().isEmpty()) {
            return null;
        }
        Key key = keys.busiestOf(sample.keys());
        return key.length() > KEY_BYTES_MAX ? Key.of(Arrays.copyOf(key.bytes(), KEY_BYTES_MAX)) : key;
    }

    private SlowRequest describe(Sample sample, Instant began) {
        Map<String, Double> stages = new LinkedHashMap<>();
        sample.stageNanos().forEach((stage, nanos) -> stages.put(stage.toString(), SlowRequest.millisOf(nanos)));
        Map<Cause, Double> causes = new EnumMap<>(Cause.class);
        Waits.of(sample, timeline).forEach((wait, nanos) -> causes.merge(wait.cause, nanos, Double::sum));
        causes.replaceAll((_, nanos) -> SlowRequest.millisOf(nanos));
        return new SlowRequest(
                began.truncatedTo(ChronoUnit.MILLIS).toString(),
                host.nodeId(),
                sample.kind(),
                keyOf(sample),
                SlowRequest.millisOf((double) sample.totalNanos()),
                stages,
                causes);
    }
}
