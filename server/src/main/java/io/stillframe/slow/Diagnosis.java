package io.stillframe.slow;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.stillframe.access.NamesKeys;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's slowest requests waited for. All shares are of those requests' whole time.
 *
 * @param seconds how far back the nodes' records went
 * @param causes the largest first
 * @param jobs those that ran meanwhile
 * @param slowest the slowest first, and a few from any one second of a node
 */
public record Diagnosis(
        double seconds,
        long requests,
        long slowRequests,
        double slowMeanMillis,
        List<Finding> causes,
        double backupShare,
        List<String> jobs,
        List<SlowRequest> slowest,
        List<SlowCalls.Unasked> unasked)
        implements NamesKeys {
    public static final Duration SINCE_MAX = History.LENGTH;

    static final int SLOWEST_MAX = 100;

    /** The remark names no key. */
    public record Finding(Cause cause, double share, List<Place> places, String remark) {
        @JsonProperty(access = JsonProperty.Access.READ_ONLY)
        public String detail() {
            return places.stream().map(Place::describe).distinct().collect(Collectors.joining(", ")) + ": " + remark;
        }
    }

    /** Where requests waited, and for which key or followers. */
    public record Place(int node, @Nullable Key key, List<Integer> followers, double share) {
        String describe() {
            String awaited = followers.stream().map(String::valueOf).collect(Collectors.joining(" or "));
            return (key == null ? "" : "key '" + key + "' on ") + "node " + node
                    + (awaited.isEmpty() ? "" : " for node " + awaited);
        }

        Place showingOnly(Predicate<Key> readable) {
            return key == null || readable.test(key) ? this : new Place(node, null, followers, share);
        }
    }

    @Override
    public Diagnosis showingOnly(Predicate<Key> readable) {
        return new Diagnosis(
                seconds,
                requests,
                slowRequests,
                slowMeanMillis,
                causes.stream()
                        .map(found -> new Finding(
                                found.cause(),
                                found.share(),
                                found.places().stream()
                                        .map(place -> place.showingOnly(readable))
                                        .toList(),
                                found.remark()))
                        .toList(),
                backupShare,
                jobs,
                slowest.stream().map(request -> request.showingOnly(readable)).toList(),
                unasked);
    }
}
