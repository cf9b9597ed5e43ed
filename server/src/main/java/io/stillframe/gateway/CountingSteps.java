package io.stillframe.gateway;

import io.stillframe.gateway.Outlines.Outline;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A transaction's steps, of which some are the reads of an {@code EXISTS}. If their values fit in no reply, which
 * writes nothing, a write inspects those keys instead. A read gets their {@link Outlines} apart.
 *
 * @param counting the places of those reads, whose results may lack their values' bytes
 * @param deadline the write's
 */
record CountingSteps(List<Step> steps, BitSet counting, long deadline) {

    CountingSteps(List<Step> steps, BitSet counting) {
        this(steps, counting, Write.NO_DEADLINE);
    }

    /** Whether it may take several requests, so that later commands must not be sent behind it. */
    boolean mayNotFit() {
        return !counting.isEmpty() && steps.size() > Outlines.KEYS_THAT_FIT;
    }

    /** For steps that are all reads. The versions are from one snapshot. */
    CompletableFuture<List<Outline>> read(Backend backend) {
        List<Key> keys = steps.stream().map(Step::key).toList();
        return orIfTooLarge(
                backend.get(keys, Request.LATEST).thenApply(Outline::whole),
                () -> backend.now(keys).thenCompose(now -> readApart(backend, now)));
    }

    CompletableFuture<Response.Written> write(Backend backend, List<Condition> watches) {
        return orIfTooLarge(
                backend.write(new Write(watches, steps, true, deadline)), () -> writeInspecting(backend, watches));
    }

    private CompletableFuture<Response.Written> writeInspecting(Backend backend, List<Condition> watches) {
        List<Step> inspecting = places().mapToObj(place ->
                        counting.get(place) ? new Step.Inspect(steps.get(place).key()) : steps.get(place))
                .toList();
        return backend.write(new Write(watches, inspecting, true, deadline));
    }

    private <T> CompletableFuture<T> orIfTooLarge(CompletableFuture<T> whole, Supplier<CompletableFuture<T>> apart) {
        return whole.exceptionallyCompose(failure -> mayNotFit() && Futures.codeOf(failure) == ErrorCode.TOOLARGE
                ? apart.get()
                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<List<Outline>> readApart(Backend backend, long asOf) {
        List<Key> others = keys(false);
        return Outlines.asOf(backend, keys(true), asOf).thenCompose(outlines -> {
            CompletableFuture<List<Version>> values =
                    others.isEmpty() ? CompletableFuture.completedFuture(List.of()) : backend.get(others, asOf);
            return values.thenApply(found -> {
                Iterator<Outline> counted = outlines.iterator();
                Iterator<Outline> returned = Outline.whole(found).iterator();
                return places().mapToObj(place -> (counting.get(place) ? counted : returned).next())
                        .toList();
            });
        });
    }

    static Lifetime lifetimeOf(Step step) {
        return switch (step) {
            case Step.Set set -> set.lifetime();
            case Step.Expire expire -> expire.lifetime();
            default -> Lifetime.KEPT;
        };
    }

    private List<Key> keys(boolean counted) {
        return places().filter(place -> counting.get(place) == counted)
                .mapToObj(place -> steps.get(place).key())
                .toList();
    }

    private IntStream places() {
        return IntStream.range(0, steps.size());
    }
}
