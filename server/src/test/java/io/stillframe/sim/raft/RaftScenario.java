package io.stillframe.sim.raft;

import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Membership;
import io.stillframe.raft.Raft;
import io.stillframe.sim.Partitions;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Runs one group through faults while checking {@link Safety}. Once healed, it must commit, and then fall silent. */
public final class RaftScenario {
    private static final Duration FAULTY_PERIOD = Duration.ofSeconds(30);
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(20);

    private final Simulator simulator;
    private final RandomGenerator random;
    private final List<Server> servers = new ArrayList<>();
    private final Datagrams network;
    private final Safety safety;
    private final WalOptions logOptions;
    private final Duration faultGapMax;
    private final Duration requestGapMax;
    private final double ambushRate;
    private final double revocationRate;
    private boolean faulty = true;

    public RaftScenario(Simulator simulator) {
        this.simulator = simulator;
        random = simulator.random();
        network = new Datagrams(simulator, servers);
        safety = new Safety(simulator, this::maybeAmbush);
        ambushRate = simulator.pick(List.of(0.0, 0.2, 0.6));
        revocationRate = simulator.pick(List.of(0.0, 0.5));
        logOptions = new WalOptions(1024L << random.nextInt(6), 512, 1024, 256L << random.nextInt(8));
        faultGapMax = Duration.ofMillis(400L << random.nextInt(4));
        requestGapMax = Duration.ofMillis(50L << random.nextInt(7));
    }

    public void run() {
        found();
        injectFaults();
        makeRequests();
        runChecked(() -> false, FAULTY_PERIOD);
        heal();
        // Messages that were held back arrive first.
        runChecked(() -> false, Duration.ofSeconds(5));
        require("a leader with a lease", () -> leaders().stream().anyMatch(RaftScenario::mayServe));
        Member leader =
                leaders().stream().filter(RaftScenario::mayServe).findFirst().orElseThrow();
        long index =
                leader.raft.leadership().propose(Entry.Kind.DATA, new byte[1]).index();
        require(
                "every member to apply a new entry",
                () -> membersOf(leader).stream().allMatch(member -> member.appliedIndex() >= index));
        if (leader.raft.members().learners().isEmpty()) {
            require("the group to fall idle", () -> membersOf(leader).stream().allMatch(Member::isIdle));
        }
    }

    private void found() {
        int voters = simulator.pick(List.of(1, 2, 3, 3, 3, 4, 5, 5));
        Membership members =
                new Membership(IntStream.rangeClosed(1, voters).boxed().toList(), List.of());
        int count = Math.max(3, voters + random.nextInt(3));
        for (int id = 1; id <= count; id++) {
            Server server = new Server(id, simulator.newMachine("n" + id));
            server.flushed = id <= voters ? new Applied(1, Raft.FIRST_TERM, 1, members) : Applied.NOTHING;
            servers.add(server);
        }
        servers.forEach(this::start);
    }

