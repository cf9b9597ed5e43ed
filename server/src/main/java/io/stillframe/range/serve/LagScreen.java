package io.stillframe.range.serve;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.state.WriteOutcome;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * While cluster time {@linkplain ClusterClock#mayLag may lag} by an outage, refuses the requests whose answer depends on whether
 * it does. All others are served. No write gives a key a lifetime meanwhile, so a key that passes the look-up cannot get a
 * doubtful deadline before its write is applied. Any thread may use this. See {@code journal/outage-on-probation.md}.
 */
record LagScreen(ClusterClock clock, ReplicaTable replicas, ReadPath reads, WaitingRoom room) {
    /** What to answer a read through. The lag may end while it runs, or between a scan's choice of a time and its page. */
    Consumer<Response> screening(Request read, Consumer<Response> reply) {
        if (!(clock.mayLag() || clock.hasLatelyLaggedAt(Read.asOf(read)))
                || (read instanceof Request.Scan scan
                        && (scan.history() || scan.seeksChange() || scan.restoreJob() != Request.NO_JOB))) {
            return reply;
        }
        return response -> {
            List<Version> shown = switch (response) {
                case Response.Values values -> values.versions();
                case Response.Rows rows -> rows.versions();
                default -> List.of();
            };
            reply.accept(shown.stream().anyMatch(this::mayHaveExpired) ? refusal(read.routingKey()) : response);
        };
    }

    /** Goes on with the write, or gives its outcome: a refusal, a redirect, or that its keys are held. */
    void screen(Write write, Key routingKey, Consumer<WriteOutcome> reply, Runnable goOn) {
        if (clock.mayHaveMissed(write.deadline()) || write.steps().stream().anyMatch(LagScreen::givesLifetime)) {
            reply.accept(new WriteOutcome.Answer(refusal(routingKey)));
            return;
        }
        List<Key> read = Stream.concat(
                        write.conditions().stream().map(Condition::key),
                        write.steps().stream().filter(step -> !isBlindPut(step)).map(Step::key))
                .toList();
        Replica replica = replicas.floor(routingKey);
        if (read.isEmpty()) {
            goOn.run();
        } else if (replica == null) {
            reply.accept(new WriteOutcome.NotServed());
        } else {
            boolean tellsLifetime = write.steps().stream().anyMatch(Step.Inspect.class::isInstance);
            reads.lookUp(
                    replica,
                    read,
                    false,
                    found -> {
                        if (found.stream()
                                .filter(version -> version.hasDeadline() && !clock.hasPassed(version.expires()))
                                .anyMatch(version -> tellsLifetime || mayHaveExpired(version))) {
                            reply.accept(new WriteOutcome.Answer(refusal(routingKey)));
                        } else {
                            goOn.run();
                        }
                    },
                    // Only the log may say that a write is turned away for good, since an earlier attempt may have been
                    // applied.
                    outcome -> reply.accept(
                            FailureKind.CLUSTER_CLOSED.matches(outcome.toResponse())
                                    ? new WriteOutcome.Answer(FailureKind.CLUSTER_PAUSED.failure())
                                    : outcome));
        }
    }

    private boolean mayHaveExpired(Version version) {
        return version.hasDeadline() && (clock.mayHaveMissed(version.expires()) || version.expires() <= clock.latest());
    }

    /** A node that has yet to learn cluster time may well find that it does not lag, so the client should try again. */
    private Response refusal(Key routingKey) {
        return clock.mayStampWrites()
                ? Response.Failure.OUTAGE_IN_DOUBT
                : new Response.Redirect(room.route(routingKey));
    }

    private static boolean givesLifetime(Step step) {
        Lifetime lifetime = switch (step) {
            case Step.Set set -> set.lifetime();
            case Step.Expire expire -> expire.lifetime();
            default -> Lifetime.KEPT;
        };
        return !lifetime.isUnlimited() && lifetime.kind() != Lifetime.Kind.KEPT;
    }

    private static boolean isBlindPut(Step step) {
        return step instanceof Step.Set set
                && set.value() != null
                && set.when() == Step.When.ALWAYS
                && !set.returnPrevious()
                && set.lifetime().isUnlimited();
    }
}
