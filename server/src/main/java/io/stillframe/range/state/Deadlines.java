package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * All that one write's timestamp decides about expiry. A transaction's part is evaluated at its prepare and commits later,
 * so this also notes the first timestamp at which anything would have been decided otherwise.
 */
final class Deadlines {
    private final long timestamp;
    private long validBefore = Long.MAX_VALUE;
    private @Nullable Map<Key, Lifetime> moving;

    Deadlines(long timestamp) {
        this.timestamp = timestamp;
    }

    long validBefore() {
        return validBefore;
    }

    /** The lifetimes that count from the write's timestamp. */
    Map<Key, Lifetime> moving() {
        return moving == null ? Map.of() : moving;
    }

    /** An expired version and a collected one look alike, since each replica collects at its own pace. */
    Version judge(Version stored) {
        return hasPassed(stored.expires()) ? Version.absent(stored.key()) : stored;
    }

    /** The lifetime must not be {@link Lifetime#KEPT}. If it is over already, the version is a delete. */
    Version newVersion(Key key, byte @Nullable [] value, Lifetime lifetime) {
        if (value != null && lifetime.kind() == Lifetime.Kind.MILLIS) {
            moving = moving == null ? new HashMap<>() : moving;
            moving.put(key, lifetime);
            return new Version(key, timestamp, value, lifetime.deadlineFrom(timestamp));
        }
        if (moving != null) {
            moving.remove(key);
        }
        long expires = lifetime.deadlineFrom(timestamp);
        return value == null || hasPassed(expires)
                ? new Version(key, timestamp, null)
                : new Version(key, timestamp, value, expires);
    }

    /** Of a key's present version, be it stored or new. */
    Lifetime lifetimeOf(Key key, long expires) {
        return moving().getOrDefault(key, Lifetime.ofDeadline(expires));
    }

    boolean allows(Step.Expire step, Lifetime present) {
        return switch (step.only()) {
            case ALWAYS -> true;
            case IF_UNLIMITED -> present.isUnlimited();
            case IF_LIMITED -> !present.isUnlimited();
            case IF_LATER -> compare(step.lifetime(), present) > 0;
            case IF_SOONER -> compare(step.lifetime(), present) < 0;
            case IF_LIMITED_AND_SOONER -> !present.isUnlimited() && compare(step.lifetime(), present) < 0;
        };
    }

    private int compare(Lifetime one, Lifetime other) {
        if (one.isUnlimited() || other.isUnlimited()) {
            return Boolean.compare(one.isUnlimited(), other.isUnlimited());
        }
        long lead = one.deadlineFrom(timestamp) - other.deadlineFrom(timestamp);
        if (one.kind() != other.kind()) {
            long fixed = (one.kind() == Lifetime.Kind.UNTIL ? one : other).amount();
            Lifetime running = one.kind() == Lifetime.Kind.UNTIL ? other : one;
            if (running.deadlineFrom(timestamp) <= fixed) {
                validBefore = Math.min(validBefore, Math.max(timestamp + 1, whenItReaches(running, fixed)));
            }
        }
        return Long.signum(lead);
    }

    /** The first timestamp from which a lifetime in milliseconds lasts to the deadline. Far deadlines are not in nanoseconds. */
    private static long whenItReaches(Lifetime running, long deadline) {
        long millis = Lifetime.epochMillisOf(deadline);
        return TimeUnit.NANOSECONDS.convert(
                Duration.ofMillis(millis - running.amount()).plusNanos(deadline - Lifetime.deadlineAtMillis(millis)));
    }

    private boolean hasPassed(long expires) {
        if (expires > timestamp) {
            validBefore = Math.min(validBefore, expires);
        }
        return Version.hasExpired(expires, timestamp);
    }
}
