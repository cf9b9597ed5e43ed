package io.stillframe.sim.cluster;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes random requests through the Java client. */
final class User implements Application {
    private static final int OUTSTANDING_MAX = 6;
    private static final double FRESH_CLIENT_RATE = 0.02;
    private static final int LARGE_VALUE_BYTES = 17 << 10;

    private final World world;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final History history;
    private final Keyspace keys;
    private final Shape shape;
    private final Caller caller;
    private int largeValuesLeft;
    private boolean stopped;
    private List<Application> others = List.of();

    User(World world, String name) {
        this.world = world;
        simulator = world.simulator();
        random = simulator.random();
        history = world.history();
        keys = world.keys();
        shape = world.shape();
        largeValuesLeft = switch (shape.settings().get("export.rate")) {
            case "unlimited" -> 50;
            case "32KiB" -> 2;
            default -> 0;
        };
        caller = new Caller(world, name, Duration.ofMillis(simulator.pick(List.of(300, 2_000, 20_000))));
        caller.afterEachAnswer(this::maybeTellAnother);
        caller.loop.execute(this::act);
    }

    /** Has it tell the others of its answers at once, by a way that the cluster does not see. */
    void introduce(List<Application> all) {
        others = all.stream().filter(other -> other != this).toList();
    }

    @Override
    public void hearOfAnswer() {
        caller.loop.execute(this::react);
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

    private void act() {
        if (stopped) {
            return;
        }
        if (isIdle() && simulator.chance(FRESH_CLIENT_RATE)) {
            caller.reopen();
        }
        if (caller.outstanding() < OUTSTANDING_MAX) {
            makeRequest();
        }
        caller.loop.schedule(
                Duration.ofNanos(random.nextLong(shape.thinkTimeMax().toNanos())), this::act);
    }

    private void maybeTellAnother() {
        if (!others.isEmpty() && simulator.chance(0.2)) {
            simulator.pick(others).hearOfAnswer();
        }
    }

    private void react() {
        if (!stopped && caller.outstanding() < OUTSTANDING_MAX) {
            switch (random.nextInt(4)) {
                case 0 -> caller.read(List.of(simulator.pick(keys.all)));
                case 1 -> caller.read(someKeys());
                default -> caller.write(Step.put(simulator.pick(keys.registers), world.newValue()));
            }
        }
    }

    private void makeRequest() {
        Key register = simulator.pick(keys.registers);
        Key counter = simulator.pick(keys.counters);
        switch (random.nextInt(20)) {
            case 0, 1 -> caller.write(Step.put(register, world.newValue()));
            case 2 -> caller.write(Step.delete(random.nextBoolean() ? register : counter));
            case 3 -> caller.write(List.of(unchanged(register)), Step.put(register, world.newValue()));
            case 4 -> caller.write(new Step.Set(register, world.newValue(), Step.When.IF_ABSENT, null, true));
            case 5, 6 -> caller.write(world.newIncrement(counter));
            case 7 -> pipeline(register, counter);
            case 8 -> writeGroup(simulator.pick(keys.groups));
            case 9, 10 -> caller.read(List.of(simulator.pick(keys.all)));
            case 11 -> caller.read(someKeys());
            case 12 -> caller.read(simulator.pick(keys.groups));
            case 13 -> caller.readAsOf(someKeys(), someTimestamp());
            case 14 ->
                caller.scan(
                        keys.randomSpan(random),
                        random.nextBoolean() ? Request.LATEST : someTimestamp(),
                        random.nextInt(1, 30));
            case 15 -> watch(simulator.pick(keys.groups));
            case 16 -> flicker(simulator.pick(keys.groups).get(2));
            case 17 -> incrementText(register);
            case 18 -> swapLargeValue(register);
            default -> caller.now();
        }
    }

    private void pipeline(Key register, Key counter) {
        for (int i = random.nextInt(2, 5); i > 0; i--) {
            caller.write(random.nextBoolean() ? world.newIncrement(counter) : Step.put(register, world.newValue()));
        }
    }

    private void writeGroup(List<Key> group) {
        Key watched = group.get(1);
        Condition unchangedSince = new Condition.UnchangedSince(watched, Math.max(1, caller.knownVersion(watched)));
        List<Condition> conditions =
                simulator.pick(List.of(List.of(), List.of(), List.of(unchanged(watched)), List.of(unchangedSince)));
        Step last = random.nextInt(4) == 0 ? Step.delete(group.get(2)) : Step.put(group.get(2), world.newValue());
        caller.write(
                conditions,
                new Step.Read(group.get(1)),
                world.newIncrement(group.get(0)),
                Step.put(group.get(1), world.newValue()),
                last);
    }

    /** As WATCH and EXEC do, on a key that is often deleted. */
    private void watch(List<Key> group) {
        Key watched = group.get(2);
        caller.watch(watched, unchanged -> {
            if (random.nextInt(4) == 0) {
                flicker(watched);
            }
            caller.write(List.of(unchanged), world.newIncrement(group.get(0)));
        });
    }

    /** It fails while the key holds text. A retry after the delete would succeed, were it applied again. */
    private void incrementText(Key register) {
        caller.write(world.newIncrement(register));
        if (random.nextBoolean()) {
            caller.write(Step.delete(register));
        }
    }

    /** The second write returns more than a receipt keeps. */
    private void swapLargeValue(Key register) {
        if (largeValuesLeft-- > 0) {
            caller.write(Step.put(register, Arrays.copyOf(world.newValue(), LARGE_VALUE_BYTES)));
        }
        caller.write(new Step.Set(register, world.newValue(), Step.When.ALWAYS, null, true));
    }

    private void flicker(Key key) {
        caller.write(Step.put(key, world.newValue()));
        caller.write(Step.delete(key));
    }

    private Condition unchanged(Key key) {
        return new Condition.HasVersion(key, caller.knownVersion(key));
    }

    private List<Key> someKeys() {
        List<Key> chosen = new ArrayList<>();
        for (int i = random.nextInt(1, 5); i > 0; i--) {
            chosen.add(simulator.pick(keys.all));
        }
        return chosen.stream().distinct().toList();
    }

    /** Near the newest write, where sealing matters, or seconds before it, where GC does. */
    private long someTimestamp() {
        long offsetNanos = simulator.between(Duration.ofNanos(1), Duration.ofSeconds(8));
        return Math.max(1, history.newestAcknowledged() + (random.nextBoolean() ? -offsetNanos : offsetNanos / 16));
    }
}
