package io.stillframe.sim.cluster;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Begins a transaction, pauses, and then ends it. If its connection has broken meanwhile, it goes on with a new one to any
 * node, as Lettuce does. The history judges such an EXEC by the watch of the former connection.
 */
final class LibraryUser implements Application {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration PAUSE_MAX = Duration.ofSeconds(2);
    private static final Duration SOCKET_TIMEOUT_MAX = Duration.ofSeconds(6);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final World world;
    private final Simulator simulator;
    private final SimProcess process;
    private final Loop loop;

    /** Several, so that one cut does not put all later connections in doubt. */
    private final List<String> libraries =
            List.of("Lettuce", "ioredis", "iovalkey", "node-redis", "GlideJS", "redis-rs");

    private int connections;
    private boolean stopped;
    private boolean idle;

    LibraryUser(World world) {
        this.world = world;
        simulator = world.simulator();
        process = simulator.newMachine("library").start();
        loop = process.newLoop("client");
        loop.execute(this::begin);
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
        return idle;
    }

    private void begin() {
        idle = stopped;
        if (stopped) {
            return;
        }
        String library = simulator.pick(libraries);
        RedisCaller first = connect(library);
        List<Key> group = simulator.pick(world.keys().groups);
        if (simulator.chance(0.2)) {
            loseTheReply(first, library);
        } else if (simulator.random().nextBoolean()) {
            first.watch(group.get(2));
            goOn(first, library, next -> {
                next.takeWatchOf(first);
                next.exec(world.newIncrement(group.get(0)), new Step.Read(group.get(2)));
            });
        } else {
            first.link.add(List.of("MULTI"), _ -> {});
            goOn(first, library, next -> endMulti(next, next != first, group.get(1)));
        }
    }

    /** Sends a watched transaction again, long after its node has answered. Its write changes nothing, so no history has it. */
    private void loseTheReply(RedisCaller first, String library) {
        List<String> write = List.of("SET", "absent." + connections, "1", "XX");
        List.of(List.of("WATCH", write.get(1)), List.of("MULTI"), write, List.of("EXEC"))
                .forEach(command -> first.link.add(command, _ -> {}));
        whenAnswered(first, () -> {
            if (first.link.hasFailed()) {
                endRound(first, first);
                return;
            }
            loop.schedule(Duration.ofNanos(simulator.between(Duration.ZERO, SOCKET_TIMEOUT_MAX)), () -> {
                RedisCaller next = connect(library);
                simulator.count("Redis transactions: sent again");
                next.link.add(List.of("MULTI"), _ -> {});
                next.link.add(write, _ -> {});
                next.link.add(List.of("EXEC"), reply -> {
                    if (!(reply instanceof RedisLink.Failure)) {
                        throw new AssertionError("An EXEC that was sent again ran without its WATCH");
                    }
                });
                whenAnswered(next, () -> endRound(first, next));
            });
        });
    }

    private void endMulti(RedisCaller caller, boolean isCut, Key key) {
        caller.link.add(List.of("SET", key.toString(), "half"), reply -> {
            if (isCut && !(reply instanceof RedisLink.Failure)) {
                throw new AssertionError("The rest of a MULTI ran on a new connection");
            }
        });
        caller.link.add(List.of("DISCARD"), _ -> {});
    }

    /** Sends the rest only if all before it has succeeded. The first connection may be left open, as a lost one is. */
    private void goOn(RedisCaller first, String library, Consumer<RedisCaller> rest) {
        whenAnswered(first, () -> {
            if (first.link.hasFailed()) {
                endRound(first, first);
                return;
            }
            loop.schedule(Duration.ofNanos(simulator.between(Duration.ZERO, PAUSE_MAX)), () -> {
                if (simulator.chance(0.1)) {
                    first.link.close();
                }
                RedisCaller next = first.link.isOpen() && !simulator.chance(0.2) ? first : connect(library);
                simulator.count(next == first ? "Redis transactions: whole" : "Redis transactions: cut");
                rest.accept(next);
                whenAnswered(next, () -> endRound(first, next));
            });
        });
    }

    private void endRound(RedisCaller first, RedisCaller next) {
        first.link.close();
        next.link.close();
        loop.schedule(POLL, this::begin);
    }

    private void whenAnswered(RedisCaller caller, Runnable then) {
        caller.link.flush();
        if (!stopped && caller.link.longestWaitNanos() > TIMEOUT.toNanos()) {
            caller.link.close();
        }
        if (caller.link.unanswered() == 0) {
            then.run();
        } else {
            loop.schedule(POLL, () -> whenAnswered(caller, then));
        }
    }

    private RedisCaller connect(String library) {
        String address = Shape.redisAddress(simulator.pick(world.shape().hosts()));
        RedisLink link = new RedisLink(process, loop, simulator.random(), address);
        link.add(List.of("CLIENT", "SETINFO", "LIB-NAME", library), _ -> {});
        RedisCaller caller = new RedisCaller(world, "library." + ++connections, link);
        caller.mayBeInDoubt = true;
        return caller;
    }
}
