package io.stillframe.meta;

import java.util.List;
import java.util.stream.Collectors;

/** Words a wait that only the missing nodes, or an operator, can end. */
public final class PeerWait {
    private PeerWait() {}

    /** Follows "waiting for". */
    public static String describe(List<Integer> awaited) {
        String ids = awaited.stream().map(String::valueOf).collect(Collectors.joining(", "));
        return awaited.size() == 1
                ? ("node %s to confirm that its disk is not old. Start node %s or, if that is gone for good, run"
                                + " `stillframe node lost %s`")
                        .formatted(ids, ids, ids)
                : ("nodes %s to confirm that its disk is not old. Start them, and run `stillframe node lost ID` for any"
                                + " that is gone for good")
                        .formatted(ids);
    }

    /** Follows a node's name. */
    public static String warning(List<Integer> awaited) {
        return "has replicas that are waiting for " + describe(awaited);
    }
}
