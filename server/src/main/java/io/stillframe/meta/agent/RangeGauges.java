package io.stillframe.meta.agent;

import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the ranges that this node leads, and knows which of them the metadata leader has yet to hear about. */
final class RangeGauges {
    private static final int SIZED_AT_ONCE = 256;

    private final Loop loop;
    private final Store store;
    private final DamageWatch damage;
    private final Executor worker;
    private final Runnable onNews;
    private Map<Long, RangeGauge> gauges = new LinkedHashMap<>();
    private final Set<Long> unled = new TreeSet<>();
    private boolean sizing;

    RangeGauges(Loop loop, Store store, DamageWatch damage, Executor worker, Runnable onNews) {
        this.loop = loop;
        this.store = store;
        this.damage = damage;
        this.worker = worker;
        this.onNews = onNews;
    }

    void update(List<ReplicaStatus> replicas, Settings settings) {
        long nowNanos = loop.nanoTime();
        long loadMax = settings.get(Setting.RANGE_MAX_LOAD);
        long bytesMax = settings.get(Setting.RANGE_MAX_SIZE);
        Map<Long, RangeGauge> next = new LinkedHashMap<>();
        for (ReplicaStatus replica : replicas) {
            if (replica.leading()) {
                RangeDescriptor range = replica.route().range();
                RangeGauge old = gauges.get(range.id());
                RangeGauge gauge =
                        old != null && old.span().equals(range.span()) ? old : new RangeGauge(replica, nowNanos);
                gauge.update(replica, nowNanos, loadMax, bytesMax);
                next.put(range.id(), gauge);
            }
        }
        unled.addAll(gauges.keySet());
        unled.removeIf(next::containsKey);
        gauges = next;
        if (gauges.values().stream().anyMatch(RangeGauge::isSettling)) {
            onNews.run();
        }
        if (!sizing) {
            size(bytesMax);
        }
    }

    long load() {
        return gauges.values().stream().mapToLong(RangeGauge::load).sum();
    }

    boolean hasLagging() {
        return gauges.values().stream().anyMatch(RangeGauge::hasLagging);
    }

    /** The ranges that this node has stopped serving, until the metadata leader has heard of that. */
    List<Long> unled() {
        return List.copyOf(unled);
    }

    /** Until they are {@link #delivered}, the leader may have these reports or the ones before. */
    List<Internal.RangeReport> takeNews(int limit) {
        List<Internal.RangeReport> reports = gauges.values().stream()
                .flatMap(gauge -> Stream.ofNullable(gauge.news()))
                .limit(limit)
                .toList();
        reports.forEach(report -> setSent(report.route().range().id(), null));
        return reports;
    }

    void delivered(List<Internal.RangeReport> reports, List<Long> noLongerLed) {
        reports.forEach(report -> setSent(report.route().range().id(), report));
        noLongerLed.forEach(unled::remove);
    }

    private void setSent(long rangeId, Internal.@Nullable RangeReport report) {
        RangeGauge gauge = gauges.get(rangeId);
        if (gauge != null) {
            gauge.setSent(report);
        }
    }

    /** A new metadata leader knows nothing of leases or load. */
    void reportAllAgain() {
        gauges.values().forEach(gauge -> gauge.setSent(null));
    }

    private void size(long bytesMax) {
        List<RangeGauge> due = gauges.values().stream()
                .filter(gauge -> gauge.needsSizing(loop.nanoTime(), bytesMax))
                .limit(SIZED_AT_ONCE)
                .toList();
        if (due.isEmpty()) {
            return;
        }
        sizing = true;
        List<Span> spans = due.stream().map(RangeGauge::span).toList();
        Supplier<List<RangeGauge.Size>> measure = () -> spans.stream()
                .map(span -> damage.read(() -> RangeGauge.Size.of(store, span, bytesMax)))
                .toList();
        CompletableFuture.supplyAsync(measure, worker)
                .whenCompleteAsync(
                        (sizes, failure) -> {
                            sizing = false;
                            if (failure == null) {
                                take(due, sizes);
                            }
                        },
                        loop);
    }

    private void take(List<RangeGauge> due, List<RangeGauge.Size> sizes) {
        boolean urgent = false;
        for (int i = 0; i < due.size(); i++) {
            urgent |= due.get(i).sized(sizes.get(i), loop.nanoTime());
        }
        if (urgent) {
            onNews.run();
        }
    }
}
