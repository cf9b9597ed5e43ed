package io.stillframe.backup.api;

import io.stillframe.protocol.Call;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a former source a standby after an unplanned failover. The command starts the job, saves what that will drop, and
 * then confirms. Every call is safe to retry.
 */
public final class RejoinCalls {
    private RejoinCalls() {}

    /** Closes the cluster. Even with another {@code requestId}, it answers with a job that still waits for its command. */
    public record StartRejoin(
            long requestId,
            String uri,
            @Nullable String keyFile,
            @Nullable String cluster,
            boolean acceptIncomplete) implements JobCalls.Start {}

    public record ShowRejoin(long job) implements Call<Rejoining> {}

    /** The job, and what it will drop. That is null unless the job waits for it to be saved. */
    public record Rejoining(JobInfo job, @Nullable Dropped dropped) {}

    /**
     * The writes that the successor lacks: those that {@link ReadOlder} finds, and then the changes in {@code (from, until]}.
     *
     * @param older null if the changes reach back to the fork
     * @param parts spans that together have all keys, to be read side by side
     */
    public record Dropped(
            String successor,
            long forkedAt,
            long from,
            long until,
            @Nullable Older older,
            List<Span> parts) {

        /** Without the fork's state, a key that was deleted before {@code from} leaves no trace once the successor has written it. */
        public boolean mayLackDeletes() {
            return older != null
                    && (older.reference() == null || older.reference().inheritedThrough() != Reference.OF_THE_FORK);
        }
    }

    /** The writes in {@code (forkedAt, at]}, of which only each key's last is left. */
    public record Older(
            long job,
            String uri,
            @Nullable String keyFile,
            long forkedAt,
            long at,
            @Nullable Reference reference) {}

    /**
     * The backups that show which keys there were at the fork.
     *
     * @param chain empty for the cluster's own state of that time
     * @param inheritedThrough if they are the successor's, the time after which a row is its own write. Otherwise {@link #OF_THE_FORK}
     */
    public record Reference(List<String> chain, long asOf, long inheritedThrough) {
        public static final long OF_THE_FORK = Long.MAX_VALUE;

        public boolean inOwnHistory() {
            return chain.isEmpty();
        }
    }

    /** Asks any node for the first of them in a span. A delete has the time {@code at}, since its own is gone. */
    public record ReadOlder(Older older, Span span) implements Call<OlderPage> {}

    /** Only a null {@code resume} ends the span. */
    public record OlderPage(
            List<Version> versions, @Nullable Key resume) {}

    /** A page of the feed that a closed cluster refuses its clients. */
    public record ReadDropped(ReadChanges changes) implements Call<ChangePage> {}

    /** Says that the writes are saved, and may be dropped. */
    public record ConfirmSaved(long job) implements JobCalls.Steer {}
}
