package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedInRepairTest {

    private final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    private TestCluster cluster;

    @Test
    void aFeedThatHasGivenALostWriteIsToldToScanAgain() {
        form(3);
        long beforeWindow = now();
        cluster.write(List.of(key(9)), 10);
        cluster.write(List.of(key(9)), -1);
        pass(3);
        node(3).cutPower();
        pass(3);
        long start = now();
        cluster.write(List.of(key(0)), 10);
        ChangePage given = firstPage(start, 100);
        assertThat(given.versions()).hasSize(1);
        node(1).cutPower();
        node(2).cutPower();
        node(3).start();

        repair(null, 1, 2);
        pass(60);

        assertThat(cluster.contents()).isEmpty();
        assertRefused(() -> pageAfter(given));
        assertRefused(() -> changesSince(beforeWindow));
        long afterwards = now();
        cluster.write(List.of(key(1)), 10);
        assertThat(changesSince(afterwards)).extracting(Version::key).containsExactly(key(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 90})
    void soIsOneThatTheLostNodesTookBeyondTheTimeOfTheRepair(int secondsLater) {
        ChangePage given = pageBeyondARepair();
        pass(secondsLater);

        assertRefused(() -> pageAfter(given));
    }

    @Test
    void soIsOneThatTheLostNodesServedWhenTheyRanAgain() {
        form(3);
        pass(3);
        node(1).process().kill();
        node(2).process().kill();
        repair(null, 1, 2);
        ChangePage own = firstPage(now(), 100);
        cluster.write(List.of(key(0)), 10);
        TestNode remaining = node(3);
        SimMachine survivor = remaining.process().machine();
        List<TestNode> returning = List.of(node(1), node(2));
        for (TestNode lost : returning) {
            simulator.network().block(survivor, lost.process().machine());
            simulator.network().block(lost.process().machine(), survivor);
            lost.start();
        }
        pass(20);
        AsyncClient astray =
                cluster.newClient(_ -> ClientOptions.of(returning.getFirst().address()));
        ChangePage theirs = cluster.await(() -> astray.changes(Span.ALL, own.cursor(), 100, Duration.ZERO));
        assertThat(theirs.versions()).isEmpty();
        assertThat(theirs.resolved()).isGreaterThan(own.resolved());

        AsyncClient back = cluster.newClient(_ -> ClientOptions.of(remaining.address()));
        assertRefused(() -> cluster.await(() -> back.changes(Span.ALL, theirs.cursor(), 100, Duration.ZERO)));
        assertThat(cluster.await(() -> back.changes(Span.ALL, own.cursor(), 100, Duration.ZERO))
                        .versions())
                .hasSize(1);
    }

    @Test
    void soIsOneThatIsResumedFromSuchATimestamp() {
        ChangePage given = pageBeyondARepair();
        pass(90);

        assertRefused(() -> changesSince(given.resolved()));
    }

    @Test
    void soIsOneWhoseCursorIsFromVersion070() {
        ChangePage given = inFirstFormat(pageBeyondARepair());
        pass(90);

        assertRefused(() -> pageAfter(given));
    }

    @Test
    void aCursorOverKeysThatWereNeverRepairedOutlastsAnUpgrade() {
        form(3);
        ChangePage given = inFirstFormat(firstPage(now(), 1));
        cluster.write(List.of(key(1)), 10);

        assertThat(changesFrom(given)).extracting(Version::key).containsExactly(key(1));
    }

    /** The page as 0.7.0 gave it, whose cursors told nothing of repairs. */
    private static ChangePage inFirstFormat(ChangePage page) {
        String text = page.cursor().replace(ReadChanges.UNRESOLVED_MARK, "");
        ByteReader in = new ByteReader(new ByteReader(Base64.getUrlDecoder().decode(text)).readBytes());
        in.readVarint();
        ByteWriter out =
                new ByteWriter(64).writeVarint(1).writeVarint(in.readVarint()).writeVarint(in.readVarint());
        out.writeLong(in.readLong()).writeVarint(in.readVarint());
        boolean hasPosition = in.readBoolean();
        out.writeBoolean(hasPosition);
        if (hasPosition) {
            out.writeBytes(in.readBytes()).writeBoolean(in.readBoolean());
        }
        in.skip(2 * Long.BYTES);
        in.readBytes();
        while (in.hasMore()) {
            out.writeByte(in.readByte());
        }
        CRC32C checksum = new CRC32C();
        checksum.update(out.toBytes());
        byte[] checked = new ByteWriter(64)
                .writeBytes(out.toBytes())
                .writeVarint(checksum.getValue())
                .toBytes();
        return new ChangePage(
                Base64.getUrlEncoder().withoutPadding().encodeToString(checked),
                page.resolved(),
                page.versions(),
                false);
    }

    private ChangePage pageBeyondARepair() {
        form(3);
        pass(3);
        // The outage that the survivor's clock shows needs no probation.
        cluster.set("clock.max-jump", "2m");
        SimMachine survivor = node(3).process().machine();
        node(3).cutPower();
        survivor.setWallError(Duration.ofMinutes(-1));
        pass(120);
        long start = now();
        cluster.write(List.of(key(0)), 10);
        ChangePage given = firstPage(start, 100);
        assertThat(given.versions()).hasSize(1);
        node(1).cutPower();
        node(2).cutPower();
        node(3).start();

        assertThat(repair(null, 1, 2).openedAt()).isLessThan(start);
        return given;
    }

    @Test
    void aFeedFromBeforeTheWindowGoesThroughItPageByPage() {
        form(3);
        ChangePage first = firstPage(now(), 1);
        for (int bytes = 1; bytes <= 5; bytes++) {
            cluster.write(List.of(key(0)), bytes);
        }
        List<Version> written = changesFrom(first);
        for (int bytes = 6; bytes <= 9; bytes++) {
            cluster.write(List.of(key(0)), bytes);
        }
        simulator.runFor(Duration.ofMillis(50));
        cluster.nodes.forEach(TestNode::cutPower);
        node(3).start();

        RepairedSpan span = repair(null, 1, 2);

        assertThat(changesFrom(first))
                .hasSize(9)
                .containsAll(written)
                .filteredOn(version -> version.timestamp() > span.exactThrough())
                .hasSizeGreaterThan(1);
    }

    @Test
    void aFeedDoesNotSkipTheDeletesThatAFullBackupLeftOut() {
        form(5);
        place(3, 4, 5);
        cluster.write(List.of(key(0), key(1)), 10);
        ChangePage beforeDelete = firstPage(now(), 1);
        cluster.write(List.of(key(0)), -1);
        long full = cluster.completed(cluster.startFull()).asOf();
        ChangePage afterFull = firstPage(full, 1);
        cluster.write(List.of(key(2)), 10);
        cluster.completed(cluster.startIncremental());
        Stream.of(3, 4, 5).forEach(id -> node(id).cutPower());

        repair(TestCluster.URI, 3, 4, 5);

        assertRefused(() -> changesFrom(beforeDelete));
        assertThat(changesFrom(afterFull)).extracting(Version::key).containsExactly(key(2));
    }

    @Test
    void aFeedDoesNotShowACancelledRollbackThatARepairTookFromBackups() {
        form(3);
        cluster.load(100, 400);
        cluster.completed(cluster.startFull());
        cluster.load(100, 10);
        ChangePage before = firstPage(now(), 1);
        cluster.write(List.of(key(0)), 10);
        cluster.set("restore.rate", "1KiB");
        pass(3);
        node(3).cutPower();
        JobInfo rollback = cluster.until(cluster.startReplace(JobCalls.NEWEST, "key/"), shown -> shown.doneBytes() > 0);
        cluster.call(new JobCalls.CancelJob(rollback.job()));
        cluster.ended(rollback);
        cluster.completed(cluster.startIncremental());
        node(1).cutPower();
        node(2).cutPower();
        node(3).start();
        repair(TestCluster.URI, 1, 2);

        assertRefused(() -> changesFrom(before));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFeedThatWasAwayThroughTwoRepairsIsToldOfTheFirst(boolean metadataIsLostToo) {
        form(8);
        place(6, 7, 8);
        cluster.completed(cluster.startFull());
        Stream.of(7, 8)
                .forEach(id -> simulator
                        .network()
                        .block(node(id).process().machine(), node(6).process().machine()));
        pass(3);
        long start = now();
        cluster.write(List.of(key(0)), 10);
        ChangePage given = firstPage(start, 100);
        assertThat(given.versions()).hasSize(1);
        Stream.of(7, 8).forEach(id -> node(id).cutPower());
        repair(null, 7, 8);
        cluster.until(Admin.GetStatus::new, status -> status.metaVoters().equals(List.of(1, 2, 3)));
        cluster.call(new Admin.MoveLease(key(0), 3));
        Set<Integer> lost = new TreeSet<>(cluster.until(
                        () -> new Admin.ListRanges(key(0)),
                        list -> list.ranges().getFirst().replicas().size() == 3)
                .ranges()
                .getFirst()
                .replicas());
        cluster.completed(cluster.startIncremental());
        if (metadataIsLostToo) {
            lost.addAll(List.of(1, 2, 3));
        }
        lost.forEach(id -> node(id).cutPower());

        repair(TestCluster.URI, lost.toArray(Integer[]::new));

        assertThat(cluster.contents()).isEmpty();
        assertRefused(() -> pageAfter(given));
    }

    private void place(Integer... ids) {
        cluster.until(
                () -> {
                    Stream.of(ids).forEach(id -> cluster.call(new Admin.MoveLease(key(0), id)));
                    return new Admin.ListRanges(key(0));
                },
                list -> list.ranges().getFirst().replicas().equals(List.of(ids)));
    }

    private static void assertRefused(ThrowingCallable reading) {
        assertThatThrownBy(reading)
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD)
                .hasMessageContaining("range repair");
    }

    /** In pages of one version. */
    private List<Version> changesSince(long from) {
        return changesFrom(firstPage(from, 1));
    }

    private List<Version> changesFrom(ChangePage first) {
        long end = now();
        ChangePage page = first;
        List<Version> versions = new ArrayList<>(page.versions());
        while (page.resolved() < end) {
            page = pageAfter(page);
            versions.addAll(page.versions());
        }
        return versions;
    }

    private ChangePage firstPage(long from, int limit) {
        return cluster.await(() -> cluster.client.changes(Span.ALL, from, limit, Duration.ZERO));
    }

    private ChangePage pageAfter(ChangePage page) {
        return cluster.await(() -> cluster.client.changes(Span.ALL, page.cursor(), 1, Duration.ZERO));
    }

    private RepairedSpan repair(@Nullable String from, Integer... lost) {
        RepairRanges request = new RepairRanges(List.of(lost), from, null, false, false, true, false);
        return cluster.until(() -> request, report -> report.waitingFor() == null)
                .spans()
                .getFirst();
    }

    private void form(int nodes) {
        cluster = new TestCluster(simulator, "a", nodes, new MemoryDestination());
        cluster.set("placement.balance", "off");
    }

    private TestNode node(int id) {
        return cluster.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }

    private long now() {
        return cluster.await(cluster.client::now);
    }

    private void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }
}
