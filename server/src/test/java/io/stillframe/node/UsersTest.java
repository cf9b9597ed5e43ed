package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.access.User;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Environment;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.meta.UserCalls.ListUsers;
import io.stillframe.meta.UserCalls.RevokeUser;
import io.stillframe.meta.UserCalls.SetUser;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.RpcConnection;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsersTest {
    private static final SetUser SET_ANN = new SetUser("ann", List.of(Key.of("a")), List.of(), false);

    private TestCluster cluster = TestCluster.of(3);
    private Key annsKey = Key.of("a");

    @Test
    void aNodeConfirmsARevocationOnlyOnceItHasSavedIt() {
        AtomicBoolean full = new AtomicBoolean();
        TestNode node = cluster.nodes.getLast();
        node.kill();
        node.startOn((NodeDisk) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeDisk.class}, (_, method, arguments) -> {
                    if (full.get() && method.getName().equals("write") && arguments[0] == NodeDisk.Item.PEERS) {
                        throw new IOException("No space left on device");
                    }
                    return method.invoke(node.disk, arguments);
                }));
        cluster.awaitServing();
        assertThat(cluster.call(SET_ANN).unconfirmedNodes()).isEmpty();
        full.set(true);

        assertThat(cluster.call(new RevokeUser("ann")).unconfirmedNodes()).containsExactly(node.id());
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("No space left"));

        cluster.nodes.subList(0, 2).forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(3));
        full.set(false);
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(node.disk.read(NodeDisk.Item.PEERS)).asString(UTF_8).contains("\"revoked\":true");
    }

    @Test
    void aRevocationNamesTheNodesThatLackItAndLastsForGood() {
        assertThat(cluster.call(SET_ANN).unconfirmedNodes()).isEmpty();
        assertThatThrownBy(() -> cluster.call(new RevokeUser("anne"))).hasMessageContaining("no user anne");
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.call(new RevokeUser("ann")).unconfirmedNodes()).hasSize(1);

        cluster.call(new Admin.SetSetting("export.slots", "2"));
        cluster.nodes.subList(0, 2).forEach(TestNode::kill);
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.call(new ListUsers()).users()).isEqualTo(Map.of("ann", User.REVOKED));
        assertThatThrownBy(() -> cluster.call(SET_ANN)).hasMessageContaining("is revoked");
    }

    @Test
    void aNewUserWaitsForTheLeaseOfASilentNodeButNoChangeWaitsForALongDeadOne() {
        TestNode dead = cluster.nodes.stream()
                .filter(node -> node.id() != cluster.status().metaLeader())
                .findFirst()
                .orElseThrow();
        dead.kill();
        assertThat(timeOf(SET_ANN)).isGreaterThan(UserCalls.RIGHTS_LEASE.minusSeconds(2));
        assertThat(timeOf(new RevokeUser("ann"))).isLessThan(Duration.ofSeconds(1));
    }

    private Duration timeOf(Call<UserCalls.UserChanged> command) {
        long startNanos = cluster.simulator.nowNanos();
        assertThat(cluster.call(command).unconfirmedNodes()).hasSize(1);
        return Duration.ofNanos(cluster.simulator.nowNanos() - startNanos);
    }

    @Test
    void aRepairFromANodeThatMissedARevocationServesTheUserOnlyOnceItIsSetAgain() {
        letNodesRecogniseAnn();
        cluster.call(SET_ANN);
        TestNode survivor = cluster.withId(3);
        cluster.runFor(Duration.ofSeconds(3));
        survivor.kill();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.call(new RevokeUser("ann")).unconfirmedNodes()).containsExactly(3);
        List<Integer> lost = List.of(1, 2);
        lost.forEach(id -> cluster.withId(id).kill());
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));

        RepairRanges repair = new RepairRanges(lost, null, null, false, false, true, false);
        cluster.eventually("the repair's end", () -> cluster.call(repair).waitingFor() == null);

        assertThat(Futures.codeOf(catchThrowable(() -> readAsAnn(survivor)))).isEqualTo(ErrorCode.NOPERM);
        assertThat(cluster.call(repair).notes()).anyMatch(note -> note.contains("user set"));
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("user set"));
        assertThat(cluster.call(new ListUsers()).users().values())
                .extracting(User::suspended)
                .containsExactly(new User(SET_ANN.read(), SET_ANN.write(), false, false));

        cluster.call(SET_ANN);

        readAsAnn(survivor);
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("user set"));
    }

    @Test
    void nodesThatAreCutOffWithARangeStopServingARevokedUserAlsoAfterARestart() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        cut(holders, others(holders));
        assertThat(ask(others(holders).getFirst(), new RevokeUser("ann")).unconfirmedNodes())
                .hasSize(2);

        holders.forEach(node -> assertThat(admitsAnn(node)).isFalse());
        assertAnnGets(ErrorCode.UNAVAILABLE, holders);

        holders.forEach(TestNode::kill);
        holders.forEach(TestNode::start);
        assertAnnGets(ErrorCode.UNAVAILABLE, holders);

        cluster.simulator.network().heal();
        cluster.runFor(Duration.ofSeconds(10));
        assertAnnGets(ErrorCode.NOPERM, holders);
    }

    @Test
    void withoutTheMetadataGroupRolesAreServedAndUsersWaitForIt() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        List<TestNode> voters = others(holders).subList(0, 2);
        voters.forEach(TestNode::kill);
        cluster.runFor(UserCalls.RIGHTS_LEASE);

        assertAnnGets(ErrorCode.UNAVAILABLE, holders);
        cluster.result(cluster.newClient(holders.getFirst()).get(annsKey));

        voters.getFirst().start();
        holders.forEach(this::readAsAnn);
    }

    @Test
    void usersAreServedByNodesThatMissOnlyTheMetadataLeaderAlsoAfterARestart() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        cut(holders, List.of(cluster.withId(cluster.status().metaLeader())));
        cluster.runFor(UserCalls.RIGHTS_LEASE.multipliedBy(3));
        holders.forEach(this::readAsAnn);

        holders.getFirst().kill();
        holders.getFirst().start();
        cluster.runFor(UserCalls.RIGHTS_LEASE.multipliedBy(2));
        holders.forEach(this::readAsAnn);
    }

    @Test
    void aNodeThatMissesOnlyTheMetadataLeaderLearnsOfTheFirstUserThroughAVoter() {
        cluster = TestCluster.of(5);
        letNodesRecogniseAnn();
        cluster.runFor(Duration.ofSeconds(60));
        annsKey = Key.of("a10");
        List<Integer> voters = cluster.status().metaVoters();
        TestNode leader = cluster.withId(cluster.status().metaLeader());
        TestNode apart = cluster.nodes.stream()
                .filter(node -> !voters.contains(node.id()))
                .findFirst()
                .orElseThrow();
        cut(List.of(apart), List.of(leader));
        cluster.result(cluster.send(leader, SET_ANN));
        cluster.runFor(UserCalls.RIGHTS_LEASE.multipliedBy(2));

        boolean admitted = admitsAnn(apart);
        cluster.simulator.network().heal();
        cluster.runFor(UserCalls.RIGHTS_LEASE);
        assertThat(admitsAnn(apart)).isTrue();
        assertThat(admitted).as("admitted during the cut").isTrue();
    }

    @Test
    void aNodeThatMissesOnlyTheMetadataLeaderLearnsOfARevocationThroughAVoter() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        TestNode leader = cluster.withId(cluster.status().metaLeader());
        cut(holders, List.of(leader));
        ask(leader, new RevokeUser("ann"));

        cluster.runFor(UserCalls.RIGHTS_LEASE);

        assertAnnGets(ErrorCode.NOPERM, holders);
    }

    @Test
    void aRevocationBindsThoseThatMissedItThoughTheMetadataGroupThenFails() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        cut(holders, others(holders));
        ask(others(holders).getFirst(), new RevokeUser("ann"));
        others(holders).subList(0, 2).forEach(TestNode::kill);
        cluster.simulator.network().heal();

        cluster.runFor(UserCalls.RIGHTS_LEASE);

        assertAnnGets(ErrorCode.UNAVAILABLE, holders);
        others(holders).getFirst().start();
        assertAnnGets(ErrorCode.NOPERM, holders);
    }

    @Test
    void aRevocationThatMostNodesLackBindsThemWithin15Seconds() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        List<TestNode> few = others(holders).subList(0, 2);
        cut(few, others(few));

        var revocation = cluster.send(few.getFirst(), new RevokeUser("ann"));
        cluster.simulator.await("an answer", Duration.ofMinutes(1), revocation::isDone);
        cluster.runFor(Duration.ofSeconds(15));

        assertAnnGets(ErrorCode.UNAVAILABLE, holders);
        assertThat(cluster.result(revocation).unconfirmedNodes()).hasSize(3);
        holders.getFirst().kill();
        holders.getFirst().start();
        assertAnnGets(ErrorCode.UNAVAILABLE, holders);
    }

    @Test
    void theTimeForWhichNodesAreSuspendedCountsAgainstTheirRights() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        cut(holders, others(holders));
        holders.forEach(node -> node.suspend(Duration.ofMinutes(1)));
        long wakeNanos = cluster.simulator.nowNanos() + Duration.ofMinutes(1).toNanos();
        ask(others(holders).getFirst(), new RevokeUser("ann"));

        cluster.runFor(Duration.ofNanos(wakeNanos - cluster.simulator.nowNanos()));

        assertAnnGets(ErrorCode.UNAVAILABLE, holders);
    }

    @Test
    void aFormerLeaderWhoseClockMissedAPauseRenewsNobodysRights() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        revokeAnnInAHiddenPauseOfTheLeader(holders);

        for (int i = 0; i < 5; i++) {
            cluster.runFor(Duration.ofMillis(900));
            holders.forEach(node -> assertThat(admitsAnn(node)).isFalse());
        }
        assertAnnGets(ErrorCode.UNAVAILABLE, holders);
    }

    /** Until then it may send a redirect, but serves nothing; see {@link RightsAfterAPauseTest}. */
    @Test
    void aNodeWhoseOwnClockMissedAPauseRefusesARevokedUserOnceAnyPeerHasToldItTheTime() {
        TestNode former = revokeAnnInAHiddenPauseOfTheLeader(leaveAnnsRangeToTwoOfFive());

        cluster.runFor(Duration.ofMillis(200));
        assertThat(admitsAnn(former)).isFalse();
        cluster.runFor(UserCalls.RIGHTS_LEASE);
        assertThat(admitsAnn(former)).isFalse();
    }

    /** Returns the former leader as it wakes. It reaches only the holders, and they only it. */
    private TestNode revokeAnnInAHiddenPauseOfTheLeader(List<TestNode> holders) {
        TestNode former = cluster.withId(cluster.status().metaLeader());
        List<TestNode> voters =
                others(holders).stream().filter(node -> node != former).toList();
        cut(voters, others(voters));
        Duration pause = Duration.ofMinutes(1);
        former.freezeUnseen(pause);
        long wakeNanos = cluster.simulator.nowNanos() + pause.toNanos();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(ask(voters.getFirst(), new RevokeUser("ann")).unconfirmedNodes())
                .hasSize(3);
        cluster.runFor(Duration.ofNanos(wakeNanos - cluster.simulator.nowNanos()));
        return former;
    }

    /** Asks once, and only this node. One that redirects a request has admitted it. */
    private boolean admitsAnn(TestNode node) {
        SimProcess user = cluster.simulator
                .newMachine("ann" + cluster.simulator.nowNanos())
                .start();
        Environment asAnn = TestNode.withNetwork(user, new UserNetwork(user.network(), "ann", true));
        CompletableFuture<Response> answer = new CompletableFuture<>();
        Loop loop = user.newLoop("ann");
        RpcCaller caller = new RpcCaller(asAnn, loop, Self.CLIENT);
        loop.execute(() -> {
            RpcConnection connection = caller.connection(node.address);
            connection.onNextChange(
                    () -> connection.send(new Request.Get(List.of(annsKey), Request.LATEST), answer::complete));
        });
        return !(cluster.result(answer) instanceof Response.Failure);
    }

    @Test
    void aRevocationThatSucceedsAfterTheClusterGrewBindsThoseThatWereCutOffBefore() {
        List<TestNode> holders = leaveAnnsRangeToTwoOfFive();
        List<TestNode> few = others(holders).subList(0, 2);
        List<TestNode> cutOff = others(few);
        List<TestNode> added = List.of(cluster.add(""), cluster.add(""));
        cut(cutOff, others(cutOff));
        for (TestNode node : added) {
            node.join = List.of(few.getFirst().address);
            node.start();
        }
        cluster.awaitServing();

        var revocation = cluster.send(few.getFirst(), new RevokeUser("ann"));
        cluster.eventually("an answer", revocation::isDone);
        cluster.runFor(UserCalls.RIGHTS_LEASE);

        assertAnnGets(ErrorCode.UNAVAILABLE, holders);

        cluster.simulator.network().heal();
        cluster.runFor(Duration.ofSeconds(10));
        cutOff.forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(ask(few.getFirst(), new RevokeUser("ann")).unconfirmedNodes())
                .hasSize(3);
    }

    @Test
    void removedNodesDoNotHoldUpARevocationThoughTheyWereHalfOfTheCluster() {
        cluster = TestCluster.of(6);
        cluster.call(SET_ANN);
        List<Integer> leaving = List.of(4, 5, 6);
        leaving.forEach(node -> cluster.call(new Admin.DrainNode(node, false)));
        cluster.runFor(Duration.ofSeconds(60));
        leaving.forEach(node -> cluster.withId(node).kill());
        cluster.runFor(Duration.ofSeconds(10));
        leaving.forEach(node -> cluster.call(new Admin.RemoveNode(node)));

        assertThat(cluster.call(new RevokeUser("ann")).unconfirmedNodes()).isEmpty();
    }

    /** Returns the two nodes outside the metadata group, which are a majority of the range's replicas. */
    private List<TestNode> leaveAnnsRangeToTwoOfFive() {
        cluster = TestCluster.of(5);
        letNodesRecogniseAnn();
        cluster.call(SET_ANN);
        cluster.call(new Admin.SplitRanges(
                IntStream.range(10, 40).mapToObj(i -> Key.of("a" + i)).toList()));
        cluster.runFor(Duration.ofSeconds(60));
        cluster.set("placement.balance", "off");
        cluster.runFor(Duration.ofSeconds(10));
        List<Integer> voters = cluster.status().metaVoters();
        List<TestNode> holders = cluster.nodes.stream()
                .filter(node -> !voters.contains(node.id()))
                .toList();
        assertThat(holders).hasSize(2);
        annsKey = cluster.ranges().stream()
                .filter(range ->
                        holders.stream().allMatch(node -> range.replicas().contains(node.id())))
                .toList()
                .getLast()
                .start();
        holders.forEach(this::readAsAnn);
        return holders;
    }

    private UserCalls.UserChanged ask(TestNode node, RevokeUser call) {
        return cluster.result(cluster.send(node, call));
    }

    private List<TestNode> others(List<TestNode> some) {
        return cluster.nodes.stream().filter(node -> !some.contains(node)).toList();
    }

    private void cut(List<TestNode> some, List<TestNode> others) {
        for (TestNode one : some) {
            for (TestNode other : others) {
                cluster.simulator.network().block(one.machine, other.machine);
                cluster.simulator.network().block(other.machine, one.machine);
            }
        }
    }

    private void assertAnnGets(ErrorCode code, List<TestNode> nodes) {
        for (TestNode node : nodes) {
            assertThatThrownBy(() -> readAsAnn(node)).matches(failure -> Futures.codeOf(failure) == code, code.name());
        }
    }

    private void readAsAnn(TestNode node) {
        SimProcess user = cluster.simulator
                .newMachine("ann" + cluster.simulator.nowNanos())
                .start();
        Environment asAnn = TestNode.withNetwork(user, new UserNetwork(user.network(), "ann", true));
        cluster.result(new AsyncClient(asAnn, user.newLoop("ann"), ClientOptions.of(node.address)).get(annsKey));
    }

    private void letNodesRecogniseAnn() {
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.network = network -> new UserNetwork(network, "ann", false);
            node.start();
            cluster.awaitServing();
        }
    }

    @ParameterizedTest
    @CsvSource({"'', 1", "z, 1", "z, 2", "z, 3"})
    void aTimeThatAConfinedUserWasToldNeverComesAgain(String prefix, int node) {
        letNodesRecogniseAnn();
        cluster.call(SET_ANN);
        cluster.set("replication.check-rate", "16KiB");
        cluster.put("a", "1");
        cluster.runFor(Duration.ofSeconds(25));
        SimProcess user = cluster.simulator.newMachine("ann").start();
        Environment asAnn = TestNode.withNetwork(user, new UserNetwork(user.network(), "ann", true));
        AsyncClient client =
                new AsyncClient(asAnn, user.newLoop("ann"), ClientOptions.of(cluster.withId(node).address));
        long told = cluster.result(client.now(Span.ofPrefix(Key.of(prefix))));

        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(each -> each.machine.setWallError(Duration.ofHours(-1)));
        cluster.nodes.forEach(TestNode::start);

        assertThat(cluster.result(cluster.newClient(cluster.nodes.getFirst()).put(Key.of("a"), new byte[1])))
                .isGreaterThan(told);
    }

    @Test
    void aConfinedUserIsToldTheTimeAfterANodeDies() {
        letNodesRecogniseAnn();
        cluster.call(SET_ANN);
        cluster.put("a", "1");
        SimProcess user = cluster.simulator.newMachine("ann").start();
        Environment asAnn = TestNode.withNetwork(user, new UserNetwork(user.network(), "ann", true));
        List<AsyncClient> clients = cluster.nodes.stream()
                .map(node -> new AsyncClient(asAnn, user.newLoop(node.address), ClientOptions.of(node.address)))
                .toList();
        for (AsyncClient client : clients) {
            cluster.result(client.now());
            assertThat(Futures.codeOf(catchThrowable(() -> cluster.result(client.get(Key.of("z"))))))
                    .isEqualTo(ErrorCode.NOPERM);
        }

        cluster.nodes.getFirst().kill();

        clients.forEach(client -> cluster.result(client.get(Key.of("a"))));
        Throwable failure = catchThrowable(() -> clients.forEach(client -> cluster.result(client.now())));
        assertThat(failure).isNull();
        for (AsyncClient client : clients) {
            assertThat(Futures.codeOf(catchThrowable(() -> cluster.result(client.get(Key.of("z"))))))
                    .isEqualTo(ErrorCode.NOPERM);
        }
    }
}
