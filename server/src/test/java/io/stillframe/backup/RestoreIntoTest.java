package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.History;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreIntoTest extends ClusterFixture {
    private static final int KEYS = 300;
    private static final String TENANT = "key/001";

    @BeforeEach
    void load() {
        cluster.splitEvery(KEYS, 40);
        cluster.load(KEYS, 400);
        cluster.write(List.of(Key.of(TENANT)), 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"o", "the/past/of/", "{group}", "key/001/inside/"})
    void aTenantsPastAppearsBesideItsLiveKeys(String into) {
        cluster.completed(cluster.startFull());
        cluster.write(List.of(key(120)), -1);
        cluster.write(List.of(key(121)), 10);
        long saved = cluster.completed(cluster.startIncremental()).asOf();
        cluster.load(KEYS, 10);
        List<Version> expected = new ArrayList<>(cluster.contents());
        for (Version row : cluster.acknowledged.contentsAt(saved)) {
            if (row.key().toString().startsWith(TENANT)) {
                expected.add(
                        new Version(Key.of(row.key().toString().replace(TENANT, into)), row.timestamp(), row.value()));
            }
        }
        expected.sort(Comparator.comparing(Version::key));
        cluster.set("restore.rate", "1KiB");

        JobInfo job = cluster.until(start(TENANT, into), shown -> shown.doneBytes() > 0);
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);

        assertThat(cluster.completed(job).versions()).isEqualTo(100);
        assertThat(cluster.contents()).isEqualTo(expected);
        cluster.completed(cluster.startIncremental());
        assertThat(Acknowledged.withoutTimestamps(History.restore(archive, null)))
                .isEqualTo(expected);
    }

    @Test
    void aRefusalChangesNoKeyAndNoRange() {
        cluster.write(List.of(Key.of(TENANT + "z".repeat(Limits.KEY_BYTES_MAX - TENANT.length()))), 1);
        cluster.completed(cluster.startFull());
        int ranges = cluster.call(new Admin.ListRanges(Key.EMPTY)).ranges().size();

        assertThatThrownBy(() -> start(TENANT, "one more")).hasMessageContaining("would have 8,193 bytes");
        assertThatThrownBy(() -> start("nobody", "old/")).hasMessageContaining("no key starts with 'nobody'");
        assertThatThrownBy(() -> start(TENANT, "key/002")).hasMessageContaining("in use, such as 'key/002");
        assertThatThrownBy(() -> start(TENANT, "")).hasMessageContaining("--into needs a prefix");

        assertThat(cluster.call(new Admin.ListRanges(Key.EMPTY)).ranges()).hasSize(ranges);
        assertThat(cluster.completed(cluster.startIncremental()).versions()).isZero();
        assertThat(cluster.completed(start(TENANT, "as long")).versions()).isEqualTo(102);
    }

    @Test
    void aLateKeyThatGrowsTooLongLeavesNoKeyAndNoRange() {
        IntStream.rangeClosed(100, 164)
                .forEach(number -> cluster.await(() -> cluster.client.put(key(number), new byte[1 << 20])));
        cluster.write(List.of(Key.of(TENANT + "z".repeat(Limits.KEY_BYTES_MAX - TENANT.length()))), 1);
        cluster.completed(cluster.startFull());
        Span into = Span.ofPrefix(Key.of("one more"));

        assertThat(cluster.ended(start(TENANT, "one more")).error()).contains("would have 8,193 bytes");

        cluster.set("range.merge-after", "1s");
        pass(60);
        assertThat(cluster.await(() -> cluster.client.scan(into, 1)).rows()).isEmpty();
        List<Admin.RangeInfo> ranges =
                cluster.call(new Admin.ListRanges(into.start())).ranges();
        String reason = "the ranges from the new prefix on";
        assertThat(ranges).as(reason).hasSize(1);
    }

    private JobInfo start(String prefix, String into) {
        return cluster.call(new JobCalls.RestoreInto(
                new JobCalls.StartRestore(
                        cluster.newRequestId(), TestCluster.URI, null, JobCalls.NEWEST, Key.of(prefix)),
                Key.of(into)));
    }
}
