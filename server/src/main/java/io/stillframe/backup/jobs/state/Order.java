package io.stillframe.backup.jobs.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.backup.api.ImportedFile;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Renaming;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Invariants;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a job was asked to do.
 *
 * @param location null only for a fingerprint that is not recorded in a collection
 * @param asOf a timestamp, or {@link JobCalls#NEWEST}
 * @param schedule the schedule that asked, or {@link #BY_OPERATOR}
 * @param mode matters only for a restore
 * @param acceptsIncomplete whether a restore may read backups that may lack keys
 * @param renaming for a restore under another prefix. The span is then that of the new one
 * @param file for an import
 * @param fork for a former source that has been told, or has found, where its successor began
 */
public record Order(
        long requestId,
        JobKind kind,
        @Nullable Location location,
        long asOf,
        boolean withHistory,
        Span span,
        long schedule,
        RestoreMode mode,
        boolean acceptsIncomplete,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Renaming renaming,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ImportedFile file,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Fork fork) {
    public static final long BY_OPERATOR = 0;

    /** The rows of version 0.3.0 have no mode. */
    public Order {
        mode = Objects.requireNonNullElse(mode, RestoreMode.FILL);
    }

    public Order(
            long requestId,
            JobKind kind,
            @Nullable Location location,
            long asOf,
            boolean withHistory,
            Span span,
            long schedule) {
        this(requestId, kind, location, asOf, withHistory, span, schedule, RestoreMode.FILL, false, null, null);
    }

    public Order(
            long requestId,
            JobKind kind,
            @Nullable Location location,
            long asOf,
            boolean withHistory,
            Span span,
            long schedule,
            RestoreMode mode,
            boolean acceptsIncomplete,
            @Nullable Renaming renaming,
            @Nullable ImportedFile file) {
        this(
                requestId,
                kind,
                location,
                asOf,
                withHistory,
                span,
                schedule,
                mode,
                acceptsIncomplete,
                renaming,
                file,
                null);
    }

    public static Order rejoining(long requestId, Location collection, boolean acceptsIncomplete, @Nullable Fork fork) {
        return new Order(
                requestId,
                JobKind.RESTORE,
                collection,
                JobCalls.NEWEST,
                false,
                Span.ALL,
                BY_OPERATOR,
                RestoreMode.REJOIN,
                acceptsIncomplete,
                null,
                null,
                fork);
    }

    /** What a former source's order becomes once it has its successor's keys. */
    public Order following(Fork from) {
        return new Order(
                requestId,
                kind,
                location,
                asOf,
                withHistory,
                span,
                schedule,
                RestoreMode.FOLLOW,
                acceptsIncomplete,
                renaming,
                file,
                from);
    }

    public static Order importing(long requestId, Span span, ImportedFile file) {
        return new Order(
                requestId,
                JobKind.IMPORT,
                null,
                JobCalls.NEWEST,
                false,
                span,
                BY_OPERATOR,
                RestoreMode.FILL,
                false,
                null,
                file);
    }

    public static Order fingerprinting(long requestId, long asOf, Span span) {
        return new Order(requestId, JobKind.FINGERPRINT, null, asOf, false, span, BY_OPERATOR);
    }

    public Order within(Span part) {
        return new Order(
                requestId,
                kind,
                location,
                asOf,
                withHistory,
                part,
                schedule,
                mode,
                acceptsIncomplete,
                renaming,
                file,
                fork);
    }

    public static Order scheduled(long schedule, JobKind kind, Location location) {
        return new Order(0, kind, location, JobCalls.NEWEST, false, Span.ALL, schedule);
    }

    /** The job that records the cluster's fingerprint for this backup, if one is wanted. */
    public Optional<Order> fingerprintAt(long timestamp) {
        boolean wanted =
                kind.isBackup() && collection().fingerprinted() && (kind == JobKind.FULL || schedule == BY_OPERATOR);
        return wanted
                ? Optional.of(
                        new Order(requestId, JobKind.FINGERPRINT, location, timestamp, false, Span.ALL, BY_OPERATOR))
                : Optional.empty();
    }

    Order withKeyFile(String path) {
        return new Order(
                requestId,
                kind,
                collection().withKeyFile(path),
                asOf,
                withHistory,
                span,
                schedule,
                mode,
                acceptsIncomplete,
                renaming,
                file,
                fork);
    }

    /** Whether it is the standby that a former source has become. */
    public boolean hasRejoined() {
        return mode == RestoreMode.FOLLOW && fork != null;
    }

    public boolean restoresAllKeys() {
        return kind == JobKind.RESTORE && span.equals(Span.ALL);
    }

    public Location collection() {
        if (location == null) {
            throw Invariants.broken("a " + kind + " job has no collection");
        }
        return location;
    }
}
