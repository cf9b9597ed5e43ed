package io.stillframe.backup.jobs.run;

import io.stillframe.backup.work.Output;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a run's finished work for a moment, so that a thousand nodes' news makes a few commits a second and not a
 * thousand. Splits and reports wait for the same log.
 */
final class Checkpoints {
    private static final Duration GATHER = Duration.ofMillis(100);
    private static final long BYTES_PER_COMMIT = 256 << 10;

    private final Loop loop;
    private final Consumer<List<Output>> commit;
    private final List<Output> unsaved = new ArrayList<>();
    private long unsavedBytes;
    private Loop.@Nullable Timer timer;

    Checkpoints(Loop loop, Consumer<List<Output>> commit) {
        this.loop = loop;
        this.commit = commit;
    }

    void add(Output output) {
        unsaved.add(output);
        unsavedBytes += output.rowBytes();
        if (unsavedBytes >= BYTES_PER_COMMIT) {
            save();
        } else if (timer == null) {
            timer = loop.schedule(GATHER, this::save);
        }
    }

    void save() {
        List<Output> outputs = List.copyOf(unsaved);
        discard();
        if (!outputs.isEmpty()) {
            commit.accept(outputs);
        }
    }

    /** The work is then done again, like any that a node had not reported. */
    void discard() {
        unsaved.clear();
        unsavedBytes = 0;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
