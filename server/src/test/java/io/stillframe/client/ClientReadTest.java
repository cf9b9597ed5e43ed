package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Validity;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientReadTest extends ModelTestBase {
    @Test
    void splitsAreFollowedWhileTheDirectoryIsDown() {
        cluster.directoryUp = false;
        cluster.split("g", 2);
        cluster.split("p", 3);
        Stream.of("a", "h", "z").forEach(key -> cluster.put(key, key));

        assertThat(await(client.multiGet(keys("z", "a", "missing", "h", "a"))))
                .extracting(ModelTestBase::text)
                .containsExactly("z", "a", null, "h", "a");
    }

    @Test
    void aNodeIsFoundAgainAfterAnotherHasTakenItsAddress() {
        cluster.move(1, "n4:7000");
        cluster.move(2, "n1:7000");
        simulator.runFor(Duration.ofSeconds(1));
        long startNanos = simulator.nowNanos();

        await(client.get(KEY));

        assertThat(since(startNanos)).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void aNodeThatHasNoNewsIsNotAskedForEver() {
        cluster.cutOff = Set.of(2);
        for (int i = 0; i < 10; i++) {
            AsyncClient fresh =
                    new AsyncClient(process, process.newLoop("fresh"), ClientOptions.of("n2:7000", "n3:7000"));

            assertThat(await(fresh.get(KEY)).key()).isEqualTo(KEY);
        }
    }

    @Test
    void aTimeoutMayBeForEver() {
        client = new AsyncClient(
                process, process.newLoop("patient"), OPTIONS.withTimeout(Duration.ofMillis(Long.MAX_VALUE)));

        assertThat(await(client.put(KEY, bytes("v")))).isPositive();
    }

    @Test
    void aFrozenFirstAddressIsSkipped() {
        cluster.lead("key", 2);
        cluster.node(1).pause(Duration.ofMinutes(1).toNanos());
        long startNanos = simulator.nowNanos();

        await(new AsyncClient(process, process.newLoop("second"), OPTIONS).get(KEY));

        assertThat(since(startNanos)).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void aQuestionForAnyNodeLeavesEachFrozenOneInAboutHalfASecond() {
        IntStream.range(10, 40).forEach(i -> cluster.split("k" + i, 2));
        await(client.get(Key.of("k20")));
        await(client.now());
        cluster.node(1).pause(Duration.ofMinutes(1).toNanos());
        cluster.node(2).pause(Duration.ofMinutes(1).toNanos());
        long startNanos = simulator.nowNanos();

        await(client.now());

        assertThat(since(startNanos)).isLessThan(Duration.ofMillis(1600));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMultiGetOfUnchangedKeysTakesOneRound(boolean oneIsSet) {
        cluster.split("m", 2);
        if (oneIsSet) {
            cluster.put("a", "old");
        }
        await(client.fetchAllRoutes());

        await(client.multiGet(keys("a", "z")));

        assertThat(cluster.received).containsExactlyInAnyOrder(firstRound("a"), firstRound("z"));
    }

    @Test
    void aMultiGetAsksEachNodeOnceARoundAndGoesByRangeIfItIsRedirected() {
        cluster.split("h", 2);
        cluster.split("p", 1);
        List<Key> keys = keys("a", "i", "z");
        keys.forEach(key -> cluster.put(key.toString(), key.toString()));
        await(client.multiGet(keys));
        cluster.received.clear();

        // The model's nodes answer only for one range at a time, as those of the first release do.
        assertThat(await(client.multiGet(keys))).map(ModelTestBase::text).containsExactly("a", "i", "z");

        assertThat(cluster.received)
                .map(request -> ((Request.Get) request).keys())
                .contains(keys("a", "z"), keys("i"), keys("a"), keys("z"));
    }

    @Test
    void aMultiGetNeverSeesALaterWriteWithoutAnEarlierOne() {
        cluster.split("m", 2);
        int[] step = {0};
        cluster.interceptor = (node, request, reply) -> {
            step[0]++;
            cluster.put("a", "" + step[0]);
            cluster.put("z", "" + step[0]);
            reply.accept(cluster.answer(node, request));
        };

        for (int i = 0; i < 50; i++) {
            int stepBefore = step[0];
            List<Version> found = await(client.multiGet(keys("a", "z")));
            int first = Integer.parseInt(text(found.get(0)));
            int second = Integer.parseInt(text(found.get(1)));
            assertThat(first - second).isBetween(0, 1);
            assertThat(second).isGreaterThanOrEqualTo(stepBefore);
        }
    }

    @Test
    void aMultiGetReadsAgainOnlyWhatMayHaveChangedBeforeItsNewestVersion() {
        Version outdated = new Version(Key.of("a"), cluster.put("a", "old"), bytes("old"));
        cluster.put("a", "new");
        long newest = cluster.put("z", "later");
        answerFirst("a", outdated, new Validity(outdated.timestamp(), outdated.timestamp(), ModelCluster.TIMELINE));

        assertThat(await(client.multiGet(keys("a", "z"))))
                .map(ModelTestBase::text)
                .containsExactly("new", "later");
        assertThat(cluster.received)
                .containsExactlyInAnyOrder(firstRound("a"), firstRound("z"), new Request.Get(keys("a"), newest, true));
    }

    /** After a power cut, a write can be stamped below a time that had passed before it. */
    @Test
    void aMultiGetDoesNotCompareTheTimesOfTwoTimelines() {
        Version outdated = new Version(Key.of("a"), cluster.put("a", "old"), bytes("old"));
        cluster.put("a", "new");
        long newest = cluster.put("z", "later");
        answerFirst("a", outdated, new Validity(outdated.timestamp(), newest, ModelCluster.TIMELINE - 1));

        assertThat(await(client.multiGet(keys("a", "z"))))
                .map(ModelTestBase::text)
                .containsExactly("new", "later");
    }

    /** The first round finds no trace of the delete. The second goes to a new leader, which has yet to collect it. */
    @Test
    void aMultiGetDoesNotReadAgainAsOfATimeBeforeACollectedDelete() {
        cluster.put("a", "deleted since");
        cluster.put("z", "kept");
        long threshold = await(client.delete(Key.of("a")));
        answerFirst("a", Version.absent(Key.of("a")), new Validity(threshold, 0, ModelCluster.TIMELINE));

        assertThat(await(client.multiGet(keys("a", "z"))))
                .map(ModelTestBase::text)
                .containsExactly(null, "kept");
    }

    @ParameterizedTest
    @EnumSource(
            value = ErrorCode.class,
            names = {"TOOOLD", "RESTORING"})
    void aMultiGetGoesOnIfItsNewestVersionsMomentCannotBeRead(ErrorCode refusal) {
        Version first = new Version(Key.of("a"), cluster.put("a", "1"), bytes("1"));
        long newest = cluster.put("z", "2");
        answerFirst("a", first, new Validity(first.timestamp(), first.timestamp(), ModelCluster.TIMELINE));
        ModelCluster.Interceptor otherwise = cluster.interceptor;
        cluster.interceptor = (node, request, reply) -> {
            if (request instanceof Request.Get get && get.asOf() == newest) {
                reply.accept(new Response.Failure(refusal, "not at that moment"));
            } else {
                otherwise.serve(node, request, reply);
            }
        };

        assertThat(await(client.multiGet(keys("a", "z"))))
                .map(ModelTestBase::text)
                .containsExactly("1", "2");
        assertThat(cluster.received).contains(new Request.Get(keys("a"), newest, true));
    }

    /** Puts the key in a range of its own, whose first answer to a multi-get is this. */
    private void answerFirst(String key, Version version, Validity validity) {
        cluster.split("m", 2);
        await(client.fetchAllRoutes());
        await(client.get(Key.of("z")));
        cluster.received.clear();
        cluster.interceptor = (node, request, reply) -> reply.accept(
                request.equals(firstRound(key))
                        ? new Response.Values(List.of(version), validity)
                        : cluster.answer(node, request));
    }

    private static Request firstRound(String key) {
        return new Request.Get(keys(key), Request.LATEST, true);
    }

    @Test
    void aMultiGetsAnswerIsLimitedWhetherItsKeysRepeatOrLieInManyRanges() {
        List<Key> five = keys("b", "c", "d", "e", "f");
        for (Key key : five) {
            cluster.split(key.toString(), 1);
            cluster.put(key.toString(), "x".repeat(Limits.VALUE_BYTES_MAX - 1));
        }

        assertThat(await(client.multiGet(five.subList(0, 4)))).hasSize(4);
        assertThat(refusalOf(client.multiGet(five))).isEqualTo(ErrorCode.TOOLARGE);
        assertThat(refusalOf(client.multiGet(keys("b", "b", "b", "b", "b")))).isEqualTo(ErrorCode.TOOLARGE);
    }

    @Test
    void everyPageOfAScanComesFromOneSnapshot() {
        List<String> names = IntStream.range(100, 200).mapToObj(i -> "k" + i).toList();
        names.forEach(name -> cluster.put(name, "old"));
        List<Version> rows = new ArrayList<>();

        ScanPage page = await(client.scan(Span.ALL, 7));
        rows.addAll(page.rows());
        while (page.resume() != null) {
            names.forEach(name -> cluster.put(name, "new"));
            cluster.split(page.resume() + "x", simulator.pick(List.of(1, 2, 3)));
            assertThat(page.rows()).hasSize(7);
            page = await(client.scan(Span.ALL.withStart(page.resume()), page.timestamp(), 7));
            rows.addAll(page.rows());
        }

        assertThat(rows).extracting(row -> row.key().toString()).isEqualTo(names);
        assertThat(rows).extracting(ModelTestBase::text).containsOnly("old");
    }

    @Test
    void aSnapshotAsksRangesThatTheCacheDoesNotKnowOf() {
        cluster.split("m", 1);
        await(client.now());

        assertThat(cluster.received).contains(new Request.Time(Key.EMPTY), new Request.Time(Key.of("m")));
        assertThat(cluster.nowCalls).isZero();
    }

    @Test
    void callersShareAClusterWideNowButNeverAnOlderOne() {
        IntStream.range(10, 40).forEach(i -> cluster.split("k" + i, 1));
        await(client.now());
        cluster.nowCalls = 0;

        CompletableFuture<Long> early = client.now();
        simulator.await("the first call", Duration.ofSeconds(5), () -> cluster.nowCalls == 1);
        long acknowledged = cluster.put("a", "v");
        List<CompletableFuture<Long>> late =
                Stream.generate(client::now).limit(100).toList();

        assertThat(await(early)).isLessThan(acknowledged);
        assertThat(await(Futures.all(late))).allMatch(timestamp -> timestamp >= acknowledged);
        assertThat(cluster.nowCalls).isLessThanOrEqualTo(3);
    }

    @Test
    void aUsersFutureTimestampIsRefusedButTheClustersOwnIsWaitedFor() {
        long now = await(client.now());
        assertThat(refusalOf(client.getAsOf(KEY, now + Duration.ofSeconds(5).toNanos())))
                .isEqualTo(ErrorCode.FUTURE);

        cluster.clockOffsetNanos -= Duration.ofSeconds(2).toNanos();
        assertThat(await(client.getAsOf(KEY, now))).isEqualTo(Version.absent(KEY));
    }

    @Test
    void badRequestsFailWithoutBeingSent() {
        assertThat(refusalOf(client.get(Key.EMPTY))).isEqualTo(ErrorCode.ERR);
        assertThat(refusalOf(client.multiGet(List.of()))).isEqualTo(ErrorCode.ERR);
        assertThat(refusalOf(client.scan(Span.ALL, 0))).isEqualTo(ErrorCode.ERR);
        assertThat(refusalOf(client.put(KEY, new byte[5 << 20]))).isEqualTo(ErrorCode.TOOLARGE);
        assertThat(cluster.received).isEmpty();
    }

    private static List<Key> keys(String... names) {
        return Stream.of(names).map(Key::of).toList();
    }
}
