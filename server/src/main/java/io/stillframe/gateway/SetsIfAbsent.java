package io.stillframe.gateway;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The {@code MSETNX} commands of a transaction. No step can depend on another key, and a false condition would stop the other
 * commands too. So their keys are read first, and the transaction is written on condition that the outcome is still right.
 */
final class SetsIfAbsent {
    private static final int TRIES_MAX = 20;

    /** The places of one command's steps. */
    private record Group(int from, int to) {}

    private record Plan(List<Condition> premises, List<Step> steps) {}

    private final List<Group> groups = new ArrayList<>(0);
    private final Set<Key> written = new HashSet<>();

    /** The command's steps, one for each key, are about to follow the earlier ones. */
    void add(List<Step> earlier, List<Key> keys) {
        earlier.subList(groups.isEmpty() ? 0 : groups.getLast().from(), earlier.size()).stream()
                .filter(step -> !(step instanceof Step.ReadOnly))
                .forEach(step -> written.add(step.key()));
        if (keys.stream().anyMatch(written::contains)) {
            throw new Refusal("ERR in a transaction, MSETNX cannot name a key that an earlier command writes");
        }
        groups.add(new Group(earlier.size(), earlier.size() + keys.size()));
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    CompletableFuture<Response.Written> write(Backend backend, CountingSteps all, List<Condition> watches) {
        return isEmpty()
                ? all.write(backend, watches)
                : plan(backend, all.steps()).thenCompose(plan -> write(backend, all, watches, plan, TRIES_MAX));
    }

    private CompletableFuture<Response.Written> write(
            Backend backend, CountingSteps all, List<Condition> watches, Plan plan, int triesLeft) {
        List<Condition> conditions = new ArrayList<>(watches);
        conditions.addAll(plan.premises());
        return new CountingSteps(plan.steps(), all.counting())
                .write(backend, conditions)
                .thenCompose(written -> {
                    if (written.applied()) {
                        return CompletableFuture.completedFuture(written);
                    }
                    return stillHold(backend, watches).thenCompose(unchanged -> {
                        if (!unchanged) {
                            return CompletableFuture.completedFuture(written);
                        }
                        return triesLeft > 1
                                ? plan(backend, all.steps())
                                        .thenCompose(next -> write(backend, all, watches, next, triesLeft - 1))
                                : Futures.failed(ErrorCode.UNAVAILABLE, "the keys that MSETNX names keep changing");
                    });
                });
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
                .toList();
        return Outlines.newest(backend, keys).thenApply(versions -> {
            Plan plan = new Plan(new ArrayList<>(), new ArrayList<>(steps));
            int next = 0;
            for (Group group : groups) {
                int end = next + group.to() - group.from();
                decide(versions.subList(next, end), plan.steps().subList(group.from(), group.to()), plan.premises());
                next = end;
            }
            return plan;
        });
    }

    /** A command that is to fail gets steps that will be skipped. */
    private static void decide(List<Version> found, List<Step> steps, List<Condition> premises) {
        Optional<Version> live =
                found.stream().filter(Version::isLive).min(Comparator.comparingLong(Version::timestamp));
        if (live.isPresent()) {
            Key key = live.get().key();
            premises.add(new Condition.HasVersion(key, live.get().timestamp()));
            steps.replaceAll(_ -> new Step.Set(key, new byte[0], Step.When.IF_ABSENT, null, false));
        } else {
            found.forEach(version -> premises.add(new Condition.HasVersion(version.key(), 0)));
        }
    }
}
