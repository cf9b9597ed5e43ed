package io.stillframe.gateway.cuts;

import io.stillframe.gateway.cuts.Topic.Kind;
import java.util.List;
import java.util.Set;

/**
 * What an inquiry has found, and who can tell whether a new connection repeats a transaction that has ended.
 *
 * @param isBlind whether the cluster has taken another's place, and does not even know which libraries made transactions there
 */
public record Finding(Suspicion suspicion, List<Witness> witnesses, boolean isBlind) {
    static final Finding BLIND = new Finding(Suspicion.UNLIMITED, List.of(), true);

    /** Another node's process, with such transactions of the sender. One that {@code hasLeft} gave its prints to the keepers. */
    public record Witness(int node, long run, Set<Kind> kinds, boolean hasLeft) {}
}
