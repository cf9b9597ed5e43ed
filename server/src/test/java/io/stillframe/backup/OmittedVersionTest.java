package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An incremental lacks a version that both of its readings left out, and no later full has read it again. */
class OmittedVersionTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verifyingFindsIt(boolean overwrittenBeforeTheNextFull) {
        cluster.load(10, 1);
        cluster.completed(cluster.startFull());
        cluster.write(List.of(key(0)), 2);
        long omitted = cluster.await(() -> cluster.client.get(key(0))).timestamp();
        if (overwrittenBeforeTheNextFull) {
            cluster.write(List.of(key(0)), 3);
        }
        cluster.completed(cluster.startIncremental());
        assertThat(Omissions.tryPlant(archive, cluster.status().clusterId(), omitted))
                .isTrue();
        if (overwrittenBeforeTheNextFull) {
            cluster.completed(cluster.startFull());
        }

        List<String> problems = archive.verify(null, Runnable::run).problems();

        KnownIssue.expectedToFail(
                "a problem", () -> assertThat(problems).as("a problem").isNotEmpty());
    }
}
