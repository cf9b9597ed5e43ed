package io.stillframe.backup.restore;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Takes a step in every range of a span, many at once. The routes only share out the span: old ones miss nothing. */
public final class SpanWalk {
    private static final int STEPS_AT_ONCE = 64;

    /** Deals with the start of a span, and gives the key at which to go on, if there is more. */
    public interface Step extends Function<Span, CompletableFuture<Optional<Key>>> {}

    private final Loop loop;
    private final Step step;
    private final BooleanSupplier stopped;
    private final Deque<Span> parts = new ArrayDeque<>();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final int stepsAtOnce;
    private int running;

    private SpanWalk(Loop loop, Step step, BooleanSupplier stopped, int stepsAtOnce) {
        this.stepsAtOnce = stepsAtOnce;
        this.loop = loop;
        this.step = step;
        this.stopped = stopped;
    }

    /** Fails with the first step that does. Once {@code stopped}, it takes no more steps and never completes. */
    public static CompletableFuture<Void> over(
            Loop loop, Span span, List<Route> routes, Step step, BooleanSupplier stopped) {
        return over(loop, span, routes, step, stopped, STEPS_AT_ONCE);
    }

    public static CompletableFuture<Void> over(
            Loop loop, Span span, List<Route> routes, Step step, BooleanSupplier stopped, int stepsAtOnce) {
        SpanWalk walk = new SpanWalk(loop, step, stopped, stepsAtOnce);
        walk.parts.addAll(partsOf(span, routes));
        walk.advance();
        return walk.ended.thenAccept(_ -> {});
    }

    /** They tile the span, whatever the routes are. */
    public static List<Span> partsOf(Span span, List<Route> routes) {
        List<Span> parts = new ArrayList<>();
        Span rest = span;
        for (Route route : routes) {
            Key cut = route.range().span().start();
            if (rest.start().isBefore(cut) && rest.endsAfter(cut)) {
                parts.add(rest.withEnd(cut));
                rest = rest.withStart(cut);
            }
        }
        parts.add(rest);
        return parts;
    }

    private void advance() {
        if (running == 0 && parts.isEmpty()) {
            ended.complete(true);
        }
        while (running < stepsAtOnce && !parts.isEmpty() && !ended.isDone() && !stopped.getAsBoolean()) {
            take(parts.remove());
        }
    }

    private void take(Span part) {
        running++;
        Futures.on(loop, Futures.attempt(() -> step.apply(part))).whenComplete((resume, failure) -> {
            running--;
            if (failure != null) {
                ended.completeExceptionally(failure);
                return;
            }
            resume.ifPresent(key -> parts.addFirst(part.withStart(key)));
            advance();
        });
    }
}
