package io.stillframe.backup.restore;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.work.Output;
import io.stillframe.protocol.Call;
import org.jspecify.annotations.Nullable;

/**
 * Tells an import's coordinator that a node is at work, and what it has committed since its last report. It is safe to
 * repeat, and fails with UNAVAILABLE unless the job takes rows now.
 *
 * @param loaded null if nothing is new
 * @param waitingFor what holds the node up
 */
public record ReportRows(
        ImportCalls.Ticket ticket,
        @Nullable Output loaded,
        @Nullable String waitingFor) implements Call<Call.Ok> {}
