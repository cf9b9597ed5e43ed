package io.stillframe.backup.tasks;

import io.stillframe.archive.Sample;
import io.stillframe.backup.drill.Trial;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import org.jspecify.annotations.Nullable;

/** Some seconds of work on a collection. */
public sealed interface Task {
    /** Begins or joins the merge of a cluster's backups for a time. A leader of version 0.7.0 names no cluster. */
    record PlanMerge(long asOf, long now, @Nullable String clusterId) implements Task {}

    record MergeSlice(String id, long asOf, int slice) implements Task {}

    /** The cluster's ranges are packed, and null while some node runs version 0.7.0. */
    record CompleteMerge(String id, long asOf, @Nullable Key ranges) implements Task {}

    /** Reads the sections that hold some of the span, as a restore would. */
    record ReadBack(String backupId, Span span) implements Task {}

    /**
     * Copies the files that hold some of the span into the task's collection, and reads them back. Only nodes get it.
     *
     * @param source the URI to copy from; null only to read back
     */
    record Copy(@Nullable String source, String backupId, Span span) implements Task {}

    /** A drill's restore. It takes minutes, in a process of its own. */
    record Restore(Trial trial) implements Task {}

    record Compare(String clusterId, Sample sample) implements Task {}
}
