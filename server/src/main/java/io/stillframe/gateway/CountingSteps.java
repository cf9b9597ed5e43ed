package io.stillframe.gateway;

import io.stillframe.gateway.Outlines.Outline;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private static final int TRIES_MAX = 5;
    private static final StepResult PRESENT = new StepResult(StepResult.Status.DONE, new byte[0]);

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

    /** Release 0.6.0 has no inspections, so until its last node has gone the keys are read before the write. */
    private CompletableFuture<Response.Written> writeInspecting(Backend backend, List<Condition> watches) {
        List<Step> inspecting = places().mapToObj(place ->
                        counting.get(place) ? new Step.Inspect(steps.get(place).key()) : steps.get(place))
                .toList();
        Write write = new Write(watches, inspecting, true, deadline);
        String tooEarly = Response.Failure.needsUpgrade(write).message();
        return backend.write(write)
                .exceptionallyCompose(failure -> tooEarly.equals(Futures.messageOf(failure))
                        ? liveVersions(backend).thenCompose(live -> writeGiven(backend, watches, live, TRIES_MAX))
                        : CompletableFuture.failedFuture(failure));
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

    /** The timestamps of the counted keys that have a value. */
    private CompletableFuture<Map<Key, Long>> liveVersions(Backend backend) {
        return Outlines.newest(backend, keys(true)).thenApply(versions -> {
            Map<Key, Long> live = new HashMap<>();
            versions.stream().filter(Version::isLive).forEach(version -> live.put(version.key(), version.timestamp()));
            return live;
        });
    }

    /**
     * Writes without counting these live keys, on condition that they still have these versions. A key that has changed
     * may well do so again, so the next try counts it in the write itself, if its value fits.
     */
    private CompletableFuture<Response.Written> writeGiven(
            Backend backend, List<Condition> watches, Map<Key, Long> live, int triesLeft) {
        List<Condition> conditions = new ArrayList<>(watches);
        live.forEach((key, timestamp) -> conditions.add(new Condition.HasVersion(key, timestamp)));
        BitSet known = knownPlaces(live);
        List<Step> rest =
                places().filter(place -> !known.get(place)).mapToObj(steps::get).toList();
        return backend.write(new Write(conditions, rest, true, deadline)).thenCompose(written -> {
            if (written.applied()) {
                return CompletableFuture.completedFuture(
                        new Response.Written(written.timestamp(), true, allResults(written, known)));
            }
            return liveVersions(backend).thenCompose(since -> {
                Map<Key, Long> steady = new HashMap<>(live);
                steady.entrySet().retainAll(since.entrySet());
                if (steady.size() == live.size()) {
                    // Those versions held throughout, so a watch failed.
                    return CompletableFuture.completedFuture(written);
                }
                return triesLeft > 1
                        ? orIfTooLarge(
                                writeGiven(backend, watches, steady, triesLeft - 1),
                                () -> writeGiven(backend, watches, since, triesLeft - 1))
                        : Futures.failed(ErrorCode.UNAVAILABLE, "the large values that EXISTS names keep changing");
            });
        });
    }

    /** A key that was live stays so until one of the transaction's own steps deletes it. */
    private List<StepResult> allResults(Response.Written sent, BitSet known) {
        Map<Key, Boolean> deleted = new HashMap<>();
        Iterator<StepResult> next = sent.results().iterator();
        List<StepResult> results = new ArrayList<>();
        for (int place = 0; place < steps.size(); place++) {
            Step step = steps.get(place);
            if (known.get(place)) {
                results.add(deleted.getOrDefault(step.key(), false) ? StepResult.DONE : PRESENT);
                continue;
            }
            results.add(next.next());
            if (results.getLast().status() == StepResult.Status.DONE && !(step instanceof Step.ReadOnly)) {
                deleted.put(step.key(), deletes(step, sent.timestamp()));
            }
        }
        return results;
    }

    private static boolean deletes(Step step, long timestamp) {
        return (step instanceof Step.Set set && set.value() == null) || isOver(lifetimeOf(step), timestamp);
    }

    static Lifetime lifetimeOf(Step step) {
        return switch (step) {
            case Step.Set set -> set.lifetime();
            case Step.Expire expire -> expire.lifetime();
            default -> Lifetime.KEPT;
        };
    }

    private static boolean isOver(Lifetime lifetime, long timestamp) {
        return lifetime.kind() == Lifetime.Kind.UNTIL && lifetime.amount() <= timestamp;
    }

    /** The counts that need no read: of these keys, and of those that an earlier step sets whatever they held. */
    private BitSet knownPlaces(Map<Key, Long> live) {
        Set<Key> keys = new HashSet<>(live.keySet());
        BitSet known = new BitSet();
        for (int place = 0; place < steps.size(); place++) {
            Step step = steps.get(place);
            if (step instanceof Step.Set set && (set.when() == Step.When.ALWAYS || set.when() == Step.When.IF_ABSENT)) {
                keys.add(set.key());
            }
            known.set(place, counting.get(place) && keys.contains(step.key()));
        }
        return known;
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
