package io.stillframe.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.raft.Membership;
import io.stillframe.raft.Raft;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeposedLeaderTest {
    private final Simulator simulator = new Simulator(1);

    @Test
    void aLeaderThatIsGivenACopyFromALaterTermStopsLeading() throws IOException {
        Membership members = new Membership(List.of(1, 2, 3), List.of());
        List<Server> servers = new ArrayList<>();
        members.voters().forEach(id -> servers.add(new Server(id, simulator.newMachine("n" + id))));
        Datagrams network = new Datagrams(simulator, servers);
        Safety safety = new Safety(simulator, _ -> {});
        for (Server server : servers) {
            server.flushed = new Applied(1, Raft.FIRST_TERM, 1, members);
            server.member = new Member(simulator, server, network, safety, WalOptions.DEFAULT);
        }
        simulator.runFor(Duration.ofSeconds(5));
        Member leader = servers.get(servers.getFirst().member.raft.leader() - 1).member;

        leader.install(new Applied(100, leader.raft.term() + 1, leader.clock(), members));

        assertThat(leader.raft.leadership()).isNull();
    }
}
