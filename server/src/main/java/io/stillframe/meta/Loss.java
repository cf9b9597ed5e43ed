package io.stillframe.meta;

import io.stillframe.protocol.Call;
import java.util.List;

/**
 * What the remaining nodes, all of which have answered, know of those that are lost.
 *
 * @param view the newest members and settings that any of them has
 * @param lost the nodes that were named, and those that have been removed or replaced
 * @param awaited whether some rebooted node waits for the word of one of those
 * @param banned whether every remaining node keeps all of those out
 * @param silentNanos for how long none of them has heard a lost node
 * @param mayKeepTime whether the lost nodes may be half of a timeline or more, and so never find themselves cut off
 * @param settingsVersion the lowest among them
 */
public record Loss(
        ClusterView view,
        List<Integer> lost,
        List<Integer> survivors,
        boolean awaited,
        boolean banned,
        long silentNanos,
        boolean mayKeepTime,
        long settingsVersion) {

    /** Asks any node. It needs no metadata leader. With {@code ban}, every remaining node first bans the lost for good. */
    public record SurveyLoss(List<Integer> named, boolean ban) implements Call<Loss> {}

    /** Has the metadata leader note that banned nodes are removed. */
    public record RemoveBanned(List<Integer> nodes) implements Call<Call.Ok> {}
}
