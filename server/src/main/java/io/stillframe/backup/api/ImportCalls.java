package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Span;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What {@code stillframe import} asks of a cluster. It starts the job, and then sends the rows that are missing until the
 * job has ended. They go in batches, each to one node: open, send, load. After any failure it asks again what is missing.
 */
public final class ImportCalls {
    private ImportCalls() {}

    /** Even with another {@code requestId}, it answers with an unfinished job that imports the same rows. */
    public record StartImport(long requestId, Span span, ImportedFile file) implements JobCalls.Start {}

    /** Names a job together with its rows, so that no other file's get into it. */
    public record Ticket(long job, long checksum) {}

    public record ListMissingRows(Ticket ticket) implements Call<Missing> {}

    /** Some of the spans that have not been loaded, one range's each. There are none while the job takes no rows. */
    public record Missing(List<Span> spans) {}

    /** Reserves memory on a node. It fails with OVERLOADED if none comes free soon. */
    public record OpenBatch(Ticket ticket) implements Call<Opened> {}

    /** The batch takes more rows for as long as it has fewer bytes of them than this. */
    public record Opened(long batch, int bytes) {}

    /** Adds whole rows in {@link RowFormat}, in key order. It must not be repeated. */
    public record SendRows(long batch, @JsonIgnore ByteBuffer cargo) implements Call.WithCargo<Call.Ok> {
        @Override
        public SendRows withCargo(ByteBuffer arrived) {
            return new SendRows(batch, arrived);
        }
    }

    /** Says that the batch has every row of the span, and loads it for a moment. Ask again until it is done. */
    public record LoadBatch(long batch, Span span) implements Call<Loading> {}

    public record Loading(boolean done) {}
}
