package io.stillframe.protocol;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Asks any node for the route of a key's range and of those after it, at most {@code limit} in all. */
public record Locate(Key key, int limit) implements Call<Locate.Reply> {
    public Locate {
        Objects.requireNonNull(key, "key");
    }

    /** Routes in key order, and the {@code host:port} of their members by node id. */
    public record Reply(List<Route> routes, Map<Integer, String> addresses) {}
}
