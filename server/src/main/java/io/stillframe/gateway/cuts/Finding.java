package io.stillframe.gateway.cuts;

import io.stillframe.gateway.cuts.Topic.Kind;
import java.util.List;
import java.util.Set;

/** What an inquiry has found, and who can tell whether a new connection repeats a transaction that has ended. */
public record Finding(Suspicion suspicion, List<Witness> witnesses) {
    /** Another node's process, with such transactions of the sender. One that {@code hasLeft} gave its prints to the keepers. */
    public record Witness(int node, long run, Set<Kind> kinds, boolean hasLeft) {}
}
