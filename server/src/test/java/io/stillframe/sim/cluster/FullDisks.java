package io.stillframe.sim.cluster;

import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;

/** Leaves a disk nearly full for a while, so that its node holds no history back for backups. */
record FullDisks(Simulator simulator, Terminal terminal, List<Host> hosts) implements Activity {
    /** Nodes still take writes. */
    private static final DiskUse NEARLY_FULL = new DiskUse(1L << 40, 3L << 29);

    FullDisks(Stage stage) {
        this(stage.world().simulator(), stage.terminal(), stage.hosts());
        stage.operator().jobs().excuse("was nearly full");
    }

    @Override
    public List<Runnable> chores() {
        return List.of(this::fillOneForAWhile);
    }

    /** No replacement runs meanwhile, since that would rightly fail. */
    void fillOneForAWhile() {
        simulator.count("nearly full disks");
        Host host = simulator.pick(hosts);
        SimDisk disk = host.disk();
        disk.use = NEARLY_FULL;
        simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofSeconds(2), Duration.ofSeconds(10))));
        disk.use = SimDisk.ROOMY;
        host.disk().use = SimDisk.ROOMY;
        while (terminal.call(new Admin.GetStatus()).nodes().stream()
                .anyMatch(node -> node.live() && node.disk().nearlyFull())) {
            simulator.runFor(Duration.ofMillis(500));
        }
    }
}
