package io.stillframe.sim.cluster;

import io.stillframe.archive.MixedCollections;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.StillframeException;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes the key of the schedule's collection. */
final class KeyChanges implements Activity {
    static final int PLAIN = -1;

    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private int key;
    private boolean healed;

    KeyChanges(Stage stage) {
        this(stage.world(), stage.terminal(), 0);
    }

    KeyChanges(World world, Terminal terminal, int firstKey) {
        this.world = world;
        this.terminal = terminal;
        simulator = world.simulator();
        key = firstKey;
    }

    @Override
    public List<Runnable> chores() {
        return List.of(this::changeKey);
    }

    @Override
    public void heal() {
        healed = true;
    }

    @Nullable
    String keyFile() {
        return key == PLAIN ? null : KeyFiles.path(key);
    }

    /** An outage may refuse it after it has had its effect. The operator then does not always repeat it. */
    void changeKey() {
        if (key + 1 == KeyFiles.COUNT) {
            return;
        }
        if (key == PLAIN) {
            // As a metadata leader of 0.6.0 can, until it is upgraded.
            MixedCollections.giveFirstKey(world.scheduleDestination().withoutFaults(), KeyFiles.path(++key));
            simulator.count("starts of encryption");
            return;
        }
        ScheduleCalls.ChangeKey call = new ScheduleCalls.ChangeKey(Schedules.URI, keyFile(), KeyFiles.path(key + 1));
        while (!tryCall(call)) {
            if (KeyFiles.path(key + 1).equals(KeyFiles.of(world.scheduleDestination())) && simulator.chance(0.5)) {
                simulator.count("changes of key without an answer");
                break;
            }
            simulator.runFor(Duration.ofMillis(300));
        }
        simulator.count("changes of key");
        key++;
    }

    private boolean tryCall(Call<?> call) {
        boolean wasHealed = healed;
        try {
            terminal.call(call);
            return true;
        } catch (StillframeException refusal) {
            if (wasHealed) {
                throw refusal;
            }
            return false;
        }
    }
}
