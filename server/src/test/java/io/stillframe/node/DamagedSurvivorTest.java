package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.RepairCalls.Source;
import io.stillframe.history.Tags;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair on real files, where a range's newest survivor has a bad block that nothing has read. */
class DamagedSurvivorTest {
    private static final Key KEY = Key.of("k");
    private static final String URI = "/backups";

    private final byte[] value = new byte[1 << 20];

    @TempDir
    Path folder;

    private SavedCluster saved;
    private TestCluster cluster;

    @AfterEach
    void close() throws IOException {
        saved.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void itsSpanComesFromTheBackup(int nodes) throws IOException {
        form(nodes);
        List<Integer> lost = nodes == 3 ? List.of(1, 2) : List.of(4, 5);
        cluster.place(KEY, Stream.concat(Stream.of(3), lost.stream()).sorted().toList());
        damageAndLose(3, lost);

        assertThat(repair(lost, URI, false).spans())
                .extracting(RepairedSpan::source)
                .contains(Source.BACKUP);

        assertThat(cluster.result(cluster.client().get(KEY)).value()).isEqualTo(value);
    }

    @Test
    void withoutABackupTheRepairIsRefusedUntilTheLossIsAccepted() throws IOException {
        form(5);
        List<Integer> lost = List.of(4, 5);
        cluster.place(KEY, List.of(3, 4, 5));
        damageAndLose(3, lost);

        assertThatThrownBy(() -> repair(lost, null, false)).hasMessageContaining("--accept-empty");
        assertThat(repair(lost, null, true).spans())
                .extracting(RepairedSpan::source)
                .contains(Source.NONE);

        assertThat(cluster.result(cluster.client().get(KEY)).isLive()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void theLastNodeTakesABackupThatIsNamedOnlyOnceTheDamageShows(int newNodes) throws IOException {
        form(3);
        List<Integer> lost = List.of(1, 2);
        damageAndLose(3, lost);
        repair(lost, null, false);
        assertThatThrownBy(() -> cluster.result(cluster.client().get(KEY))).hasMessageContaining("damaged");
        List<String> later = List.of("a", "b", "y", "z");
        later.forEach(key -> cluster.put(key, "written since"));
        for (int added = 0; added < newNodes; added++) {
            TestNode node = cluster.add("");
            node.join = List.of(cluster.withId(3).address);
            node.start();
        }
        cluster.runFor(Duration.ofSeconds(20));

        long tagBefore = presentTag();

        List<RepairedSpan> spans = repair(lost, URI, false).spans();

        assertThat(presentTag()).isNotEqualTo(tagBefore);
        assertThat(spans).anyMatch(span -> span.source() == Source.BACKUP);
        assertThat(cluster.result(cluster.client().get(KEY)).value()).isEqualTo(value);
        assertThat(later).allMatch(key -> "written since".equals(cluster.get(key)));
        cluster.eventually(
                "every replica",
                () -> cluster.ranges().stream()
                        .allMatch(range -> range.replicas().size() == 1 + newNodes));
    }

    @Test
    void damageInSeveralRangesIsGivenUpInOnePlan() throws IOException {
        form(3);
        Key other = Key.of("p");
        byte[] otherValue = new byte[value.length];
        cluster.simulator.random().nextBytes(otherValue);
        cluster.call(new Admin.SplitRanges(List.of(Key.of("m"))));
        cluster.result(cluster.client().put(other, otherValue));
        List<Integer> lost = List.of(1, 2);
        damageAndLose(3, lost);
        saved.damageValue(cluster.nodes.indexOf(cluster.withId(3)) + 1, otherValue);
        repair(lost, null, false);
        for (Key key : List.of(KEY, other)) {
            assertThatThrownBy(() -> cluster.result(cluster.client().get(key))).hasMessageContaining("damaged");
        }

        RepairRanges command = new RepairRanges(lost, URI, null, false, false, true, false);
        cluster.eventually(
                "a plan",
                () -> cluster.call(command).spans().stream().anyMatch(span -> span.source() == Source.BACKUP));

        assertThat(cluster.call(command).spans())
                .filteredOn(span -> span.source() == Source.BACKUP)
                .hasSize(2);
        repair(lost, URI, false);
        assertThat(cluster.result(cluster.client().get(KEY)).value()).isEqualTo(value);
        assertThat(cluster.result(cluster.client().get(other)).value()).isEqualTo(otherValue);
    }

    @Test
    void itDoesSoWhileClientsKeepRetryingWritesOfTheDamagedKey() throws IOException {
        form(3);
        List<Integer> lost = List.of(1, 2);
        damageAndLose(3, lost);
        repair(lost, null, false);
        for (int client = 0; client < 8; client++) {
            incrementWhileDamaged();
        }
        // A repair finds only damage that a request has met.
        assertThatThrownBy(() -> cluster.result(cluster.client().increment(KEY, 1)))
                .hasMessageContaining("damaged");

        assertThat(repair(lost, URI, false).spans()).anyMatch(span -> span.source() == Source.BACKUP);

        assertThat(cluster.result(cluster.client().get(KEY)).value()).isEqualTo(value);
    }

    private void incrementWhileDamaged() {
        cluster.client().increment(KEY, 1).whenComplete((_, failure) -> {
            if (String.valueOf(failure).contains("damaged")) {
                incrementWhileDamaged();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anotherSurvivorTakesItsPlace(int damaged) throws IOException {
        form(5);
        cluster.set("replication.factor", "5");
        cluster.eventually(
                "five replicas",
                () -> cluster.call(new Admin.ListRanges())
                                .ranges()
                                .getFirst()
                                .replicas()
                                .size()
                        == 5);
        List<Integer> lost = List.of(3, 4, 5);
        damageAndLose(damaged, lost);

        repair(lost, null, false);

        assertThat(cluster.result(cluster.client().get(KEY)).value()).isEqualTo(value);
    }

    private long presentTag() {
        return cluster.result(cluster.client().put(Key.of("0"), new byte[1])) % 1000 * Tags.COUNT / 1000;
    }

    private void form(int nodes) throws IOException {
        saved = new SavedCluster(folder, 1, nodes);
        cluster = saved.cluster;
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.set("placement.balance", "off");
        cluster.nodes.forEach(node -> node.stall("audit", Duration.ofSeconds(170)));
    }

    private void damageAndLose(int damaged, List<Integer> lost) throws IOException {
        cluster.simulator.random().nextBytes(value);
        cluster.result(cluster.client().put(KEY, value));
        JobCalls.ShowJob backup = new JobCalls.ShowJob(
                cluster.call(new JobCalls.CreateBackup(1, URI, null, false, JobCalls.NEWEST, false))
                        .job());
        cluster.eventually("the backup", () -> cluster.call(backup).state() == JobState.COMPLETE);
        cluster.runFor(Duration.ofSeconds(150));
        saved.damageValue(cluster.nodes.indexOf(cluster.withId(damaged)) + 1, value);
        lost.forEach(id -> cluster.withId(id).kill());
        cluster.runFor(Duration.ofSeconds(5));
    }

    private RepairReport repair(List<Integer> lost, @Nullable String from, boolean acceptEmpty) {
        RepairRanges repair = new RepairRanges(lost, from, null, false, acceptEmpty, true, false);
        for (int second = 0; second < 60 && cluster.call(repair).waitingFor() != null; second++) {
            cluster.runFor(Duration.ofSeconds(1));
        }
        RepairReport report = cluster.call(repair);
        assertThat(report.waitingFor()).isNull();
        return report;
    }
}
