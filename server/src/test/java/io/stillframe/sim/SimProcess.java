package io.stillframe.sim;

import io.stillframe.environment.Environment;
import io.stillframe.environment.Knob;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.ServerNetwork;
import io.stillframe.environment.Strands;
import io.stillframe.runtime.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** One run of a program on a machine. Once it has ended, none of its tasks or timers run. */
public final class SimProcess implements Environment {

    private final Simulator simulator;
    private final SimMachine machine;
    private long clockOriginNanos;
    private final String boot;
    private final int rangeLoops;
    private final List<Consumer<Boolean>> whenEnded = new ArrayList<>();
    private final Map<String, Long> stalledUntilNanos = new LinkedHashMap<>();
    private ServerNetwork network;
    private NodeMemory memory = new NodeMemory(1L << 30);
    private Consumer<Throwable> haltHandler = this::failSimulation;
    private long pausedUntilNanos;
    private long wakesAtNanos = Long.MIN_VALUE;
    private long suspendedNanos;
    private boolean alive = true;

    SimProcess(Simulator simulator, SimMachine machine) {
        this.simulator = simulator;
        this.machine = machine;
        // As with System.nanoTime, the origin may be anywhere, so code that treats 0 as "never" is caught.
        clockOriginNanos = machine.clockOrigin(simulator.random().nextLong(-1L << 56, 1L << 56));
        boot = machine.name() + " " + clockOriginNanos;
        network = simulator.network().attach(this);
        rangeLoops = simulator.chooseRangeLoops();
    }

    @Override
    public Loop newLoop(String name) {
        stalledUntilNanos.putIfAbsent(name, 0L);
        return new SimLoop(simulator, this, name);
    }

    @Override
    public Executor newWorkers(String name, int threads) {
        stalledUntilNanos.putIfAbsent(name, 0L);
        List<SimThread> pool = new ArrayList<>();
        for (int i = 0; i < threads; i++) {
            pool.add(new SimThread(simulator, this, name, SimThread.Kind.WORKER));
        }
        return task -> simulator.pick(pool).execute(task);
    }

    @Override
    public int rangeLoops() {
        return rangeLoops;
    }

    /** Tasks take no time here, so the threads of strands would otherwise seldom run side by side. */
    @Override
    public long valueOf(Knob knob) {
        return knob == Strands.WORK_ALONE ? 0 : simulator.tuning().valueOf(knob);
    }

    @Override
    public RandomGenerator newRandom() {
        return simulator.random().split();
    }

    @Override
    public long steadyNanos() {
        return clockOriginNanos + machine.elapsedNanos();
    }

    @Override
    public String boot() {
        return boot;
    }

    @Override
    public boolean isWallClockSynchronised() {
        return machine.isSynchronised();
    }

    @Override
    public long wallNanos() {
        return machine.wallNanos();
    }

    @Override
    public ServerNetwork network() {
        return network;
    }

    @Override
    public NodeMemory memory() {
        return memory;
    }

    /** Call it before anything runs in the process. */
    public void setHeapBytes(long bytes) {
        memory = new NodeMemory(bytes);
    }

    /** Call it before anything runs in the process. */
    public void wrapNetwork(UnaryOperator<ServerNetwork> wrap) {
        network = wrap.apply(network);
    }

    @Override
    public void halt(Throwable cause) {
        if (alive) {
            kill();
            // As an event of its own, so that nothing on the caller's stack can swallow the failure.
            simulator.after(0, () -> haltHandler.accept(cause));
        }
    }

    /** Replaces the usual answer to a halt, which is to fail the simulation. */
    public void onHalt(Consumer<Throwable> handler) {
        haltHandler = handler;
    }

    /** The listener learns whether the machine lost its power too. */
    public void whenEnded(Consumer<Boolean> listener) {
        whenEnded.add(listener);
    }

    public SimMachine machine() {
        return machine;
    }

    public boolean isAlive() {
        return alive;
    }

    /** Freezes every thread, as a long garbage collection does. The clocks go on. */
    public void pause(long nanos) {
        pausedUntilNanos = simulator.nowNanos() + nanos;
    }

    /** Freezes every thread, and the loops' clock with them, as suspending a Linux machine does. */
    public void suspend(long nanos) {
        long wakesAt = Math.max(wakesAtNanos, steadyNanos() + nanos);
        suspendedNanos += wakesAt - Math.max(steadyNanos(), wakesAtNanos);
        wakesAtNanos = wakesAt;
        pause(nanos);
    }

    /** As by a hypervisor that hides the pause from the steady clock. */
    public void pauseUnseen(long nanos) {
        long before = steadyNanos();
        simulator.after(nanos - 1, () -> clockOriginNanos -= steadyNanos() - before);
        pause(nanos);
    }

    /** Holds up one loop or one pool of workers, while the others go on. */
    public void stallSomeThread(long nanos) {
        stall(simulator.pick(List.copyOf(stalledUntilNanos.keySet())), nanos);
    }

    /** Holds up the loop or the pool of workers that has this name. */
    public void stall(String name, long nanos) {
        stalledUntilNanos.put(name, simulator.nowNanos() + nanos);
    }

    /** Ends the process. The system closes its connections, and keeps what it wrote. */
    public void kill() {
        end(false);
    }

    /** Ends the process without a word to its peers. */
    public void cutPower() {
        end(true);
    }

    public long nanoTime() {
        return Math.max(steadyNanos(), wakesAtNanos) - suspendedNanos;
    }

    long heldUntilNanos(String thread) {
        return Math.max(pausedUntilNanos, stalledUntilNanos.get(thread));
    }

    private void end(boolean powerLost) {
        if (powerLost) {
            machine.onPowerLost();
        }
        if (alive) {
            alive = false;
            whenEnded.forEach(listener -> listener.accept(powerLost));
        }
    }

    private void failSimulation(Throwable cause) {
        throw new AssertionError(machine.name() + " halted: " + cause, cause);
    }
}
