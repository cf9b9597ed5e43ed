package io.stillframe.gateway;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.state.WriteEvaluator;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The {@code MSETNX} commands of a transaction. No step can depend on another key, and a false condition would stop the other
 * commands too. So their keys are read first, and the transaction is written on condition that the outcome is still right.
 */
final class SetsIfAbsent {
    private static final int TRIES_MAX = 20;

    /** The places of one command's steps. */
    private record Group(int from, int to) {}

    private record Plan(List<Condition> premises, List<Step> steps, long deadline) {}

    private final List<Group> groups = new ArrayList<>(0);

    /** The command's steps, one for each key, begin at this place. */
    void add(int place, int keyCount) {
        groups.add(new Group(place, place + keyCount));
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    CompletableFuture<Response.Written> write(Backend backend, CountingSteps all, List<Condition> watches) {
        return isEmpty() ? all.write(backend, watches) : write(backend, all, watches, TRIES_MAX);
    }

    private CompletableFuture<Response.Written> write(
            Backend backend, CountingSteps all, List<Condition> watches, int triesLeft) {
        if (triesLeft == 0) {
            return Futures.failed(ErrorCode.UNAVAILABLE, "the keys that MSETNX names keep changing");
        }
        // A plan drops the steps of a command that sets nothing, and those need the rights too.
        return backend.requireRightTo(new Write(watches, all.steps(), true))
                .thenCompose(_ -> plan(backend, all.steps()))
                .thenCompose(plan -> attempt(backend, all, watches, plan))
                .thenCompose(written -> written.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> write(backend, all, watches, triesLeft - 1)));
    }

    /** Empty if nothing was written because the plan no longer holds. */
    private static CompletableFuture<Optional<Response.Written>> attempt(
            Backend backend, CountingSteps all, List<Condition> watches, Plan plan) {
        List<Condition> conditions = new ArrayList<>(watches);
        conditions.addAll(plan.premises());
        return new CountingSteps(plan.steps(), all.counting(), plan.deadline())
                .write(backend, conditions)
                .thenCompose(written -> written.applied()
                        ? CompletableFuture.completedFuture(Optional.of(written))
                        : stillHold(backend, watches)
                                .thenApply(unchanged -> Optional.of(written).filter(_ -> !unchanged)))
                .exceptionallyCompose(failure -> Futures.codeOf(failure) == ErrorCode.EXPIRED
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<Boolean> stillHold(Backend backend, List<Condition> watches) {
        return watches.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : backend.write(new Write(watches, List.of(), true)).thenApply(Response.Written::applied);
    }

    private CompletableFuture<Plan> plan(Backend backend, List<Step> steps) {
        List<Key> keys = groups.stream()
                .flatMap(group -> steps.subList(group.from(), group.to()).stream())
                .map(Step::key)
                .distinct()
                .toList();
        Set<Key> named = new HashSet<>(keys);
        List<Step> earlier = steps.subList(0, groups.getLast().from()).stream()
                .filter(step -> named.contains(step.key()))
                .toList();
        boolean needsValues =
                earlier.stream().anyMatch(step -> step instanceof Step.Set set && set.when() == Step.When.IF_EQUAL);
        List<Long> ends = earlier.stream()
                .map(CountingSteps::lifetimeOf)
                .filter(lifetime -> lifetime.kind() == Lifetime.Kind.UNTIL)
                .map(Lifetime::amount)
                .toList();
        CompletableFuture<Long> time = ends.isEmpty() ? CompletableFuture.completedFuture(0L) : backend.now(keys);
        return time.thenCompose(now -> {
            // A step whose deadline passes before the write would delete its key.
            long deadline = ends.stream()
                    .filter(end -> end > now)
                    .mapToLong(end -> end - 1)
                    .min()
                    .orElse(Write.NO_DEADLINE);
            return (needsValues ? backend.get(keys, Request.LATEST) : Outlines.newest(backend, keys))
                    .thenApply(versions -> rehearse(steps, versions, now, deadline));
        });
    }

    /** Every stored version that has a say in some outcome becomes a premise. */
    private Plan rehearse(List<Step> given, List<Version> versions, long now, long deadline) {
        Map<Key, Version> found = versions.stream().collect(Collectors.toMap(Version::key, version -> version));
        Function<Key, Version> stored = key -> Objects.requireNonNull(found.get(key));
        Set<Key> consulted = new LinkedHashSet<>();
        WriteEvaluator.Rehearsal rehearsal = new WriteEvaluator.Rehearsal(
                key -> {
                    consulted.add(key);
                    return stored.apply(key);
                },
                now);
        List<Step> steps = new ArrayList<>(given);
        Set<Key> written = new HashSet<>();
        int rehearsed = 0;
        for (Group group : groups) {
            for (Step step : steps.subList(rehearsed, group.from())) {
                if (found.containsKey(step.key()) && !(step instanceof Step.ReadOnly)) {
                    rehearsal.run(step);
                    written.add(step.key());
                }
            }
            rehearsed = group.from();
            List<Step> own = steps.subList(group.from(), group.to());
            // One key with a value is enough to fail the command. The oldest is the least likely to change.
            own.stream()
                    .map(step -> stored.apply(step.key()))
                    .sorted(Comparator.<Version, Boolean>comparing(version -> !written.contains(version.key()))
                            .thenComparingLong(version -> version.isLive() ? version.timestamp() : Long.MAX_VALUE))
                    .map(Version::key)
                    .filter(rehearsal::isLive)
                    .findFirst()
                    .ifPresent(live -> own.replaceAll(_ -> skippedAt(live)));
        }
        return new Plan(
                consulted.stream().map(stored).map(SetsIfAbsent::premise).toList(), steps, deadline);
    }

    private static Step skippedAt(Key live) {
        return new Step.Set(live, new byte[0], Step.When.IF_ABSENT, null, false);
    }

    private static Condition premise(Version version) {
        return new Condition.HasVersion(version.key(), version.isLive() ? version.timestamp() : 0);
    }
}
