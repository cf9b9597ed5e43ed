package io.stillframe.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.access.Pass;
import io.stillframe.gateway.UsersGateway;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.net.Bearer;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ann is revoked while a node is paused, and its clock does not count that. Her request is the first thing that the node
 * finds on waking. Nodes 1 to 3 are the metadata group, and her key is on nodes 3 to 5.
 */
class RightsAfterAPauseTest {
    private static final Key KEY = Key.of("k");
    private static final Key FAR_KEY = Key.of("z");
    private static final byte[] NEW = {'n'};

    private final TestCluster cluster = TestCluster.of(5);
    private TestNode leader;

    @BeforeEach
    void placeAnnsKey() {
        cluster.set("placement.balance", "off");
        cluster.call(new UserCalls.SetUser("ann", List.of(), List.of(), true));
        cluster.call(new Admin.SplitRanges(List.of(KEY, FAR_KEY)));
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"get", "put", "unmet"})
    void aGatewayServesHerNothing(String kind) {
        place();
        TestNode node = cluster.withId(4);
        UsersGateway gateway = new UsersGateway(node.process, node.address, node.node, node.node, annAt(node));
        cluster.result(gateway.get(KEY, Request.LATEST));
        cutFromMetadataGroup(node);

        CompletableFuture<?> answer = revokeDuringPause(
                node,
                Duration.ofSeconds(20),
                () -> kind.equals("get") ? gateway.get(KEY, Request.LATEST) : gateway.write(write(kind)));

        assertThat(Futures.codeOf(catchThrowable(() -> cluster.result(answer)))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.get("k")).isEqualTo("old");
    }

    /** A longer pause would cost it the range. So its lease on the rights is nearly over when this one begins. */
    @ParameterizedTest
    @ValueSource(strings = {"get", "put", "unmet", "transaction"})
    void aRangesLeaderServesHerNothing(String kind) {
        place();
        Pass ann = annAt(leader);
        // A change of a setting has every node renew its lease.
        cluster.set("export.slots", "3");
        cutFromMetadataGroup(leader);
        // That loop would relay its reports, and it would learn of the revocation in time.
        cluster.withId(4).stall("cargo", Duration.ofMinutes(1));
        CompletableFuture<?> revoked = revoke();
        cluster.runFor(UserCalls.RIGHTS_LEASE.minusMillis(400));
        Request request = kind.equals("get")
                ? new Request.Get(List.of(KEY), Request.LATEST)
                : new Request.Attempt(1, 1, 0, leader.node.now(), 0, new long[0], write(kind));

        Duration pause = Duration.ofMillis(750);
        leader.freezeUnseen(pause);
        cluster.runFor(pause);
        assertThat(revoked).isCompleted();
        ann.admit(request);
        CompletableFuture<Response> answer = new CompletableFuture<>();
        ann.serve(request, CompletableFuture::new, leader.node.ranges()::serve, answer::complete);

        assertThat(cluster.result(answer)).isInstanceOfAny(Response.Failure.class, Response.Redirect.class);
        assertThat(cluster.get("k")).isEqualTo("old");
    }

    /** It has been deposed meanwhile. But what is sealed is the same under any leader, so no role's read would find that out. */
    @ParameterizedTest
    @ValueSource(strings = {"get", "scan", "gateway", "feed"})
    void aFormerLeaderShowsHerNothingOfThePast(String kind) {
        place();
        long then = cluster.put("k", "old");
        Pass ann = annAt(leader);
        UsersGateway gateway = new UsersGateway(leader.process, leader.address, leader.node, leader.node, ann);
        cluster.result(gateway.get(KEY, then));
        cluster.nodes.stream()
                .filter(node -> node != leader)
                .forEach(node -> cluster.simulator.network().block(node.machine, leader.machine));
        Span span = new Span(KEY, KEY.next());

        CompletableFuture<?> answer = revokeDuringPause(leader, Duration.ofSeconds(20), () -> switch (kind) {
            case "get" -> shownTo(ann, new Request.Get(List.of(KEY), then));
            case "scan" -> shownTo(ann, Request.Scan.of(span, then, 1, Direction.FORWARD));
            case "gateway" -> gateway.get(KEY, then);
            default -> ann.readFor(new ReadChanges(span, then - 1, null, 1, false), () -> completedFuture("a page"));
        });

        assertThat(catchThrowable(() -> cluster.result(answer))).isInstanceOf(StillframeException.class);
    }

    private CompletableFuture<Response> shownTo(Pass pass, Request read) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        pass.serve(read, CompletableFuture::new, leader.node.ranges()::serve, answer::complete);
        return answer.thenCompose(response -> response instanceof Response.Values || response instanceof Response.Rows
                ? answer
                : Futures.failed(ErrorCode.UNAVAILABLE, response.toString()));
    }

    @Test
    void noCommandOfHersIsCarriedOut() {
        TestNode node = cluster.withId(4);
        Pass ann = annAt(node);
        var command = new Admin.SetSetting("export.slots", "2");

        CompletableFuture<?> answer = revokeDuringPause(
                node,
                Duration.ofSeconds(20),
                () -> ann.call(command, Role.ADMIN, 4, Runnable::run, () -> completedFuture("done")));

        assertThat(Futures.codeOf(catchThrowable(() -> cluster.result(answer))))
                .isIn(ErrorCode.NOPERM, ErrorCode.UNAVAILABLE);
    }

    private void place() {
        leader = cluster.place(KEY, List.of(3, 4, 5));
        cluster.place(FAR_KEY, List.of(3, 4, 5));
        cluster.put("k", "old");
        cluster.runFor(Duration.ofSeconds(5));
    }

    private static Write write(String kind) {
        return new Write(
                kind.equals("unmet") ? List.of(new Condition.HasVersion(KEY, 0)) : List.of(),
                kind.equals("transaction")
                        ? List.of(Step.put(KEY, NEW), Step.put(FAR_KEY, NEW))
                        : List.of(Step.put(KEY, NEW)),
                false);
    }

    private static Pass annAt(TestNode node) {
        return node.guard.passFor(new Bearer.NamedUser("ann"), "there");
    }

    private CompletableFuture<?> revoke() {
        return cluster.send(cluster.withId(1), new UserCalls.RevokeUser("ann"));
    }

    private CompletableFuture<?> revokeDuringPause(TestNode node, Duration pause, Supplier<CompletableFuture<?>> ask) {
        node.freezeUnseen(pause);
        // That loop would hear of the time at about the same moment.
        node.stall("ranges", pause.plusSeconds(1));
        CompletableFuture<?> revoked = revoke();
        cluster.runFor(pause);
        assertThat(revoked).isCompleted();
        return ask.get();
    }

    private void cutFromMetadataGroup(TestNode node) {
        for (int voter = 1; voter <= 3; voter++) {
            cluster.simulator.network().block(node.machine, cluster.withId(voter).machine);
            cluster.simulator.network().block(cluster.withId(voter).machine, node.machine);
        }
    }
}
