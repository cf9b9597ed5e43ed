package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Writes keys that expire, and comes back to each around its deadline to read, watch or prolong it. */
final class Tenant implements Application {
    private static final int OUTSTANDING_MAX = 10;
    private static final int READS_IN_A_ROW = 8;

    private final World world;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final List<Key> keys;
    private final Caller caller;
    private long lastStamp = 1;
    private long lastStampNanos;
    private boolean stopped;

    private Tenant(World world, String name) {
        this.world = world;
        simulator = world.simulator();
        random = simulator.random();
        keys = world.keys().expiring;
        caller = new Caller(world, name, Duration.ofMillis(simulator.pick(List.of(300, 2_000, 20_000))));
        caller.loop.execute(this::act);
    }

    static List<Tenant> startAll(World world) {
        return IntStream.rangeClosed(1, world.shape().has(Extra.EXPIRY) ? 2 : 0)
                .mapToObj(number -> new Tenant(world, "tenant" + number))
                .toList();
    }

    /** Puts most of the keys in ranges of their own from the start. */
    static void spread(World world, Terminal terminal) {
        List<Key> starts = world.keys().expiring.stream()
                .filter(_ -> world.simulator().chance(0.7))
                .map(Key::group)
                .toList();
        if (!starts.isEmpty()) {
            terminal.call(new Admin.SplitRanges(starts));
        }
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

    private boolean mayAsk() {
        return !stopped && caller.outstanding() < OUTSTANDING_MAX;
    }

    private void act() {
        if (!stopped) {
            use(simulator.pick(keys), estimatedTime());
            caller.loop.schedule(
                    Duration.ofNanos(
                            random.nextLong(2 * world.shape().thinkTimeMax().toNanos())),
                    this::act);
        }
    }

    private void use(Key key, long moment) {
        if (!mayAsk()) {
            return;
        }
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> readInARow(key, READS_IN_A_ROW);
            case 3 -> caller.readAsOf(List.of(key, simulator.pick(keys)), Math.max(1, moment - random.nextInt(2)));
            case 4 -> caller.watch(key, unchanged -> soon(() -> write(key, List.of(unchanged))));
            case 5 ->
                write(key, List.of(new Condition.HasVersion(key, random.nextBoolean() ? 0 : caller.knownVersion(key))));
            default -> write(key, List.of());
        }
    }

    private void soon(Runnable task) {
        caller.loop.schedule(
                Duration.ofNanos(simulator.between(Duration.ofNanos(100_000), Duration.ofSeconds(4))), task);
    }

    /** Each begins as the last ends, so that one of them straddles the deadline. */
    private void readInARow(Key key, int left) {
        caller.afterEachAnswer(() -> {});
        if (left == 0 || !mayAsk()) {
            return;
        }
        caller.afterEachAnswer(() -> readInARow(key, left - 1));
        Key next = random.nextBoolean() ? key : simulator.pick(keys);
        switch (random.nextInt(4)) {
            case 0 -> caller.read(keys);
            case 1 -> caller.scan(new Span(next, next.next()), Request.LATEST, 1);
            default -> caller.read(List.of(next));
        }
    }

    /** The last step makes a version that no other write can. */
    private void write(Key key, List<Condition> conditions) {
        if (stopped) {
            return;
        }
        Lifetime lifetime = someLifetime();
        boolean acrossGroups = random.nextBoolean();
        List<Step> steps = new ArrayList<>(List.of(someStep(key, lifetime)));
        for (int left = random.nextInt(4); left > 0; left--) {
            steps.add(someStep(acrossGroups ? simulator.pick(keys) : key, lifetime));
        }
        Key witness = Key.of((acrossGroups ? simulator.pick(keys) : key).group() + "witness");
        steps.add(Step.put(witness, world.newValue()));
        Write write = new Write(conditions, steps, false);
        caller.write(acrossGroups ? write.withAnchor(witness) : write)
                .thenAccept(answer -> onWritten(key, lifetime, (Response.Written) answer));
    }

    private void onWritten(Key key, Lifetime lifetime, Response.Written answer) {
        lastStamp = answer.timestamp();
        lastStampNanos = caller.loop.nanoTime();
        long deadline = lifetime.deadlineFrom(lastStamp);
        if (answer.applied() && deadline > lastStamp) {
            simulator.count("writes with a lifetime");
            long earlyNanos = simulator.between(Duration.ofNanos(100_000), Duration.ofMillis(60));
            caller.loop.schedule(
                    Duration.ofNanos(Math.max(0, deadline - lastStamp - earlyNanos)), () -> use(key, deadline));
        }
    }

    private Step someStep(Key key, Lifetime lifetime) {
        return switch (random.nextInt(14)) {
            case 0 -> new Step.Read(key);
            case 1 -> Step.put(key, world.newValue(), Lifetime.KEPT);
            case 2, 3 -> new Step.Set(key, newNumber(), Step.When.IF_ABSENT, null, true, lifetime);
            case 4 -> world.newIncrement(key);
            case 5 -> new Step.Append(key, ("+" + random.nextInt()).getBytes(UTF_8));
            case 6 -> Step.expire(key, Lifetime.UNLIMITED);
            case 7, 8, 9 -> new Step.Expire(key, lifetime, simulator.pick(List.of(Step.Expire.Only.values())));
            default -> Step.put(key, newNumber(), lifetime);
        };
    }

    private byte[] newNumber() {
        return Long.toString(random.nextLong(1L << 60)).getBytes(UTF_8);
    }

    private Lifetime someLifetime() {
        long nanos = simulator.between(Duration.ofMillis(1), Duration.ofSeconds(3));
        return simulator.chance(0.3) ? Lifetime.until(estimatedTime() + nanos) : Lifetime.of(Duration.ofNanos(nanos));
    }

    private long estimatedTime() {
        return lastStamp == 1 ? 1 : lastStamp + caller.loop.nanoTime() - lastStampNanos;
    }
}
