package io.stillframe.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rules that a request must meet wherever its keys lie. Clients check to fail early, and nodes check because they
 * cannot trust clients. A check throws {@link StillframeException}, or returns roughly the request's size in bytes.
 */
public final class Validation {
    /** Counted for each key, so that a request of many tiny keys cannot outgrow a frame once it is encoded. */
    private static final int BYTES_PER_KEY = 16;

    /** No list in a valid request is longer. */
    static final int KEYS_MAX = Limits.REQUEST_BYTES_MAX / BYTES_PER_KEY;

    private Validation() {}

    public static int check(Request request) {
        return switch (request) {
            case Request.Get get -> checkGet(get);
            case Request.Attempt attempt -> checkAttempt(attempt);
            case Request.Scan scan -> checkScan(scan);
            case Request.Time time -> checkBound(time.routingKey());
            case Request.Fence fence -> checkJob(fence.job(), checkSpan(fence.span()));
            case Request.Load load -> checkJob(load.job(), checkRows(load.rows()));
            case Request.Supply supply ->
                checkSpan(supply.span()) + (supply.rows().isEmpty() ? 0 : checkRows(supply.rows()));
            case Request.TakeBack back -> checkJob(back.job(), checkSpan(back.span()));
            case Request.Discard discard -> checkJob(discard.job(), checkSpan(discard.span()));
            case Request.Unfence unfence -> checkJob(unfence.job(), checkSpan(unfence.span()));
            case Request.Prepare prepare -> checkKey(prepare.anchor()) + check(prepare.part());
            case Request.Resolve resolve -> checkSpan(resolve.span()) + checkKeys(resolve.wanted());
            case Request.HoldSpan hold -> checkKey(hold.anchor()) + checkSpan(hold.span());
            case Request.Inquire inquire -> checkKey(inquire.routingKey());
        };
    }

    public static int check(Write write) {
        require(!write.steps().isEmpty() || !write.conditions().isEmpty(), "a write must name at least one key");
        require(write.deadline() > 0, "a deadline is a timestamp, which is a positive integer");
        require(
                write.anchor() == null || write.anyKey(write.routingKey()::equals),
                "a write's anchor must be one of its keys");
        long bytes = 0;
        for (Condition condition : write.conditions()) {
            bytes += checkKey(condition.key());
        }
        for (Step step : write.steps()) {
            bytes += checkKey(step.key());
            if (step instanceof Step.Set set) {
                require(
                        set.when() != Step.When.IF_EQUAL || set.expected() != null,
                        "IF_EQUAL needs a value to compare");
                bytes += checkValue(set.value()) + checkValue(set.expected()) + checkLifetime(set.lifetime());
                require(set.value() != null || set.lifetime().isUnlimited(), "a delete has no lifetime");
            } else if (step instanceof Step.Expire expire) {
                require(expire.lifetime().kind() != Lifetime.Kind.KEPT, "only a put can keep a deadline");
                bytes += checkLifetime(expire.lifetime());
            } else if (step instanceof Step.Append append) {
                bytes += checkValue(append.suffix());
            }
        }
        if (write.crossesGroups()) {
            bytes += checkScans(write.scans());
            checkTransaction(write.conditions().size() + write.steps().size(), bytes);
        }
        return checkTotal(bytes);
    }

