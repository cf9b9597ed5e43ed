package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The former cluster goes on backing up after a failover, and its successor has yet to take the collection over. */
class FormerClusterTest extends ClusterFixture {
    private final TestCluster successor = anotherCluster("b", 1);

    @ParameterizedTest
    @ValueSource(strings = {"replace", "dry run", "into", "fill"})
    void itsStateIsRestoredOnlyIfItIsNamed(String mode) {
        cluster.load(1, 10);
        String former =
                archive.manifest(cluster.completed(cluster.startFull()).id()).clusterId();
        successor.completed(successor.startRestore(NEWEST, ""));
        successor.write(List.of(key(0)), mode.equals("fill") ? -1 : 20);
        List<Version> confirmed = successor.contents();
        long moment = cluster.completed(cluster.startIncremental()).asOf();

        for (long asOf : List.of(moment, NEWEST)) {
            assertThatThrownBy(() -> start(mode, asOf, null)).hasMessageContaining("--cluster " + former);
        }

        assertThat(successor.contents()).isEqualTo(confirmed);
        assertThat(successor.completed(start(mode, moment, former)).asOf()).isEqualTo(moment);
    }

    @Test
    void anUnrelatedClustersKeysAreRestoredIntoAPrefixWithoutItsName() {
        cluster.load(3, 10);
        cluster.completed(cluster.startFull());

        successor.completed(start("into", NEWEST, null));

        assertThat(successor.contents()).hasSize(3);
    }

    @Test
    void aClusterThatTookOverOnlyAPrefixIsRelatedToo() {
        cluster.load(3, 10);
        cluster.completed(cluster.startFull());
        successor.completed(start("fill", NEWEST, null));

        assertThatThrownBy(() -> start("into", NEWEST, null)).hasMessageContaining("--cluster");
    }

    private JobInfo start(String mode, long asOf, @Nullable String clusterId) {
        JobCalls.StartRestore restore =
                new JobCalls.StartRestore(successor.newRequestId(), URI, null, asOf, Key.of("key"), clusterId);
        return switch (mode) {
            case "replace" -> successor.call(new JobCalls.ReplaceKeys(restore));
            case "dry run" -> successor.call(new JobCalls.DryRunReplace(restore));
            case "into" -> successor.call(new JobCalls.RestoreInto(restore, Key.of("old")));
            default -> successor.call(restore);
        };
    }
}
