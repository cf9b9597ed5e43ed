package io.stillframe.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks one node whether its own replicas of these keys' ranges know of a leader. It asks nobody else. */
public record FindLeaders(List<Key> keys) implements Call<FindLeaders.Reply> {
    public FindLeaders {
        keys = List.copyOf(keys);
    }

    /**
     * For each key in turn, its range's leader and that leader's term. Both are 0 if the node knows of none.
     *
     * @param leaders null from version 0.6.0 and before
     */
    public record Reply(List<Long> terms, @Nullable List<Integer> leaders) {}
}