    /** Only clients check this.  */
    public static void checkWatches(Write write) {
        for (Condition condition : write.conditions()) {
            if (condition instanceof Condition.UnchangedSince(Key key, long since) && since <= 0) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        ("UnchangedSince needs the time at which '%s' was read, and %d is none. Read it with snapshot(keys)"
                                        + " and pass unchanged(), or use HasVersion(key, 0) if it need only be absent")
                                .formatted(key, since));
            }
        }
    }

    public static int keyCount(Request request) {
        return switch (request) {
            case Request.Get get -> get.keys().size();
            case Request.Attempt attempt ->
                attempt.write().conditions().size() + attempt.write().steps().size();
            case Request.Load load -> load.rows().size();
            case Request.Supply supply -> Math.max(1, supply.rows().size());
            case Request.Scan unused -> 1;
            case Request.Time unused -> 1;
            case Request.Fence unused -> 1;
            case Request.Discard unused -> 1;
            case Request.TakeBack unused -> 1;
            case Request.Unfence unused -> 1;
            case Request.Prepare prepare ->
                prepare.part().conditions().size() + prepare.part().steps().size();
            case Request.Resolve resolve -> Math.max(1, resolve.wanted().size());
            case Request.Inquire unused -> 1;
            case Request.HoldSpan unused -> 1;
        };
    }

    public static int checkKey(Key key) {
        require(!key.isEmpty(), "a key must have at least one byte");
        return checkSize("a key", key.length(), Limits.KEY_BYTES_MAX) + BYTES_PER_KEY;
    }

    public static int checkSpan(Span span) {
        int bytes = checkBound(span.start()) + checkBound(span.end());
        require(span.endsAfter(span.start()), "a span must end after its start");
        return bytes;
    }

    /** Takes the key and value bytes that a read has found so far. */
    public static void checkReply(long bytes) {
        if (bytes > Limits.REQUEST_BYTES_MAX) {
            throw new StillframeException(ErrorCode.TOOLARGE, "the reply would exceed 16 MiB; read fewer keys at once");
        }
    }

    private static int checkGet(Request.Get get) {
        require(!get.keys().isEmpty(), "a read must name at least one key");
        checkTimestamp(get.asOf());
        return checkKeys(get.keys());
    }

    private static int checkKeys(List<Key> keys) {
        long bytes = 0;
        for (Key key : keys) {
            bytes += checkKey(key);
        }
        return checkTotal(bytes);
    }

    private static int checkAttempt(Request.Attempt attempt) {
        checkTimestamp(attempt.issuedAt());
        checkTimestamp(attempt.after());
        Write write = attempt.write();
        int keys = write.steps().size() + write.conditions().size();
        require(attempt.follows().length <= keys, "a write may follow at most one other for each of its keys");
        return check(write);
    }

    private static int checkScan(Request.Scan scan) {
        require(scan.limit() > 0, "a scan's limit must be at least 1");
        if (scan.listsVersions()) {
            checkKey(scan.routingKey());
            checkTimestamp(scan.after());
            require(scan.span().end().equals(scan.routingKey().next()), "only a restore scans history of several keys");
        }
        require(scan.undoTo() == 0 || scan.restoreJob() != Request.NO_JOB, "only a restore undoes writes");
        checkTimestamp(scan.undoTo());
        checkTimestamp(scan.asOf());
        return checkSpan(scan.span());
    }

    private static int checkRows(List<Version> rows) {
        require(!rows.isEmpty(), "a load must have at least one row");
        long bytes = 0;
        Key previous = Key.EMPTY;
        for (Version row : rows) {
            bytes += checkKey(row.key()) + checkValue(row.value());
            require(previous.isBefore(row.key()), "a load's rows must be in key order, without repeats");
            previous = row.key();
        }
        return checkTotal(bytes);
    }

    private static long checkScans(List<Scanned> scans) {
        if (scans.size() > Limits.TRANSACTION_SCANS_MAX) {
            throw new StillframeException(
                    ErrorCode.TOOLARGE,
                    "a transaction that writes may scan at most " + Limits.TRANSACTION_SCANS_MAX + " spans");
        }
        long bytes = 0;
        for (Scanned scan : scans) {
            require(scan.timestamp() > 0, "a condition on a span needs the time at which that was read");
            bytes += checkSpan(scan.span()) + BYTES_PER_KEY;
        }
        return bytes;
    }

    private static void checkTransaction(int keys, long bytes) {
        if (keys > Limits.TRANSACTION_KEYS_MAX || bytes > Limits.TRANSACTION_BYTES_MAX) {
            throw new StillframeException(
                    ErrorCode.TOOLARGE,
                    ("a write of %d keys and %d bytes is over the limit of %d keys and %d bytes;"
                                    + " divide it, or start all its keys with the same {tag}")
                            .formatted(keys, bytes, Limits.TRANSACTION_KEYS_MAX, Limits.TRANSACTION_BYTES_MAX));
        }
    }

    /** A bound may be the successor of the longest key, which is one byte longer. */
    private static int checkBound(Key bound) {
        return checkSize("a span's bound", bound.length(), Limits.KEY_BYTES_MAX + 1);
    }

    private static int checkValue(byte @Nullable [] value) {
        return value == null ? 0 : checkSize("a value", value.length, Limits.VALUE_BYTES_MAX);
    }

    private static int checkLifetime(Lifetime lifetime) {
        require(lifetime.isValid(), "a lifetime must be positive, and under three million years");
        return lifetime.isUnlimited() ? 0 : BYTES_PER_KEY;
    }

    private static int checkTotal(long bytes) {
        return checkSize("a request", bytes, Limits.REQUEST_BYTES_MAX);
    }

    private static int checkSize(String what, long bytes, int bytesMax) {
        if (bytes > bytesMax) {
            throw new StillframeException(
                    ErrorCode.TOOLARGE, "%s of %d bytes is over the limit of %d".formatted(what, bytes, bytesMax));
        }
        return (int) bytes;
    }

    private static int checkJob(long job, int bytes) {
        require(job != Request.NO_JOB, "a restore request must name its job");
        return bytes;
    }

    private static void checkTimestamp(long timestamp) {
        require(timestamp >= 0, "a timestamp cannot be negative");
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new StillframeException(ErrorCode.ERR, rule);
        }
    }
}
