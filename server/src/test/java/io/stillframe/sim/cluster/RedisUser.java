package io.stillframe.sim.cluster;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Pipelines random commands to one node's gateway. When that fails or is slow, it goes to any other. */
final class RedisUser implements Application {
    private static final int UNANSWERED_MAX = 16;
    private static final int BURST_MAX = 5;

    private final World world;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final Keyspace keys;
    private final SimProcess process;
    private final Loop loop;
    private final Duration timeout;
    private RedisCaller caller;
    private int connections;
    private boolean stopped;

    RedisUser(World world, String name) {
        this.world = world;
        simulator = world.simulator();
        random = simulator.random();
        keys = world.keys();
        process = simulator.newMachine(name).start();
        loop = process.newLoop("client");
        timeout = Duration.ofMillis(simulator.pick(List.of(500, 3_000, 30_000)));
        caller = connect();
        loop.execute(this::act);
    }

    @Override
    public SimMachine machine() {
        return process.machine();
    }

    @Override
    public void stop() {
        stopped = true;
    }

    @Override
    public boolean isIdle() {
        return caller.link.unanswered() == 0;
    }

    /** Its gateway answers from its own node's cache where it can, so it asks for many keys. */
    @Override
    public void hearOfAnswer() {
        loop.execute(() -> {
            if (!stopped && caller.link.isOpen() && caller.link.unanswered() < UNANSWERED_MAX) {
                keys.registers.forEach(key -> caller.get(List.of(key)));
                caller.link.flush();
            }
        });
    }

    private RedisCaller connect() {
        String address = Shape.redisAddress(simulator.pick(world.shape().hosts()));
        return new RedisCaller(
                world, machine().name() + "." + ++connections, new RedisLink(process, loop, random, address));
    }

    /** Once the faults have ended it no longer gives up, so a command that the gateway never answers is noticed. */
    private void act() {
        if (stopped) {
            return;
        }
        if (!caller.link.isOpen() || caller.link.longestWaitNanos() > timeout.toNanos()) {
            caller.link.close();
            caller = connect();
        }
        if (caller.link.unanswered() < UNANSWERED_MAX) {
            Key register = simulator.pick(keys.registers);
            Key counter = simulator.pick(keys.counters);
            List<Key> group = simulator.pick(keys.groups);
            for (int i = random.nextInt(BURST_MAX); i >= 0; i--) {
                addCommand(register, counter, group);
            }
            caller.link.flush();
        }
        loop.schedule(
                Duration.ofNanos(
                        random.nextLong(2 * world.shape().thinkTimeMax().toNanos())),
                this::act);
    }

    /** The commands of a burst share their keys, so that their order matters. */
    private void addCommand(Key register, Key counter, List<Key> group) {
        Key any = simulator.pick(List.of(register, register, counter, group.get(2)));
        switch (random.nextInt(16)) {
            case 0, 1, 2 -> caller.get(List.of(any));
            case 3 -> caller.get(List.of(register, counter, group.get(2)));
            case 4 -> caller.getVersion(register);
            case 5 -> caller.scan(keys.randomSpan(random), random.nextInt(1, 30));
            case 6 -> caller.run(Step.put(simulator.pick(List.of(register, group.get(2))), world.newValue()));
            case 7 -> caller.run(new Step.Set(register, world.newValue(), Step.When.IF_ABSENT, null, false));
            case 8 -> caller.run(new Step.Set(register, world.newValue(), Step.When.ALWAYS, null, true));
            case 9 -> caller.run(world.newIncrement(counter));
            case 10 -> caller.commit(true, Step.put(register, world.newValue()));
            case 11 -> caller.commit(false, random.nextBoolean() ? Step.delete(any) : world.newIncrement(register));
            case 12 ->
                caller.commit(
                        false,
                        Step.put(orAcrossGroups(group.get(1), register), world.newValue()),
                        world.newIncrement(orAcrossGroups(group.get(0), counter)));
            default -> goOnWithTransaction(register, group);
        }
    }

    private Key orAcrossGroups(Key inGroup, Key other) {
        return world.shape().has(Extra.BANK) && random.nextBoolean() ? other : inGroup;
    }

    /** DEL follows a GET, since only the old value tells it from other deletes. */
    private void goOnWithTransaction(Key register, List<Key> group) {
        Key watched = caller.watchedKey();
        if (watched != null) {
            List<Key> its = keys.groups.stream()
                    .filter(each -> each.contains(watched))
                    .findFirst()
                    .orElseThrow();
            caller.exec(
                    world.newIncrement(orAcrossGroups(its.get(0), simulator.pick(keys.counters))),
                    new Step.Read(watched));
        } else if (random.nextInt(3) == 0) {
            caller.exec(new Step.Read(register), new Step.Set(register, null, Step.When.IF_PRESENT, null, false));
        } else {
            caller.watch(group.get(2));
        }
    }
}
