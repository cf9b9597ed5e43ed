package io.stillframe.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Guarded transfers between accounts of which a few are hot, and the record of their answers. A balance is stored as its
 * difference from the opening one.
 */
final class Accounts {
    static final Key FEES = Key.of("their fees");
    static final int AMOUNT_MAX = 100;

    private record Sent(AsyncClient client, Write write, long nanos, CompletableFuture<Response.Written> answer) {}

    private final TestCluster cluster;
    private final Simulator simulator;
    private final List<String> ranges;
    private final long opening;

    /** For each account, the sum of its weight and those of the hotter ones. */
    private final double[] weightsUpTo;

    private final List<Sent> sent = new ArrayList<>();
    private final List<Long> latencyNanos = new ArrayList<>();

    Accounts(TestCluster cluster, int ranges, int count, double skew, long opening) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.ranges = cluster.fill(ranges);
        this.opening = opening;
        weightsUpTo = IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> Math.pow(rank, -skew))
                .toArray();
        Arrays.parallelPrefix(weightsUpTo, Double::sum);
    }

    /** The hottest has rank 0. */
    Key ofRank(int rank) {
        return Key.of(ranges.get(rank * 7 % ranges.size()) + "/" + rank);
    }

    Key any() {
        double drawn = simulator.random().nextDouble(weightsUpTo[weightsUpTo.length - 1]);
        return ofRank(Math.abs(Arrays.binarySearch(weightsUpTo, drawn) + 1));
    }

    Write anyTransfer(boolean withFee) {
        Key payer = any();
        Key payee = any();
        return payee.equals(payer) ? anyTransfer(withFee) : transfer(payer, payee, withFee);
    }

    Write transfer(Key payer, Key payee, boolean withFee) {
        long amount = simulator.random().nextInt(1, AMOUNT_MAX + 1);
        long debit = amount + (withFee ? 1 : 0);
        List<Step> steps =
                new ArrayList<>(List.of(new Step.Increment(payer, -debit), new Step.Increment(payee, amount)));
        if (withFee) {
            steps.add(new Step.Increment(FEES, 1));
        }
        return new Write(List.of(new Condition.AtLeast(payer, debit - opening)), steps, false);
    }

    CompletableFuture<Response.Written> send(AsyncClient client, Write write) {
        Sent one = new Sent(client, write, simulator.nowNanos(), client.write(write));
        sent.add(one);
        return one.answer().whenComplete((_, _) -> latencyNanos.add(simulator.nowNanos() - one.nanos()));
    }

    /** Sends one after another. */
    void keepSending(AsyncClient client, Supplier<Write> next, BooleanSupplier goOn) {
        send(client, next.get()).thenRun(() -> {
            if (goOn.getAsBoolean()) {
                keepSending(client, next, goOn);
            }
        });
    }

    /** Sends at a fixed rate, whatever the answers do. */
    void sendFor(Duration time, int perSecond, Supplier<AsyncClient> client, Supplier<Write> next) {
        for (long left = time.toMillis() * perSecond / 1000; left > 0; left--) {
            send(client.get(), next.get());
            simulator.runFor(Duration.ofSeconds(1).dividedBy(perSecond));
        }
    }

    void awaitAnswers() {
        simulator.await("every answer", Duration.ofMinutes(1), () -> latencyNanos.size() == sent.size());
    }

    int answers() {
        return latencyNanos.size();
    }

    long declined() {
        return sent.stream()
                .filter(one -> !one.answer().isCompletedExceptionally()
                        && !one.answer().resultNow().applied())
                .count();
    }

    Duration latency(double quantile) {
        return Duration.ofNanos(latencyNanos.stream()
                .sorted()
                .skip((long) (quantile * (latencyNanos.size() - 1)))
                .findFirst()
                .orElseThrow());
    }

    List<String> errors() {
        return sent.stream()
                .map(Sent::answer)
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(answer -> Futures.codeOf(answer.exceptionNow()) + " " + Futures.messageOf(answer.exceptionNow()))
                .toList();
    }

    void check() {
        checkAnswers();
        checkClientsOrder();
    }

    void checkAnswers() {
        awaitAnswers();
        assertThat(errors().stream().distinct()).as("errors").isEmpty();
        checkAnswersInOrderOfTime();
    }

    /** Only two unguarded increments may pass each other, and only if one of their writes has keys of several groups. */
    private void checkClientsOrder() {
        record Use(AsyncClient client, Key key) {}
        Map<Use, Long> lastGuarded = new HashMap<>();
        Map<Use, Long> lastPlain = new HashMap<>();
        Map<Use, Long> last = new HashMap<>();
        for (Sent one : sent) {
            long timestamp = one.answer().resultNow().timestamp();
            for (Step step : one.write().steps()) {
                Use use = new Use(one.client(), step.key());
                boolean guarded = one.write().conditions().stream()
                        .anyMatch(guard -> guard.key().equals(step.key()));
                boolean plain = !one.write().crossesGroups();
                long earlier = guarded
                        ? last.getOrDefault(use, 0L)
                        : Math.max(lastGuarded.getOrDefault(use, 0L), plain ? lastPlain.getOrDefault(use, 0L) : 0);
                if (timestamp < earlier) {
                    throw new AssertionError(one.write() + " passed its client's earlier write of " + step.key());
                }
                last.merge(use, timestamp, Math::max);
                if (guarded || plain) {
                    (guarded ? lastGuarded : lastPlain).put(use, timestamp);
                }
            }
        }
    }

    private void checkAnswersInOrderOfTime() {
        Map<Key, Long> balances = new HashMap<>();
        List<Sent> inOrder = sent.stream()
                .sorted(Comparator.<Sent>comparingLong(
                                one -> one.answer().resultNow().timestamp())
                        .thenComparing(one -> !one.answer().resultNow().applied()))
                .toList();
        for (Sent one : inOrder) {
            Response.Written written = one.answer().resultNow();
            boolean covered = one.write().conditions().stream()
                    .allMatch(guard -> balances.getOrDefault(guard.key(), 0L) >= ((Condition.AtLeast) guard).least());
            if (written.applied() != covered) {
                throw new AssertionError(one.write() + " was answered " + written + ", which its balance contradicts");
            }
            for (int i = 0; covered && i < one.write().steps().size(); i++) {
                Step.Increment step = (Step.Increment) one.write().steps().get(i);
                long sum = balances.merge(step.key(), step.delta(), Long::sum);
                if (!Long.toString(sum)
                        .equals(new String(written.results().get(i).value(), US_ASCII))) {
                    throw new AssertionError(one.write() + " was not told the sum " + sum + " of " + step.key());
                }
            }
        }
        if (balances.containsKey(ofRank(0))) {
            assertThat(cluster.get(ofRank(0).toString()))
                    .as("the hottest balance")
                    .isEqualTo(Long.toString(balances.get(ofRank(0))));
        }
    }
}
