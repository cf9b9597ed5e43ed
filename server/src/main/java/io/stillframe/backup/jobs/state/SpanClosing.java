package io.stillframe.backup.jobs.state;

import java.util.OptionalLong;

/**
 * How a restore stands to its cluster's own backups, and from when its span cannot be read. A restore writes nothing at or
 * below {@code checkedAt}, and every backup that is later knows of it.
 */
public sealed interface SpanClosing {
    /** The cluster has never served, so no earlier time has a state either. No backup runs beside it. */
    record BehindGate() implements SpanClosing {}

    /** No backup runs beside it. */
    record HoldingUpBackups(long checkedAt) implements SpanClosing {}

    /** Backups go on, and still read its span, since it has yet to be fenced. */
    record Unfenced(long checkedAt) implements SpanClosing {}

    /** Backups go on without its rows, which are all stamped above {@code fencedAt}. */
    record BesideBackups(long checkedAt, long fencedAt) implements SpanClosing {}

    default boolean holdsUpBackups() {
        return this instanceof BehindGate || this instanceof HoldingUpBackups;
    }

    /** The first timestamp at which the span cannot be read, if there is one yet. */
    default OptionalLong firstClosed() {
        return switch (this) {
            case BehindGate() -> OptionalLong.of(0);
            case HoldingUpBackups(long checkedAt) -> OptionalLong.of(checkedAt + 1);
            case Unfenced _ -> OptionalLong.empty();
            case BesideBackups(long checkedAt, long fencedAt) -> OptionalLong.of(Math.max(checkedAt, fencedAt) + 1);
        };
    }

    /** The timestamp or, if that is later, the time of the restore's check. */
    default long notBeforeCheck(long timestamp) {
        return switch (this) {
            case BehindGate() -> timestamp;
            case HoldingUpBackups(long checkedAt) -> Math.max(timestamp, checkedAt);
            case Unfenced(long checkedAt) -> Math.max(timestamp, checkedAt);
            case BesideBackups(long checkedAt, long _) -> Math.max(timestamp, checkedAt);
        };
    }

    default SpanClosing fenced(long at) {
        return switch (this) {
            case BehindGate _, HoldingUpBackups _ -> this;
            case Unfenced(long checkedAt) -> new BesideBackups(checkedAt, at);
            case BesideBackups(long checkedAt, long _) -> new BesideBackups(checkedAt, at);
        };
    }
}
