package io.stillframe.protocol;

import java.util.List;
import java.util.Map;

/** Asks any node for the addresses of others. */
public record FindNodes(List<Integer> ids) implements Call<FindNodes.Reply> {
    public FindNodes {
        ids = List.copyOf(ids);
    }

    /** The {@code host:port} of each node that is known. */
    public record Reply(Map<Integer, String> addresses) {}
}
