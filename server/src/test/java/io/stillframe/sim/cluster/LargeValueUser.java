package io.stillframe.sim.cluster;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Step;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;

/** Writes a few values of the largest size. They cost much CPU, so their keys lie beyond most scans. */
final class LargeValueUser implements Application {
    private static final List<Key> KEYS = List.of(Key.of("{~}1"), Key.of("{~}2"), Key.of("~"));
    private static final Duration PAUSE_MAX = Duration.ofSeconds(3);
    private static final int VALUES_MAX = 4;

    private final Simulator simulator;
    private final Caller caller;
    private int valuesLeft = VALUES_MAX;
    private boolean stopped;

    LargeValueUser(World world) {
        simulator = world.simulator();
        caller = new Caller(world, "large", Duration.ofSeconds(simulator.pick(List.of(2, 20))));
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

    /** Either a value that no compression shrinks, or one that it shrinks to nothing. */
    static byte[] newValue(Simulator simulator) {
        simulator.count("values of 4 MiB");
        byte[] value = new byte[Limits.VALUE_BYTES_MAX];
        int randomBytes = simulator.chance(0.6) ? value.length : Long.BYTES;
        byte[] noise = new byte[randomBytes];
        simulator.random().nextBytes(noise);
        System.arraycopy(noise, 0, value, value.length - randomBytes, randomBytes);
        return value;
    }

    private void act() {
        if (stopped) {
            return;
        }
        Key key = simulator.pick(KEYS);
        switch (simulator.random().nextInt(valuesLeft > 0 ? 8 : 4)) {
            case 0 -> caller.read(List.of(key));
            case 1 -> caller.read(KEYS);
            case 2 -> caller.write(new Step.Read(key), Step.put(key, smallValue()));
            case 3 -> caller.write(new Step.Set(key, smallValue(), Step.When.IF_ABSENT, null, true));
            default -> {
                valuesLeft--;
                caller.write(new Step.Set(key, newValue(simulator), Step.When.ALWAYS, null, simulator.chance(0.5)));
            }
        }
        caller.loop.schedule(Duration.ofNanos(simulator.random().nextLong(PAUSE_MAX.toNanos())), this::act);
    }

    private byte[] smallValue() {
        byte[] value = new byte[Long.BYTES];
        simulator.random().nextBytes(value);
        return value;
    }
}
