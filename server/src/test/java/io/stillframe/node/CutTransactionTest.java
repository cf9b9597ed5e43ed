package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.client.ClientOptions;
import io.stillframe.gateway.SimGateway;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Libraries that replace a broken connection silently, and send the rest of a transaction on the new one. */
class CutTransactionTest {
    private static final String[] DEBIT = {"MULTI", "SET balance 90", "EXEC"};

    private TestCluster cluster;
    private SimProcess program;
    private TestNode first;
    private TestNode other;

    enum Cut {
        CLOSED,
        CLOSED_AND_SAME_NODE,
        BROKEN_AT_THE_CLIENT_ONLY,
        KILLED,
        FROZEN,
        CUT_OFF,
        RESTARTED,
        RESTARTED_MUCH_LATER,
        ALL_KILLED_AND_IT_STAYS_OFF,
        ONLY_NODE_RESTARTED
    }

    @ParameterizedTest
    @EnumSource
    void noExecRunsWithoutItsWatch(Cut cut) {
        form(cut == Cut.ONLY_NODE_RESTARTED ? 1 : 3);
        Link link = new Link(first, "ioredis");
        assertThat(link.ask("WATCH balance")).isEqualTo("+OK");
        cluster.put("balance", "150");

        Link next = new Link(make(cut, link), "ioredis");

        assertThat(next.ask("SET plain 1")).isEqualTo("+OK");
        assertThat(next.ask("MULTI", "SET balance 90", "EXEC")).startsWith("-UNKNOWN");
        assertThat(cluster.get("balance")).isEqualTo("150");
        assertThat(next.ask("WATCH balance", "MULTI", "SET balance 140", "EXEC"))
                .isEqualTo("*1");
    }

