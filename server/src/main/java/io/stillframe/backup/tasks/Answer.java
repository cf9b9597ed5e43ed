package io.stillframe.backup.tasks;

import io.stillframe.archive.SampleCheck;
import io.stillframe.backup.work.Trouble;
import java.util.List;

/** How a {@link Task} ended. */
public sealed interface Answer {
    record Done() implements Answer {}

    /** A full that is complete already has no slices. The bytes are the keys and values that all of them read. */
    record Planned(String id, int slices, List<Integer> slicesLeft, long bytes) implements Answer {}

    record Compared(SampleCheck.Verdict verdict) implements Answer {}

    record Failed(Trouble trouble) implements Answer {}
}