    private void start(Server server) {
        if (server.member != null) {
            return;
        }
        try {
            server.member = new Member(simulator, server, network, safety, logOptions);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.member.process.whenEnded(powerLost -> {
            simulator.log(() -> "FAULT " + server.id + " ends; power lost: " + powerLost);
            server.member = null;
            server.folder.cancelPowerCut();
            if (powerLost) {
                server.folder.losePower(random);
            }
            simulator.after(simulator.between(Duration.ofMillis(1), Duration.ofSeconds(3)), () -> start(server));
        });
    }

    private void injectFaults() {
        if (!faulty) {
            return;
        }
        List<Member> leaders = leaders();
        boolean atLeader = !leaders.isEmpty() && random.nextBoolean();
        Server victim = atLeader ? servers.get(simulator.pick(leaders).self() - 1) : simulator.pick(servers);
        long lengthNanos = simulator.between(Duration.ofMillis(50), Duration.ofSeconds(3));
        if (simulator.chance(revocationRate)) {
            revokePromisesTo(victim);
        }
        switch (random.nextInt(11)) {
            case 7 -> leaders.forEach(this::strandWithAmnesia);
            case 0, 1 ->
                Partitions.impose(
                        simulator,
                        servers.stream().map(server -> server.machine).toList(),
                        victim.machine);
            case 2, 3 -> simulator.network().heal();
            case 4 ->
                network.setFaults(
                        simulator.pick(List.of(0.0, 0.0, 0.05, 0.3)), simulator.pick(List.of(0.0, 0.05, 0.3)));
            case 5 -> victim.machine.stallDisk(lengthNanos);
            case 6 -> victim.machine.setWallError(Duration.ofMinutes(random.nextInt(-600, 600)));
            default -> disturb(victim, lengthNanos);
        }
        simulator.after(random.nextLong(faultGapMax.toNanos()), this::injectFaults);
    }

    private void revokePromisesTo(Server holder) {
        simulator.count("revocations");
        safety.onRevoked(holder.id);
        running().stream().filter(_ -> simulator.chance(0.8)).forEach(giver -> giver.heartbeats.revoke(holder.id));
    }

    private void disturb(Server victim, long lengthNanos) {
        Member member = victim.member;
        if (member != null) {
            switch (random.nextInt(6)) {
                case 0 -> member.process.kill();
                case 1 -> member.process.cutPower();
                case 2 -> victim.folder.cutPowerAfter(random.nextInt(6));
                case 3 -> member.setWilling(random.nextBoolean());
                case 4 -> member.process.pause(lengthNanos);
                default ->
                    running().stream().filter(_ -> random.nextBoolean()).forEach(other -> other.process.cutPower());
            }
        }
    }

    /** Leaves a lease resting on one follower, which then restarts out of its leader's reach and forgets its promise. */
    private void strandWithAmnesia(Member leader) {
        Server forgetful = simulator.pick(servers);
        simulator.network().heal();
        servers.stream().filter(server -> server != forgetful).forEach(server -> sever(leader, server));
        simulator.after(Duration.ofSeconds(1).toNanos(), () -> {
            if (faulty && forgetful.member != null && forgetful.member != leader) {
                sever(leader, forgetful);
                forgetful.member.process.kill();
                start(forgetful);
            }
        });
    }

    /** The worst moments to lose a leader are when it has just been elected, and when it first commits. */
    private void maybeAmbush(Member leader) {
        if (faulty && simulator.chance(ambushRate)) {
            simulator.network().heal();
            servers.forEach(server -> sever(leader, server));
            if (simulator.chance(revocationRate)) {
                simulator.after(0, () -> revokePromisesTo(servers.get(leader.self() - 1)));
            }
        }
    }

    private void sever(Member member, Server other) {
        simulator.network().block(member.process.machine(), other.machine);
        simulator.network().block(other.machine, member.process.machine());
    }

    /** Deposed leaders get requests too. */
    private void makeRequests() {
        if (faulty) {
            leaders().forEach(leader -> leader.loop.execute(() -> request(leader)));
            simulator.after(simulator.between(Duration.ofMillis(1), requestGapMax), this::makeRequests);
        }
    }

    private void request(Member leader) {
        Leadership leadership = leader.raft.leadership();
        if (!faulty || leadership == null || !leadership.acceptsProposals()) {
            return;
        }
        int other = simulator.pick(servers).id;
        int choice = random.nextInt(30);
        if (choice == 0 && (random.nextBoolean() ? leadership.handOver(other) : leadership.handOverRegardless(other))) {
            simulator.count("handovers");
        } else if (choice <= 4 && other != leader.self() && leadership.mayChangeMembers()) {
            changeMembers(leader, leadership, other);
        } else {
            byte[] payload = new byte[random.nextInt(40)];
            random.nextBytes(payload);
            leadership.propose(choice == 5 ? Entry.Kind.CONTROL : Entry.Kind.DATA, payload);
        }
    }

    private void changeMembers(Member leader, Leadership leadership, int other) {
        Membership members = leader.raft.members();
        int ready = leadership.promotableLearner();
        if (ready != 0) {
            leadership.proposeMembers(members.withVoter(ready));
        } else if (!members.contains(other)) {
            leadership.proposeMembers(members.withLearner(other));
        } else if (simulator.chance(0.3)) {
            leadership.proposeMembers(members.without(other));
        } else {
            return;
        }
        simulator.count("membership changes");
        simulator.log(() -> leader.self() + " proposes " + leader.raft.members() + " at " + leader.log.lastIndex());
    }

    private void heal() {
        simulator.log(() -> "HEALED");
        faulty = false;
        simulator.network().heal();
        network.setFaults(0, 0);
        servers.forEach(server -> server.folder.cancelPowerCut());
    }

    private boolean runChecked(BooleanSupplier goal, Duration limit) {
        return simulator.runUntil(
                () -> {
                    safety.checkLeases(servers);
                    return goal.getAsBoolean();
                },
                limit);
    }

    private void require(String what, BooleanSupplier goal) {
        if (!runChecked(goal, RECOVERY_LIMIT)) {
            running()
                    .forEach(member -> simulator.log(() -> member.self() + ": term " + member.raft.term() + ", leader "
                            + member.raft.leader() + ", last " + member.log.lastIndex() + ", applied "
                            + member.appliedIndex()
                            + ", " + member.raft.members()));
            throw new AssertionError("No progress after healing: waited for " + what);
        }
    }

    private static boolean mayServe(Member leader) {
        Leadership leadership = leader.raft.leadership();
        return leadership.acceptsProposals()
                && leadership.lease().isValid()
                && leader.appliedIndex() >= leadership.firstIndex();
    }

    private List<Member> running() {
        return servers.stream()
                .map(server -> server.member)
                .filter(Objects::nonNull)
                .toList();
    }

    private List<Member> leaders() {
        return running().stream()
                .filter(member -> member.raft.leadership() != null)
                .toList();
    }

    private List<Member> membersOf(Member leader) {
        return running().stream()
                .filter(member -> leader.raft.members().contains(member.self()))
                .toList();
    }
}
