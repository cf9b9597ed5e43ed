package io.stillframe.meta.leader;

import io.stillframe.environment.Release;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Internal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows which nodes have saved which settings, and keeps {@link Settings#witnesses} in step with the members. */
final class Witnesses {
    private final Cluster cluster;
    private final Leader leader;
    private final Map<Integer, Long> savedVersions = new HashMap<>();

    Witnesses(Cluster cluster, Leader leader) {
        this.cluster = cluster;
        this.leader = leader;
    }

    void hear(Internal.Report report) {
        savedVersions.put(report.node(), report.settingsVersion());
    }

    /** An earlier set stays listed for as long as a node could renew its rights from it. */
    void review() {
        Settings settings = leader.settings();
        if (settings.users().isEmpty() || !cluster.hasReached(Release.V0_7_1)) {
            return;
        }
        List<Integer> present = present();
        List<List<Integer>> sets = new ArrayList<>(settings.witnesses());
        if (sets.isEmpty() || !sets.getLast().equals(present)) {
            sets.remove(present);
            sets.add(present);
        } else {
            sets.subList(0, sets.size() - 1).removeIf(set -> passesOn(set, settings.version()));
        }
        if (!sets.equals(settings.witnesses())) {
            leader.change(settings.withWitnesses(List.copyOf(sets)));
        }
    }

    /** The nodes that may be running without that version. */
    List<Integer> lacking(long version) {
        return present().stream().filter(node -> !hasSaved(node, version)).toList();
    }

    /** Whether no node that can serve data can renew its rights without learning of that version. */
    boolean passOn(long version) {
        return passesOn(present(), version)
                && leader.settings().witnesses().stream().allMatch(set -> passesOn(set, version));
    }

    /** Removed nodes never answer, and may be half of a set. Without another node they can serve no range. */
    private boolean passesOn(List<Integer> set, long version) {
        return 2 * set.stream().filter(node -> hasSaved(node, version)).count() > set.size()
                || leader.members.all().stream()
                        .filter(this::mayServe)
                        .allMatch(member -> hasSaved(member.id(), version));
    }

    private boolean mayServe(Member member) {
        return member.state() == NodeStatus.State.REPLACED
                ? !leader.catalog.directory().holdings(member.id()).rangeIds().isEmpty()
                : member.state().mayReturn();
    }

    private boolean hasSaved(int node, long version) {
        return savedVersions.getOrDefault(node, 0L) >= version;
    }

    private List<Integer> present() {
        return leader.members.all().stream()
                .filter(member -> member.state().mayReturn())
                .map(Member::id)
                .sorted()
                .toList();
    }
}