    @ParameterizedTest
    @EnumSource
    void noHalfOfAMultiIsApplied(Cut cut) {
        form(cut == Cut.ONLY_NODE_RESTARTED ? 1 : 6);
        Link link = new Link(first, "Lettuce(spring-data-redis_v4)");
        assertThat(link.ask("MULTI", "DECRBY ann 60")).isEqualTo("+QUEUED");

        Link next = new Link(make(cut, link), "Lettuce(spring-data-redis_v4)");

        assertThat(next.ask("INCRBY balance 30")).startsWith("-UNAVAILABLE");
        assertThat(next.ask("INCRBY balance 30")).startsWith("-UNAVAILABLE");
        assertThat(next.ask("EXEC")).startsWith("-UNKNOWN");
        assertThat(next.ask("INCR balance")).isEqualTo(":101");
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSED", "BROKEN_AT_THE_CLIENT_ONLY", "KILLED"})
    void anExecWhoseNilWasLostDoesNotRunWhenItIsSentAgain(Cut cut) {
        form(3);
        Link link = new Link(first, "ioredis");
        link.ask("WATCH balance");
        cluster.put("balance", "150");
        assertThat(link.ask("MULTI", "SET balance 90", "EXEC")).isEqualTo("*-1");

        Link next = new Link(make(cut, link), "ioredis");

        assertThat(next.ask("MULTI", "SET balance 90", "EXEC")).startsWith("-UNKNOWN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"EXEC", "DISCARD"})
    void norDoesTheTailOfAMultiWhoseLastRepliesWereLost(String end) {
        form(3);
        Link link = new Link(first, "Lettuce");
        link.ask("MULTI", "DECRBY ann 60", "INCRBY balance 60", end);
        make(Cut.CLOSED, link);

        assertThat(new Link(other, "Lettuce").ask("INCRBY balance 60")).startsWith("-UNAVAILABLE");
        assertThat(new Link(other, "Lettuce").ask("SET plain 1")).isEqualTo("+OK");
    }

    @ParameterizedTest
    @EnumSource
    void norAWatchedOneWhoseMultiReachedNoNode(Cut cut) {
        form(cut == Cut.ONLY_NODE_RESTARTED ? 1 : 3);
        Link link = new Link(first, "Lettuce");
        link.ask("WATCH balance");
        cluster.put("balance", "150");
        TestNode node = make(cut, link);

        Link next = new Link(node, "Lettuce");
        next.send("SET balance 90");
        cluster.runFor(Duration.ofMillis(700));
        next.send("EXEC");

        assertThat(next.reply(2)).startsWith("-UNKNOWN");
        assertThat(cluster.get("balance")).isEqualTo("150");
        assertThat(new Link(node, "Lettuce").ask("SET plain 1")).isEqualTo("+OK");
    }

    @ParameterizedTest
    @ValueSource(strings = {"EXEC", "DISCARD"})
    void norAnUnwatchedOneThatBringsItsEnd(String end) {
        form(3);
        Link next = new Link(other, "Lettuce");

        next.ask("DECRBY balance 60", "INCRBY ann 60", end);

        assertThat(next.reply(1)).startsWith("-UNAVAILABLE");
        assertThat(next.ask("INCR balance")).isEqualTo(":101");
    }

    @Test
    void norOneWhoseEndComesLate() {
        form(3);
        Link link = new Link(first, "Lettuce");
        link.ask("WATCH balance");
        cluster.put("balance", "150");
        Link next = new Link(make(Cut.CLOSED, link), "Lettuce");

        next.ask("SET balance 90");
        next.ask("EXEC");

        KnownIssue.expectedToFail(
                "but was: \"90\"", () -> assertThat(cluster.get("balance")).isEqualTo("150"));
    }

    @Test
    void aFirstWriteThatNothingSpeaksAgainstIsSoonRunWhateverIsBehindIt() {
        form(3);
        Link lone = new Link(other, "Lettuce");
        Link loader = new Link(other, "Lettuce");
        cluster.runFor(Duration.ofSeconds(3));
        long startNanos = cluster.simulator.nowNanos();

        assertThat(lone.ask("SET plain 1")).isEqualTo("+OK");
        assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(200));
        loader.ask(IntStream.range(0, 40)
                .mapToObj(n -> "SET row" + n + " " + "v".repeat(40_000))
                .toArray(String[]::new));
        assertThat(loader.replies.toString().lines()).containsOnly("+OK");
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSED", "KILLED"})
    void aLibraryThatCanLoseOnlyAWatchIsRefusedForNothingElse(Cut cut) {
        form(3);
        Link link = loseANil("redis-py");
        cluster.runFor(Duration.ofSeconds(7));
        link.ask("MULTI", "SET balance 90");

        Link next = new Link(make(cut, link), "redis-py");

        assertThat(next.ask("SET balance 90")).isEqualTo("+OK");
        assertThat(next.ask(DEBIT)).isEqualTo("*1");
    }

    @Test
    void aSecondWatchDoesNotStandForTheFirst() {
        form(3);
        Link link = new Link(first, "node-redis");
        link.ask("WATCH balance");
        cluster.put("balance", "150");

        Link next = new Link(make(Cut.CLOSED, link), "node-redis");

        assertThat(next.ask("WATCH limit", "MULTI", "SET balance 90", "EXEC")).isEqualTo("*-1");
    }

    @Test
    void norWhenItIsSentAgainWithItsExec() {
        form(3);
        Link link = new Link(first, "ioredis");
        link.ask("WATCH balance");
        cluster.put("balance", "150");
        String[] rest = {"WATCH limit", "MULTI", "SET balance 90", "EXEC"};
        assertThat(link.ask(rest)).isEqualTo("*-1");

        Link next = new Link(make(Cut.CLOSED, link), "ioredis");

        assertThat(next.ask(rest)).startsWith("-UNKNOWN");
    }

    @Test
    void aPacketThatWasRetransmittedOnTheOldConnectionIsNoSignOfLife() {
        form(3);
        Link link = new Link(first, "ioredis");
        link.ask("WATCH balance");
        cluster.put("balance", "150");

        Link next = new Link(other, "ioredis");
        cluster.runFor(Duration.ofMillis(250));
        link.ask("EXISTS balance");

        assertThat(next.ask("MULTI", "SET balance 90", "EXEC")).startsWith("-UNKNOWN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ioredis", "Lettuce"})
    void anExecThatWaitsForItsOwnNodeGetsNobodyElseRefused(String library) {
        form(3);
        Link one = new Link(first, library);
        Link two = new Link(first, library);
        one.ask("WATCH limit");
        new Link(other, library);
        Link held = new Link(other, library);
        held.ask("WATCH balance");
        held.send("MULTI", "INCR balance", "EXEC");
        cluster.runFor(Duration.ofMillis(900));
        two.ask("WATCH limit");
        cluster.runFor(Duration.ofMillis(400));

        Link next = new Link(first, library);

        assertThat(next.ask("SET plain 1")).isEqualTo("+OK");
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(cluster.get("balance")).isEqualTo("101");
        assertThat(next.ask("MULTI", "SET plain 2", "EXEC")).isEqualTo("*1");
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSED", "BROKEN_AT_THE_CLIENT_ONLY"})
    void anExecThatWasCutWhileItWaitedDoesNotRunWhenItIsSentAgain(Cut cut) {
        form(3);
        new Link(first, "ioredis").ask("WATCH limit");
        Link link = new Link(first, "ioredis");
        link.ask("WATCH balance");
        cluster.put("balance", "150");
        link.send("MULTI", "SET balance 90", "EXEC");
        cluster.runFor(Duration.ofMillis(100));

        Link next = new Link(make(cut, link), "ioredis");

        assertThat(next.ask("MULTI", "SET balance 90", "EXEC")).startsWith("-UNKNOWN");
    }

    @Test
    void anInnocentConnectionIsRefusedForFiveSecondsAndOnlyWithinAMinuteOfTheCut() {
        form(3);
        new Link(first, "iovalkey").ask("MULTI");
        Link older = new Link(other, "iovalkey");
        older.ask("WATCH balance", "UNWATCH");
        first.kill();
        cluster.runFor(Duration.ofSeconds(5));
        Link innocent = new Link(other, "iovalkey");

        assertThat(innocent.ask("SET plain 1")).startsWith("-UNAVAILABLE");
        assertThat(innocent.ask("EXISTS balance")).isEqualTo(":1");
        for (Link spared : List.of(older, new Link(other, "ioredis"), new Link(other, "jedis"))) {
            assertThat(spared.ask("SET plain 1")).isEqualTo("+OK");
        }
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(innocent.ask("SET plain 1")).isEqualTo("+OK");
        cluster.runFor(Duration.ofSeconds(51));
        assertThat(new Link(other, "iovalkey").ask("SET plain 1")).isEqualTo("+OK");
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSED", "BROKEN_AT_THE_CLIENT_ONLY", "KILLED"})
    void aLibraryThatHidesErrorsInsideMultiIsRefusedForTheWholeMinute(Cut cut) {
        form(3);
        Link link = new Link(first, "Lettuce");
        link.ask("MULTI", "INCR balance");
        Link next = new Link(make(cut, link), "Lettuce");
        Link discarding = new Link(other, "Lettuce");

        for (int pause = 0; pause < 5; pause++) {
            assertThat(next.ask("INCR balance")).startsWith("-UNAVAILABLE");
            cluster.runFor(Duration.ofSeconds(9));
        }
        discarding.ask("DISCARD");
        assertThat(discarding.ask("SET plain 1")).isEqualTo("+OK");
        cluster.runFor(Duration.ofSeconds(16));
        assertThat(next.ask("SET plain 1")).isEqualTo("+OK");
        assertThat(next.ask("EXEC")).startsWith("-UNKNOWN");
    }

    @Test
    void butOnlyForFiveSecondsIfTheOtherMultiWasMerelySlow() {
        form(3);
        Link slow = new Link(first, "Lettuce");
        slow.ask("MULTI");
        Link innocent = new Link(other, "Lettuce");
        assertThat(innocent.ask("SET plain 1")).startsWith("-UNAVAILABLE");
        slow.ask("INCR balance", "EXEC");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(innocent.ask("SET plain 1")).isEqualTo("+OK");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusedMultiQueuesNothing(boolean hadOneBefore) {
        form(3);
        Link link = new Link(first, "Lettuce");
        if (hadOneBefore) {
            link.ask("MULTI", "DISCARD");
            cluster.runFor(Duration.ofSeconds(3));
        }
        make(Cut.CUT_OFF, link);
        assertThat(link.ask("MULTI")).startsWith("-UNAVAILABLE");
        cluster.simulator.network().heal();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(link.ask("EXISTS balance")).isEqualTo(":1");
        assertThat(link.ask("INCR balance")).startsWith("-UNAVAILABLE");
        assertThat(link.ask("MULTI", "INCR balance", "EXEC")).isEqualTo("*1");
        assertThat(link.ask("INCR balance")).isEqualTo(":102");
    }

    @Test
    void manyAbandonedWatchesOfUnchangedKeysRefuseNobody() {
        form(3);
        Link link = new Link(first, "ioredis");
        link.ask("WATCH " + "k".repeat(2000));
        link.ask(IntStream.range(0, 1000).mapToObj(n -> "WATCH account" + n).toArray(String[]::new));
        make(Cut.CLOSED, link);

        assertThat(new Link(other, "ioredis").ask(DEBIT)).isEqualTo("*1");
        assertThat(new Link(other, "ioredis").ask(batch(5000))).isEqualTo("*5000");
        Link crowded = new Link(other, "ioredis");
        assertThat(crowded.ask(batch(4000))).startsWith("-UNKNOWN");
        assertThat(crowded.ask(batch(4000))).isEqualTo("*4000");
    }

    @Test
    void aBatchThatIsTooLargeToCrossGroupsKeepsTheWatchesOfItsOwn() {
        form(3);
        Link link = new Link(first, "ioredis");
        link.ask("WATCH {n}guard");
        cluster.put("{n}guard", "changed");

        assertThat(new Link(make(Cut.CLOSED, link), "ioredis").ask(batch(5000))).startsWith("-UNKNOWN");
    }

    @ParameterizedTest
    @EnumSource
    void nobodyIsRefusedIfNoTransactionWasUnderWay(Cut cut) {
        form(cut == Cut.ONLY_NODE_RESTARTED ? 1 : 3);
        Link link = new Link(first, "Lettuce");
        link.ask("WATCH balance", "MULTI", "INCR balance", "EXEC");
        cluster.runFor(Duration.ofSeconds(67));
        new Link(first, "jedis").ask("WATCH balance", "MULTI");
        new Link(first, "ioredis").ask("MULTI", "INCR balance", "EXEC");
        TestNode node = make(cut, link);

        for (String library : List.of("Lettuce", "ioredis", "jedis")) {
            Link next = new Link(node, library);
            assertThat(next.ask("INCR balance")).startsWith(":");
            assertThat(next.ask("MULTI", "INCR balance", "EXEC")).isEqualTo("*1");
        }
    }

    @ParameterizedTest
    @EnumSource
    void norForPlainWritesOrWatchedTransactionsSoonAfterTheSameOnes(Cut cut) {
        form(cut == Cut.ONLY_NODE_RESTARTED ? 1 : 3);
        Link link = new Link(first, "Lettuce");
        link.ask("WATCH balance", "MULTI", "INCR balance", "EXEC");
        cluster.runFor(Duration.ofSeconds(7));

        Link next = new Link(make(cut, link), "Lettuce");

        assertThat(next.ask("INCR balance", "EXISTS balance", "INCR balance")).isEqualTo(":103");
        assertThat(next.ask("WATCH balance", "MULTI", "INCR balance", "EXEC")).isEqualTo("*1");
    }

    @Test
    void norForAConnectionForEachTransactionOrTheSameOneTwice() {
        form(3);
        for (int round = 0; round < 20; round++) {
            TestNode node = cluster.nodes.get(round % 3);
            for (String library : List.of("Lettuce", "ioredis", "go-redis", "")) {
                Link watched = new Link(node, library);
                assertThat(watched.ask("WATCH balance", "MULTI", "INCR all", "INCR balance", "EXEC"))
                        .isEqualTo("*2");
                make(Cut.CLOSED, watched);
                Link plain = new Link(node, library);
                assertThat(plain.ask("MULTI", "INCR other", "INCR all", "EXEC")).isEqualTo("*2");
                make(Cut.CLOSED, plain);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RESTARTED_MUCH_LATER")
    void anExecIsKnownAgainLongAfterItsReplyWasLost(Cut cut) {
        form(cut == Cut.ONLY_NODE_RESTARTED ? 1 : 3);
        Link link = loseANil("ioredis");
        link.ask("WATCH limit", "MULTI", "SET limit 1", "EXEC");
        cluster.runFor(Duration.ofSeconds(45));

        Link next = new Link(make(cut, link), "ioredis");

        assertThat(next.ask(DEBIT)).startsWith("-UNKNOWN");
        assertThat(cluster.get("balance")).isEqualTo("150");
    }

    @Test
    void soIsOneThatIsSentAgainWithItsSecondWatch() {
        form(3);
        Link link = new Link(first, "ioredis");
        link.ask("WATCH balance");
        String[] rest = {"WATCH limit", "MULTI", "INCR balance", "EXEC"};
        assertThat(link.ask(rest)).isEqualTo("*1");
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(new Link(other, "ioredis").ask(rest)).startsWith("-UNKNOWN");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RESTARTED_MUCH_LATER")
    void soIsTheTailOfAMulti(Cut cut) {
        form(cut == Cut.ONLY_NODE_RESTARTED ? 1 : 3);
        Link link = new Link(first, "ioredis");
        link.ask("MULTI", "DECRBY ann 60", "INCRBY balance 60", "EXEC");
        cluster.runFor(Duration.ofSeconds(45));

        Link next = new Link(make(cut, link), "ioredis");
        next.send("INCRBY balance 60");
        cluster.runFor(Duration.ofMillis(300));
        next.send("EXEC");

        assertThat(next.reply(2)).startsWith("-UNKNOWN");
        assertThat(cluster.get("balance")).isEqualTo("160");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1500, 2999})
    void whereverItBegins(int from) {
        form(3);
        Link link = new Link(first, "Lettuce");
        link.ask(batch(3000));
        make(Cut.CLOSED, link);

        assertThat(new Link(other, "Lettuce")
                        .ask(Stream.of(batch(3000)).skip(1 + from).toArray(String[]::new)))
                .startsWith("-UNKNOWN");
        assertThat(cluster.get("{n}2999")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aNodeThatStopsLeavesItsPrintsSoThatOnlyARepeatIsRefused(int nodes) {
        form(nodes);
        loseANil("ioredis");
        cluster.runFor(Duration.ofSeconds(2));
        for (TestNode node : cluster.nodes.reversed()) {
            CompletableFuture<Void> left = node.node.cuts().leave();
            cluster.simulator.await("the last note", Duration.ofSeconds(5), left::isDone);
            node.kill();
            restart(Stream.of(node));
            cluster.runFor(Duration.ofSeconds(5));
        }

        assertThat(new Link(other, "ioredis").ask(DEBIT)).startsWith("-UNKNOWN");
        assertThat(new Link(other, "ioredis").ask("MULTI", "SET plain 1", "EXEC"))
                .isEqualTo("*1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"GlideJS", "GlidePy", "redis-py", "redis-rs", "a-library-of-next-year"})
    void aLibraryIsGuardedUnlessItIsKnownToReportABreak(String library) {
        form(3);
        Link link = new Link(first, library);
        link.ask("WATCH balance");
        cluster.put("balance", "150");

        assertThat(new Link(make(Cut.CLOSED, link), library).ask(DEBIT)).startsWith("-UNKNOWN");
    }

    @Test
    void nobodyIsRefusedBesideTransactionsThatGoOnOrWhoseKeysAreUnchanged() {
        form(3);
        Link slow = new Link(first, "Lettuce");
        slow.ask("MULTI");
        new Link(first, "Lettuce").ask("WATCH limit");
        Link next = new Link(other, "Lettuce");
        cluster.runFor(Duration.ofMillis(500));
        slow.ask("INCR balance");

        assertThat(next.ask("SET plain 1")).isEqualTo("+OK");
        assertThat(next.ask("MULTI", "SET plain 2", "EXEC")).isEqualTo("*1");
    }

    @Test
    void aNodeThatIsCutOffBeginsNoTransactionThatOthersWouldNotKnowOf() {
        form(3);
        Link link = new Link(first, "Lettuce");
        make(Cut.CUT_OFF, link);

        assertThat(link.ask("MULTI")).startsWith("-UNAVAILABLE");
        assertThat(link.ask("INCR balance", "EXEC")).startsWith("-EXECABORT");
    }

    @Test
    void aTransactionSoonAfterAnotherWaitsForNoKeeper() {
        form(3);
        Link link = new Link(first, "Lettuce");
        link.ask("MULTI", "DISCARD");
        cluster.nodes.forEach(node -> node.stall("control", Duration.ofSeconds(5)));
        long startNanos = cluster.simulator.nowNanos();

        link.ask("MULTI");
        link.ask("DISCARD");

        assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void aKeeperThatHasLostItsNotesDoesNotOutvoteOneThatHasThem() {
        form(3);
        var network = cluster.simulator.network();
        network.block(first.machine, other.machine);
        assertThat(new Link(first, "Lettuce").ask("MULTI")).isEqualTo("+OK");
        first.kill();
        first.disk.write(NodeDisk.Item.TRANSACTIONS, CheckedFile.encode(new NoteFile.Saved(1, List.of())));
        network.breakConnections(1);
        network.heal();
        restart(Stream.of(first));
        cluster.runFor(Duration.ofSeconds(10));
        network.setExtraDelay(
                cluster.nodes.get(1).machine,
                other.machine,
                Duration.ofMillis(200).toNanos());

        assertThat(new Link(other, "Lettuce").ask("INCR balance")).startsWith("-UNAVAILABLE");
    }

    private static String[] batch(int writes) {
        return Stream.of(
                        Stream.of("MULTI"), IntStream.range(0, writes).mapToObj(n -> "INCR {n}" + n), Stream.of("EXEC"))
                .flatMap(part -> part)
                .toArray(String[]::new);
    }

    private Link loseANil(String library) {
        Link link = new Link(first, library);
        link.ask("WATCH balance");
        cluster.put("balance", "150");
        assertThat(link.ask(DEBIT)).isEqualTo("*-1");
        return link;
    }

    private void form(int nodes) {
        cluster = nodes == 1 ? loneNode() : TestCluster.of(nodes);
        program = cluster.simulator.newMachine("program").start();
        first = cluster.nodes.getLast();
        other = cluster.nodes.getFirst();
        cluster.nodes.forEach(CutTransactionTest::startGateway);
        cluster.put("balance", "100");
    }

    private static TestCluster loneNode() {
        TestCluster cluster = new TestCluster();
        TestNode node = cluster.add("");
        node.join = List.of(node.address);
        node.singleNode = true;
        node.start();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        return cluster;
    }

    /** Returns the node to which the library goes. */
    private TestNode make(Cut cut, Link link) {
        switch (cut) {
            case CLOSED, CLOSED_AND_SAME_NODE -> {
                link.loop.execute(link.connection::close);
                cluster.runFor(Duration.ofMillis(10));
                return cut == Cut.CLOSED ? other : first;
            }
            case BROKEN_AT_THE_CLIENT_ONLY -> {}
            case KILLED -> first.kill();
            case FROZEN -> first.freeze(Duration.ofSeconds(30));
            case CUT_OFF ->
                cluster.nodes.stream().filter(node -> node != first).forEach(node -> {
                    cluster.simulator.network().block(node.machine, first.machine);
                    cluster.simulator.network().block(first.machine, node.machine);
                });
            case RESTARTED, RESTARTED_MUCH_LATER, ONLY_NODE_RESTARTED -> {
                first.kill();
                cluster.runFor(Duration.ofSeconds(cut == Cut.RESTARTED_MUCH_LATER ? 100 : 1));
                restart(Stream.of(first));
                return first;
            }
            case ALL_KILLED_AND_IT_STAYS_OFF -> {
                cluster.nodes.forEach(TestNode::kill);
                restart(cluster.nodes.stream().filter(node -> node != first));
            }
        }
        return other;
    }

    private static void restart(Stream<TestNode> nodes) {
        nodes.forEach(node -> {
            node.start();
            startGateway(node);
        });
    }

    private static void startGateway(TestNode node) {
        SimGateway.start(node.process, addressOf(node), ClientOptions.of(node.address), node.node, node.node);
    }

    private static String addressOf(TestNode node) {
        return node.machine.name() + ":7401";
    }

    private final class Link implements Network.Receiver {
        final Loop loop = program.newLoop("link");
        final Connection connection;
        private final StringBuilder replies = new StringBuilder();

        Link(TestNode node, String library) {
            connection = program.network().connect(addressOf(node), loop, this);
            ask(library.isEmpty() ? "PING" : "CLIENT SETINFO LIB-NAME " + library);
            replies.setLength(0);
        }

        void send(String... commands) {
            loop.execute(() -> connection.send((String.join("\r\n", commands) + "\r\n").getBytes(UTF_8)));
        }

        /** Sends the commands in one piece, and gives the first line of the last one's reply. */
        String ask(String... commands) {
            replies.setLength(0);
            send(commands);
            return reply(commands.length);
        }

        String reply(int line) {
            cluster.simulator.await(
                    "the replies",
                    Duration.ofMinutes(1),
                    () -> replies.toString().lines().count() >= line);
            return replies.toString().lines().toList().get(line - 1);
        }

        @Override
        public void onFrame(byte[] frame) {
            replies.append(new String(frame, UTF_8));
        }

        @Override
        public void onClosed(String reason) {}
    }
}
