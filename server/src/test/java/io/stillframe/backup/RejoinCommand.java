package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@code restore --rejoin} does, step by step, for a simulated cluster. */
public record RejoinCommand(Simulator simulator, Caller cluster) {
    /** It repeats a call through outages. */
    public interface Caller {
        <R> R call(Call<R> call);
    }

    /** Starts the job, and waits until it has closed the cluster or ended. */
    public RejoinCalls.Rejoining begin(String uri, @Nullable String keyFile) {
        long job = cluster.call(new RejoinCalls.StartRejoin(simulator.random().nextLong(), uri, keyFile, null, false))
                .job();
        for (int looks = 0; ; looks++) {
            RejoinCalls.Rejoining shown = cluster.call(new RejoinCalls.ShowRejoin(job));
            if (shown.dropped() != null || shown.job().state().isFinal()) {
                return shown;
            }
            assertThat(looks).as("No progress: %s", shown).isLessThan(1200);
            simulator.runFor(Duration.ofMillis(100));
        }
    }

    public List<Version> read(RejoinCalls.Dropped dropped) {
        List<Version> versions = new ArrayList<>();
        for (Span part : dropped.parts()) {
            for (Key next = dropped.older() == null ? null : part.start(); next != null; ) {
                RejoinCalls.OlderPage page =
                        cluster.call(new RejoinCalls.ReadOlder(dropped.older(), part.withStart(next)));
                versions.addAll(page.versions());
                next = page.resume();
            }
            ChangePage page = null;
            do {
                page = cluster.call(new RejoinCalls.ReadDropped(
                        new ReadChanges(part, dropped.from(), page == null ? null : page.cursor(), 1000, false)));
                assertThat(page.awaitsRestore()).isFalse();
                versions.addAll(page.versions());
            } while (page.resolved() < dropped.until());
        }
        return versions;
    }
}
