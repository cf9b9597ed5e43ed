package io.stillframe.sim.cluster;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Makes bursts of transfers between the {@link Bank}'s accounts, and other transactions on the keys of ordinary users. */
final class Teller implements Application {
    private static final int OUTSTANDING_MAX = 12;

    private final World world;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final Keyspace keys;
    private final Caller caller;
    private final List<Application> listeners;
    private final long amountMax;
    private boolean stopped;

    Teller(World world, String name, List<Application> listeners) {
        this.world = world;
        this.listeners = listeners;
        simulator = world.simulator();
        random = simulator.random();
        keys = world.keys();
        amountMax = Bank.CREDIT_LIMIT / simulator.pick(List.of(1, 2, 30));
        caller = new Caller(world, name, Duration.ofMillis(simulator.pick(List.of(300, 2_000, 20_000))));
        caller.afterEachAnswer(this::maybeTellAnother);
        caller.loop.execute(this::act);
    }

    @Override
    public SimMachine machine() {
        return caller.machine;
    }

    @Override
    public void stop() {
        stopped = true;
    }

    @Override
    public boolean isIdle() {
        return caller.outstanding() == 0;
    }

    private void maybeTellAnother() {
        if (simulator.chance(0.2)) {
            simulator.pick(listeners).hearOfAnswer();
        }
    }

    private void act() {
        if (stopped) {
            return;
        }
        for (int left = random.nextInt(1, 7); left > 0 && caller.outstanding() < OUTSTANDING_MAX; left--) {
            makeRequest();
        }
        caller.loop.schedule(
                Duration.ofNanos(
                        random.nextLong(3 * world.shape().thinkTimeMax().toNanos())),
                this::act);
    }

    private void makeRequest() {
        switch (random.nextInt(12)) {
            case 0, 1 -> send(someWrite(List.of()));
            case 2 -> caller.watch(simulator.pick(keys.registers), unchanged -> send(someWrite(List.of(unchanged))));
            case 3 -> count();
            case 6 -> caller.watch(someSpan(), scan -> send(someWrite(List.of()).withScans(List.of(scan))));
            case 4, 5 ->
                caller.loop.schedule(
                        Duration.ofNanos(simulator.between(Duration.ofNanos(100_000), Duration.ofMillis(50))),
                        this::audit);
            default -> transfer();
        }
    }

    /** Half of the transfers pay a fee into the first account. */
    private void transfer() {
        Key from = simulator.pick(keys.accounts);
        long amount = random.nextLong(2, amountMax);
        long fee = random.nextBoolean() ? random.nextLong(1, amount) / 16 : 0;
        List<Step> steps = new ArrayList<>(
                List.of(new Step.Increment(from, -amount), new Step.Increment(otherThan(from), amount - fee)));
        if (fee > 0) {
            steps.add(new Step.Increment(keys.accounts.getFirst(), fee));
        }
        send(new Write(List.of(new Condition.AtLeast(from, amount - Bank.CREDIT_LIMIT)), steps, false));
    }

    private Key otherThan(Key account) {
        return simulator.pick(
                keys.accounts.stream().filter(other -> !other.equals(account)).toList());
    }

    /** A plain increment soon meets the holds of a transaction's. */
    private void count() {
        Key counter = simulator.pick(keys.counters);
        send(new Write(
                List.of(),
                List.of(world.newIncrement(counter), world.newIncrement(simulator.pick(keys.counters))),
                false));
        caller.loop.schedule(
                Duration.ofNanos(simulator.between(Duration.ofNanos(100_000), Duration.ofMillis(20))), () -> {
                    if (!stopped) {
                        caller.write(world.newIncrement(counter));
                    }
                });
    }

    /** The last step makes a version that no other write can. */
    private Write someWrite(List<Condition> watches) {
        List<Condition> conditions = new ArrayList<>(watches);
        Key tested = simulator.pick(keys.all);
        switch (random.nextInt(6)) {
            case 0 -> conditions.add(new Condition.HasVersion(tested, caller.knownVersion(tested)));
            case 1 -> conditions.add(new Condition.AtLeast(tested, 0));
            default -> {}
        }
        List<Step> steps = new ArrayList<>();
        for (int left = random.nextInt(4); left > 0; left--) {
            steps.add(anyStep());
        }
        steps.add(Step.put(simulator.pick(keys.registers), world.newValue()));
        return new Write(conditions, steps, false);
    }

    private Span someSpan() {
        List<Key> bounds = Stream.of(simulator.pick(keys.registers), simulator.pick(keys.counters))
                .sorted()
                .toList();
        return new Span(bounds.getFirst(), bounds.getLast().next());
    }

    private Step anyStep() {
        Key register = simulator.pick(keys.registers);
        return switch (random.nextInt(12)) {
            case 0, 1 -> new Step.Read(simulator.pick(keys.all));
            case 2, 3 -> Step.delete(register);
            case 4 -> new Step.Set(register, world.newValue(), Step.When.IF_ABSENT, null, true);
            case 5 -> world.newIncrement(register);
            case 6, 7, 8 -> world.newIncrement(simulator.pick(keys.counters));
            default -> Step.put(register, world.newValue());
        };
    }

    private void send(Write write) {
        caller.write(
                        random.nextBoolean()
                                ? write
                                : write.withAnchor(simulator.pick(write.steps()).key()))
                .thenRun(() -> {
                    if (!stopped && simulator.chance(0.2)) {
                        readBack(simulator.pick(write.steps()).key());
                    }
                });
    }

    private void readBack(Key key) {
        if (random.nextBoolean()) {
            caller.read(List.of(key));
        } else {
            caller.scan(new Span(key, key.next()), Request.LATEST, 1);
        }
    }

    private void audit() {
        if (stopped) {
            return;
        }
        if (random.nextBoolean()) {
            caller.read(keys.accounts);
        } else {
            caller.scan(Keyspace.CLIENT_SPANS.getFirst(), Request.LATEST, 100);
        }
    }
}
