package io.stillframe.sim.cluster;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.UserCalls;
import io.stillframe.node.UserNetwork;
import io.stillframe.protocol.Key;
import io.stillframe.rpc.CallAttempts;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One more user works under a name, while an administrator keeps giving it a further right and taking that away. */
final class NamedUser implements Activity {
    static final String NAME = "ann";

    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration PAUSE_MAX = Duration.ofSeconds(3);

    private final World world;
    private final Simulator simulator;
    private final RpcCaller administrator;
    private final AsyncClient trespasser;
    private @Nullable User user;
    private int grants;
    private boolean stopped;

    NamedUser(Stage stage) {
        world = stage.world();
        simulator = world.simulator();
        SimProcess command = simulator.newMachine("administrator").start();
        administrator = new RpcCaller(command, command.newLoop("command"), Self.OPERATOR);
        SimProcess process = start(simulator.newMachine("trespasser"));
        trespasser = new AsyncClient(
                process,
                process.newLoop("client"),
                ClientOptions.of(world.shape().addresses()));
        allow(List.of(), () -> {
            user = new User(world, NAME);
            grantAndWithdraw();
        });
    }

    /** A process whose connections are this user's. */
    static SimProcess start(SimMachine machine) {
        SimProcess process = machine.start();
        process.wrapNetwork(network -> new UserNetwork(network, NAME, true));
        return process;
    }

    @Override
    public void heal() {
        stopped = true;
        if (user != null) {
            user.stop();
        }
    }

    @Override
    public void settle() {
        simulator.await("the named user's requests to end", Terminal.PATIENCE, () -> user == null || user.isIdle());
    }

    private void grantAndWithdraw() {
        Key key = Key.of("w/" + ++grants + "/");
        allow(
                List.of(key),
                () -> allow(List.of(), () -> {
                    trespass(key);
                    grantAndWithdraw();
                }));
    }

    /** The history knows of no write of the key, and so refuses any version of it. */
    private void trespass(Key key) {
        trespasser
                .put(key, new byte[1])
                .whenComplete((_, failure) -> simulator.count(
                        "writes on a withdrawn right: " + (failure == null ? "done" : Futures.codeOf(failure))));
    }

    /** Repeats the command until it is confirmed. */
    private void allow(List<Key> further, Runnable then) {
        List<Key> written =
                Stream.concat(world.keys().all.stream(), further.stream()).toList();
        CallAttempts.once(
                        new UserCalls.SetUser(NAME, List.of(Key.EMPTY), written, false),
                        administrator.wayTo(List.of(simulator.pick(world.shape().addresses())), COMMAND_TIMEOUT))
                .whenComplete((_, failure) ->
                        simulator.after(simulator.between(Duration.ofMillis(1), PAUSE_MAX), () -> {
                            if (stopped) {
                                return;
                            }
                            if (failure == null) {
                                then.run();
                            } else {
                                allow(further, then);
                            }
                        }));
    }
}
