package io.stillframe.meta.agent;

import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.ReplicaChanges;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Measures the ranges that this node leads, and adds what has changed to its {@link RangeNews}. It hears only of replicas that
 * may have changed, so an idle range costs nothing here.
 */
final class RangeGauges {
    private static final int SIZED_AT_ONCE = 256;
    private static final int WARNINGS_MAX = 3;

    private final Loop loop;
    private final Store store;
    private final DamageWatch damage;
    private final Executor worker;
    private final Runnable onNews;
    private final Map<Long, RangeGauge> gauges = new LinkedHashMap<>();

    /** Those whose figures change even if their replicas do not, as a load does that has ended. */
    private final Map<Long, RangeGauge> watched = new LinkedHashMap<>();

    private final Map<Long, String> warnings = new LinkedHashMap<>();
    private final SequencedSet<Long> unsized = new LinkedHashSet<>();
    private final RangeNews news;
    private boolean sizing;
    private long loadMax;
    private long bytesMax;
    private long load;
    private long windowStartNanos;
    private long workInWindow;

    RangeGauges(Loop loop, Store store, DamageWatch damage, Executor worker, RangeNews news, Runnable onNews) {
        this.news = news;
        this.loop = loop;
        this.store = store;
        this.damage = damage;
        this.worker = worker;
        this.onNews = onNews;
        windowStartNanos = loop.nanoTime();
    }

    /** Returns the ranges that the listing must have. */
    List<Long> beginListing(Settings settings) {

        loadMax = settings.get(Setting.RANGE_MAX_LOAD);
        if (bytesMax != settings.get(Setting.RANGE_MAX_SIZE)) {
            bytesMax = settings.get(Setting.RANGE_MAX_SIZE);
            unsized.addAll(gauges.keySet());
        }
        return List.copyOf(watched.keySet());
    }

    void update(ReplicaChanges changes) {
        changes.gone().forEach(this::forget);
        for (ReplicaStatus replica : changes.present()) {
            if (replica.leading()) {
                update(replica);
            } else {
                forget(replica.route().range().id());
            }
        }
    }

    void endListing() {
        // The ranges' own loads would add up to too little, since that of a range with few requests is rounded to
        // nothing.
        long elapsedNanos = loop.nanoTime() - windowStartNanos;
        if (elapsedNanos >= RangeGauge.WINDOW_NANOS) {
            load = RangeGauge.smoothed(load, RangeGauge.rateOf(workInWindow, elapsedNanos));
            windowStartNanos += elapsedNanos;
            workInWindow = 0;
        }
        if (!sizing) {
            size();
        }
    }

    private void update(ReplicaStatus replica) {
        long nowNanos = loop.nanoTime();
        RangeDescriptor range = replica.route().range();
        RangeGauge old = gauges.get(range.id());
        RangeGauge gauge = old != null && old.span().equals(range.span()) ? old : new RangeGauge(replica, nowNanos);
        gauges.put(range.id(), gauge);
        long workBefore = gauge.work();
        gauge.update(replica, nowNanos, loadMax, bytesMax);
        workInWindow += Math.max(0, gauge.work() - workBefore);
        if (gauge.isAtRest()) {
            watched.remove(range.id());
        } else {
            watched.put(range.id(), gauge);
        }
        if (gauge.needsSizing(nowNanos, bytesMax)) {
            unsized.add(range.id());
        }
        publish(range.id(), gauge);
        if (gauge.isSettling()) {
            onNews.run();
        }
    }

    private void forget(long rangeId) {
        RangeGauge gauge = gauges.remove(rangeId);
        if (gauge != null) {

            watched.remove(rangeId);
            warnings.remove(rangeId);
            unsized.remove(rangeId);
            news.addUnled(rangeId, loop.nanoTime());
        }
    }

    long load() {
        return load;
    }

    List<String> warnings() {
        return warnings.values().stream().limit(WARNINGS_MAX).toList();
    }

    private void publish(long rangeId, RangeGauge gauge) {
        warnings.compute(rangeId, (_, _) -> gauge.warning());
        Internal.RangeReport report = gauge.news(news.lastOf(rangeId));
        if (report != null) {
            news.add(report);
        }
    }

    private void size() {
        List<RangeGauge> due = new ArrayList<>();
        while (due.size() < SIZED_AT_ONCE && !unsized.isEmpty()) {
            RangeGauge gauge = gauges.get(unsized.removeFirst());
            if (gauge != null && gauge.needsSizing(loop.nanoTime(), bytesMax)) {
                due.add(gauge);
            }
        }
        if (due.isEmpty()) {
            return;
        }
        sizing = true;
        long limit = bytesMax;
        List<Span> spans = due.stream().map(RangeGauge::span).toList();
        Supplier<List<RangeGauge.Size>> measure = () -> spans.stream()
                .map(span -> damage.read(() -> RangeGauge.Size.of(store, span, limit)))
                .toList();
        CompletableFuture.supplyAsync(measure, worker)
                .whenCompleteAsync(
                        (sizes, failure) -> {
                            sizing = false;
                            if (failure == null) {
                                take(due, sizes);
                                if (due.size() == SIZED_AT_ONCE) {
                                    size();
                                }
                            }
                        },
                        loop);
    }

    private void take(List<RangeGauge> due, List<RangeGauge.Size> sizes) {
        boolean urgent = false;
        for (int i = 0; i < due.size(); i++) {
            RangeGauge gauge = due.get(i);
            urgent |= gauge.sized(sizes.get(i), loop.nanoTime());
            if (gauges.get(gauge.rangeId()) == gauge) {
                watched.put(gauge.rangeId(), gauge);
            }
        }
        if (urgent) {
            onNews.run();
        }
    }
}
