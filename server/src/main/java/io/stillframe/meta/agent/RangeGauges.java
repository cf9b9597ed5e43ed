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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Measures the ranges that this node leads, and adds what has changed to its {@link RangeNews}. */
final class RangeGauges {
    private static final int SIZED_AT_ONCE = 256;
    private static final int WARNINGS_MAX = 3;

    private final Loop loop;
    private final Store store;
    private final DamageWatch damage;
    private final Executor worker;
    private final Runnable onNews;
    private Map<Long, RangeGauge> gauges = new LinkedHashMap<>();
    private final RangeNews news;
    private boolean sizing;

    RangeGauges(Loop loop, Store store, DamageWatch damage, Executor worker, RangeNews news, Runnable onNews) {
        this.news = news;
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
        gauges.keySet().stream().filter(id -> !next.containsKey(id)).forEach(id -> news.addUnled(id, nowNanos));
        gauges = next;
        gauges.forEach(this::publish);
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

    List<String> warnings() {
        return gauges.values().stream()
                .map(RangeGauge::warning)
                .filter(Objects::nonNull)
                .limit(WARNINGS_MAX)
                .toList();
    }

    boolean hasLagging() {
        return gauges.values().stream().anyMatch(RangeGauge::hasLagging);
    }

    private void publish(long rangeId, RangeGauge gauge) {
        Internal.RangeReport report = gauge.news(news.lastOf(rangeId));
        if (report != null) {
            news.add(report);
        }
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
                                if (due.size() == SIZED_AT_ONCE) {
                                    size(bytesMax);
                                }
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
