package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starting and steering jobs. Every call is safe to retry: one that starts a job carries a random {@code requestId},
 * and a repeat answers with the job that the first made. A {@code uri} or {@code keyFile} that is a path must be
 * absolute, since the nodes open it.
 */
public final class JobCalls {
    /** As an {@code asOf}: now for a backup or a fingerprint, and the newest covered moment for a restore. */
    public static final long NEWEST = 0;

    private JobCalls() {}

    /** Starts a job. A second copy finds that job by the request's id. */
    public interface Start extends Directive<JobInfo> {
        long requestId();

        @Override
        default String subject() {
            return "request " + requestId();
        }

        @Override
        default boolean toleratesCopies() {
            return true;
        }

        @Override
        default String doubt() {
            return "the job may or may not have started, so see `stillframe job list` before you go on";
        }
    }

    /** Changes the course of a job. */
    public interface Steer extends Directive<JobInfo> {
        long job();

        @Override
        default String subject() {
            return "job " + job();
        }
    }

    public record CreateBackup(
            long requestId,
            String uri,
            @Nullable String keyFile,
            boolean incremental,
            long asOf,
            boolean withHistory,
            boolean takeOver,
            @Nullable Pace pace,
            boolean fingerprint,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean force)
            implements Start {
        public CreateBackup(
                long requestId,
                String uri,
                @Nullable String keyFile,
                boolean incremental,
                long asOf,
                boolean withHistory,
                boolean takeOver,
                @Nullable Pace pace,
                boolean fingerprint) {
            this(requestId, uri, keyFile, incremental, asOf, withHistory, takeOver, pace, fingerprint, false);
        }

        public CreateBackup(
                long requestId,
                String uri,
                @Nullable String keyFile,
                boolean incremental,
                long asOf,
                boolean withHistory) {
            this(requestId, uri, keyFile, incremental, asOf, withHistory, false, Pace.USUAL, false);
        }
    }

    /**
     * An empty prefix restores every key. {@code cluster} says whose backups to read, if several could serve. Backups that
     * version 0.4.0 may have written are refused, unless {@code acceptIncomplete}.
     */
    public record StartRestore(
            long requestId,
            String uri,
            @Nullable String keyFile,
            long asOf,
            Key prefix,
            @Nullable String cluster,
            boolean acceptIncomplete)
            implements Start {
        public StartRestore(
                long requestId, String uri, @Nullable String keyFile, long asOf, Key prefix, @Nullable String cluster) {
            this(requestId, uri, keyFile, asOf, prefix, cluster, false);
        }

        public StartRestore(long requestId, String uri, @Nullable String keyFile, long asOf, Key prefix) {
            this(requestId, uri, keyFile, asOf, prefix, null);
        }
    }

    /**
     * Restores all keys into a cluster that was formed for it. Even with another {@code requestId}, it answers with the
     * job that is doing that or has done it.
     */
    public record RestoreCluster(
            long requestId,
            String uri,
            @Nullable String keyFile,
            long asOf,
            @Nullable String cluster,
            boolean follow,
            boolean acceptIncomplete)
            implements Start {
        public RestoreCluster(
                long requestId,
                String uri,
                @Nullable String keyFile,
                long asOf,
                @Nullable String cluster,
                boolean follow) {
            this(requestId, uri, keyFile, asOf, cluster, follow, false);
        }
    }

    /** The same, but the cluster serves while it is loaded. {@link JobInfo#serving} says from when. */
    public record RestoreOnline(RestoreCluster restore) implements Start {
        @Override
        public long requestId() {
            return restore.requestId();
        }
    }

    /** Restores the newest state, and keeps it closed and up to date with the collection until it is promoted. */
    public record StartStandby(StartRestore restore) implements Start {
        @Override
        public long requestId() {
            return restore.requestId();
        }
    }

    /**
     * Has a standby open its keys. It first applies what the collection still has, unless {@code atOnce}. It answers
     * without waiting for that.
     */
    public record PromoteJob(long job, boolean atOnce) implements Steer {}

    /** Rolls the live keys under a prefix back to the backup's. */
    public record ReplaceKeys(StartRestore restore) implements Start {
        @Override
        public long requestId() {
            return restore.requestId();
        }
    }

    /** Counts what {@link ReplaceKeys} would change, and changes nothing. */
    public record DryRunReplace(StartRestore restore) implements Start {
        @Override
        public long requestId() {
            return restore.requestId();
        }
    }

    /** Restores the keys with this prefix in place of their own. */
    public record RestoreInto(StartRestore restore, Key into) implements Start {
        @Override
        public long requestId() {
            return restore.requestId();
        }
    }

    /** Hashes the cluster's keys and values. The completed job carries the result. */
    public record StartFingerprint(long requestId, long asOf) implements Start {}

    /** The same for the keys in a span, as a drill's sample needs. */
    public record FingerprintSpan(long requestId, long asOf, Span span) implements Start {}

    /** Restores the keys in a span, whatever the prefix says. A drill sends it to its own nodes. */
    public record RestoreSpan(StartRestore restore, Span span) implements Start {
        @Override
        public long requestId() {
            return restore.requestId();
        }
    }

    public record ShowJob(long job) implements Call<JobInfo> {}

    public record PauseJob(long job) implements Steer {}

    public record ResumeJob(long job) implements Steer {}

    /** A cancelled restore still shows as running until it has erased its rows. */
    public record CancelJob(long job) implements Steer {}

    public record ShowCoverage(long job) implements Call<Coverage> {}

    /** The spans that an unfinished job has checkpointed, in order and joined. Empty once the job has ended. */
    public record Coverage(List<Span> done) {}

    public record ListJobs() implements Call<JobList> {}

    /** Jobs, oldest first. */
    public record JobList(List<JobInfo> jobs) {}
}
