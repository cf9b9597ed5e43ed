package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.History;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No kind of restore takes a backup that version 0.4.0 may have written, unless it is told to. */
class IncompleteBackupTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"fill", "replace", "follow"})
    void aRestoreIsRefusedAndThenAccepted(String mode) {
        add(Kind.FULL, 0, 100, Configuration.NONE);

        assertThatThrownBy(() -> cluster.call(restore(mode, false))).hasMessageContaining("--accept-incomplete");
        assertThat(cluster.contents()).isEmpty();

        JobInfo job = cluster.call(restore(mode, true));
        if (mode.equals("follow")) {
            cluster.call(new JobCalls.PromoteJob(job.job(), false));
        }
        assertThat(cluster.completed(job).mayLackKeys()).isTrue();
        assertThat(cluster.contents()).hasSize(1);
    }

    @Test
    void aRecoveryThatWasRefusedCanBeRepeatedWithTheOption() {
        add(Kind.FULL, 0, 100, Configuration.NONE);
        TestCluster next = cluster.replace(new Admin.InitForRestore());

        assertThatThrownBy(() -> next.call(new JobCalls.RestoreCluster(1, URI, null, NEWEST, null, false, false)))
                .hasMessageContaining("--accept-incomplete");

        next.completed(next.call(new JobCalls.RestoreCluster(1, URI, null, NEWEST, null, false, true)));
        assertThat(next.contents()).hasSize(1);
    }

    @Test
    void aStandbyStaysBeforeSuchAnIncrementalAndSaysWhy() {
        add(Kind.FULL, 0, 100, null);
        JobInfo job = cluster.untilWaitingFor(cluster.startStandby(), "next backup");

        add(Kind.INCREMENTAL, 100, 200, Configuration.NONE);
        pass(10);

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("may lack keys"));
        assertThat(cluster.show(job).asOf()).isEqualTo(100);

        add(Kind.FULL, 0, 300, Configuration.NONE.withRanges(RangeStarts.NONE));

        assertThat(cluster.until(job, shown -> shown.asOf() == 300).mayLackKeys())
                .isFalse();
    }

    private Call<JobInfo> restore(String mode, boolean accepted) {
        JobCalls.StartRestore restore =
                new JobCalls.StartRestore(cluster.newRequestId(), URI, null, NEWEST, Key.of("key"), "source", accepted);
        return switch (mode) {
            case "replace" -> new JobCalls.ReplaceKeys(restore);
            case "follow" -> new JobCalls.StartStandby(restore);
            default -> restore;
        };
    }

    private void add(Kind kind, long from, long asOf, @Nullable Configuration configuration) {
        History.backUpExactly(
                archive,
                new BackupSpec("old-" + asOf, "source", kind, from, asOf, List.of(), configuration),
                List.of(new Version(Key.of("key" + asOf), asOf, new byte[1])));
    }
}
