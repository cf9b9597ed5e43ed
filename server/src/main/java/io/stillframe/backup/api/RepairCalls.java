package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The operator's call for ranges that have lost their majority. The reply is what users see as JSON. */
public final class RepairCalls {

    private RepairCalls() {}

    /**
     * Takes the next step of a repair. Repeat it until the reply waits for nothing. Any node takes it, even without a
     * metadata leader.
     *
     * @param from a collection to use in place of the schedules'
     * @param destroyed the operator's word that the lost nodes will never run again
     * @param stoppedBy the caller's wall clock, in nanoseconds, when it began or was last told to wait; 0 if not given.
     *     No window ends before that
     * @param byNamedUser whether the caller is one, and so would be suspended halfway if the metadata group is rebuilt
     */
    public record RepairRanges(
            List<Integer> lost,
            @Nullable String from,
            @Nullable String keyFile,
            boolean withoutBackup,
            boolean acceptEmpty,
            boolean destroyed,
            boolean dryRun,
            long stoppedBy,
            boolean byNamedUser)
            implements Directive<RepairReport> {
        public RepairRanges(
                List<Integer> lost,
                @Nullable String from,
                @Nullable String keyFile,
                boolean withoutBackup,
                boolean acceptEmpty,
                boolean destroyed,
                boolean dryRun) {
            this(lost, from, keyFile, withoutBackup, acceptEmpty, destroyed, dryRun, 0, false);
        }

        @Override
        public String subject() {
            return "repair";
        }

        @Override
        public int decider() {
            return RECEIVER;
        }

        @Override
        public boolean toleratesCopies() {
            return true;
        }

        @Override
        public String doubt() {
            return "a step of the repair may or may not have taken effect, so run the same command again";
        }

        public RepairRanges withDryRun(boolean only) {
            return new RepairRanges(
                    lost, from, keyFile, withoutBackup, acceptEmpty, destroyed, only, stoppedBy, byNamedUser);
        }

        public RepairRanges withStoppedBy(long wallNanos) {
            return new RepairRanges(
                    lost, from, keyFile, withoutBackup, acceptEmpty, destroyed, dryRun, wallNanos, byNamedUser);
        }

        public RepairRanges withNamedUser(boolean named) {
            return new RepairRanges(
                    lost, from, keyFile, withoutBackup, acceptEmpty, destroyed, dryRun, stoppedBy, named);
        }
    }

    /**
     * The plan, or what has been done for these lost nodes, by this command or an earlier one.
     *
     * @param waitSeconds how long until the lost nodes could no longer answer
     * @param waitingFor null once there is nothing left to do
     */
    public record RepairReport(
            List<Integer> lost,
            List<RepairedSpan> spans,
            List<CutTransaction> transactions,
            List<CutRestore> restores,
            List<String> notes,
            long waitSeconds,
            @Nullable String waitingFor) {}

    /**
     * Writes of these keys from before the repair may be lost if they are stamped above {@code exactThrough}, and not above
     * {@code lostUntil}.
     *
     * @param lostUntil 0 until it has been repaired; then {@code openedAt} or {@link #UNKNOWN}
     * @param openedAt every write since the repair is stamped above this; 0 until then, and from version 0.7.0
     * @param historyFrom the keys cannot be read as of an earlier time; 0 if that has not changed
     * @param node the one that builds it
     */
    public record RepairedSpan(
            Key start,
            Key end,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long exactThrough,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long lostUntil,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long openedAt,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long historyFrom,
            Source source,
            int node) {

        /** No survivor can tell how far the lost nodes' time had come. */
        public static final long UNKNOWN = Long.MAX_VALUE;

        public Span span() {
            return new Span(start, end);
        }
    }

    public enum Source {
        SURVIVOR,
        BACKUP,
        BOTH,
        NONE;

        public static Source of(boolean survivor, boolean backup) {
            if (survivor) {
                return backup ? BOTH : SURVIVOR;
            }
            return backup ? BACKUP : NONE;
        }

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * A transaction that was unfinished, and of which only some writes may stand.
     *
     * @param timestamp 0 if it is not known to have committed
     * @param keys some of its keys, the anchor first
     */
    public record CutTransaction(
            @JsonFormat(shape = JsonFormat.Shape.STRING) long timestamp, List<Key> keys) {}

    /** A restore or an import that was not undone, and of whose rows between these keys only some may stand. */
    public record CutRestore(long job, Key start, Key end) {
        /** Only the backups tell of it, and they give no id. */
        public static final long UNKNOWN_JOB = 0;
    }
}
