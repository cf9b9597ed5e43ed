package io.stillframe.backup.tasks;

import io.stillframe.archive.SampleCheck;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.work.Trouble;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a {@link Task} ended. */
public sealed interface Answer {
    /** Version 0.7.0 reads a merged full back without comparing it with its inputs. */
    record Done(boolean comparedInputs) implements Answer {
        public Done() {
            this(false);
        }
    }

    /**
     * A full that is complete already has no slices.
     *
     * @param bytes the keys and values that all slices read
     * @param clusterId whose full it is. Version 0.7.0 does not say, and plans for whoever owns the collection
     */
    record Planned(
            String id,
            int slices,
            List<Integer> slicesLeft,
            long bytes,
            @Nullable String clusterId) implements Answer {}

    record Compared(SampleCheck.Verdict verdict) implements Answer {}

    record Restored(Trial.Result result) implements Answer {}

    record Failed(Trouble trouble) implements Answer {}
}
