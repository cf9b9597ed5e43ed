package io.stillframe.meta.placement;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** What the directory has on one node, kept up to date so that nobody needs to scan all ranges for it. */
public final class Holdings {
    private final SortedSet<Long> rangeIds = new TreeSet<>();
    private final Map<Integer, Integer> sharedWith = new HashMap<>();
    private long digest;
    int dataReplicas;
    long replicaLoad;
    int leases;
    long leaseLoad;

    /** A range's share of a digest. Digests are sums, so that they can be kept up as replicas come and go. */
    public static long digestOf(long rangeId) {
        return new SplittableRandom(rangeId).nextLong();
    }

    /** The ranges that list the node as a member, the metadata group included. */
    public SortedSet<Long> rangeIds() {
        return Collections.unmodifiableSortedSet(rangeIds);
    }

    public long digest() {
        return digest;
    }

    public int leases() {
        return leases;
    }

    /** How many ranges of keys have both this node and the other as members. */
    int sharedWith(int other) {
        return sharedWith.getOrDefault(other, 0);
    }

    void add(int node, DirectoryEntry state) {
        rangeIds.add(state.id());
        count(node, state, 1);
    }

    void remove(int node, DirectoryEntry state) {
        rangeIds.remove(state.id());
        count(node, state, -1);
    }

    private void count(int node, DirectoryEntry state, int sign) {
        digest += sign * digestOf(state.id());
        if (!state.range().holdsKeys()) {
            return;
        }
        dataReplicas += sign;
        for (int member : state.range().members()) {
            sharedWith.merge(member, sign, (count, change) -> count + change == 0 ? null : count + change);
        }
        countLoad(node, state, sign);
    }

    void countLoad(int node, DirectoryEntry state, int sign) {
        if (!state.range().holdsKeys()) {
            return;
        }
        replicaLoad += sign * state.figures().load();
        if (state.leader() == node) {
            leases += sign;
            leaseLoad += sign * state.figures().load();
        }
    }
}
