package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobInfo;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A mistake in the coordinator's own code is reported, and never tried again as if it were an outage. */
class DefectTest extends ClusterFixture {
    private final AtomicInteger strikes = new AtomicInteger();

    @Test
    void aJobThatCanStillFailDoes() {
        strikeAt("identity");

        assertThatThrownBy(cluster::startFull).hasMessageContaining("an internal error");
        assertThat(strikes).hasValue(1);
    }

    @Test
    void oneThatCannotStopsAndStatusSaysSo() {
        cluster.load(10, 10);
        strikeAt(".catalog");

        JobInfo job = cluster.startFull();
        pass(70);

        assertThat(strikes).hasValue(1);
        assertThat(cluster.show(job).waitingFor()).contains("an internal error");
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("an internal error"));
    }

    private void strikeAt(String ending) {
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(ending)) {
                strikes.incrementAndGet();
                throw new IllegalStateException("planted");
            }
        });
    }
}
