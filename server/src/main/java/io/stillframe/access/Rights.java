package io.stillframe.access;

import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a named user may do. An objection goes on from "user NAME ", and names only keys that the user has sent. */
record Rights(Role role, KeySet readable, KeySet writable) {
    /** Their answers have no keys, or none once {@link KeyRedactor} has dealt with them. */
    private static final Set<String> CALLS_OF_ALL_CLIENTS = Set.of(
            "Describe",
            "FindBirth",
            "FindLeaders",
            "FindNodes",
            "FindOrigin",
            "FindSuccessor",
            "ListUnsettled",
            "Locate",
            "Now",
            "NowIn",
            "TopKeys",
            "WhySlow");

    static Rights of(User user) {
        if (user.admin()) {
            return new Rights(Role.ADMIN, KeySet.ALL, KeySet.ALL);
        }
        return new Rights(
                user.write().isEmpty() ? Role.READ : Role.WRITE,
                new KeySet(Stream.concat(user.read().stream(), user.write().stream())),
                new KeySet(user.write().stream()));
    }

    boolean isConfined() {
        return !readable.isAll();
    }

    @Nullable
    String objectionTo(Request request) {
        return switch (request) {
            case Request.Get get -> objectionToReading(get.keys());
            case Request.Scan scan -> objectionToReading(scan.span());
            case Request.Attempt attempt -> objectionTo(attempt.write());
            case Request.Time time -> time.ofCluster() ? objectionToReading(Set.of(time.routingKey())) : null;
            default -> "may not make this request";
        };
    }

    @Nullable
    String objectionTo(Call<?> call) {
        if (call instanceof ReadChanges changes) {
            return objectionToReading(changes.span());
        }
        return !isConfined() || CALLS_OF_ALL_CLIENTS.contains(call.getClass().getSimpleName())
                ? null
                : "may not read all keys, which this needs";
    }

    @Nullable
    String objectionTo(Write write) {
        for (Step step : write.steps()) {
            boolean reads = step instanceof Step.ReadOnly;
            if (!(reads ? readable : writable).contains(step.key())) {
                return "may not %s '%s'".formatted(reads ? "read" : "write", step.key());
            }
        }
        for (Scanned scan : write.scans()) {
            if (!readable.contains(scan.span())) {
                return objectionToReading(scan.span());
            }
        }
        return objectionToReading(
                write.conditions().stream().map(Condition::key).toList());
    }

    private @Nullable String objectionToReading(Iterable<Key> keys) {
        for (Key key : keys) {
            if (!readable.contains(key)) {
                return "may not read '" + key + "'";
            }
        }
        return null;
    }

    private @Nullable String objectionToReading(Span span) {
        return readable.contains(span)
                ? null
                : "may not read all keys of " + span + "; stay within one of its prefixes";
    }
}
