package io.stillframe.sim.raft;

import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A network that loses, repeats and reorders messages, and may deliver them to a later run of their receiver. */
final class Datagrams {
    private final Simulator simulator;
    private final List<Server> servers;
    private double lossRate;
    private double lateRate;

    Datagrams(Simulator simulator, List<Server> servers) {
        this.simulator = simulator;
        this.servers = servers;
    }

    /** Late messages are also the ones that are repeated. */
    void setFaults(double lossRate, double lateRate) {
        this.lossRate = lossRate;
        this.lateRate = lateRate;
    }

    int serverCount() {
        return servers.size();
    }

    void send(int from, int to, Consumer<Member> delivery) {
        Server target = servers.get(to - 1);
        if (simulator.network().isBlocked(servers.get(from - 1).machine.name(), target.machine.name())) {
            return;
        }
        if (!simulator.chance(lossRate)) {
            deliver(target, simulator.random().nextLong(3_000_000), delivery);
        }
        if (simulator.chance(lateRate)) {
            deliver(target, simulator.between(Duration.ofMillis(5), Duration.ofSeconds(5)), delivery);
        }
    }

    private void deliver(Server target, long delayNanos, Consumer<Member> delivery) {
        simulator.after(delayNanos, () -> {
            Member member = target.member;
            if (member != null) {
                member.loop.execute(() -> delivery.accept(member));
            }
        });
    }
}
