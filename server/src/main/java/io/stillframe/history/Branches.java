package io.stillframe.history;

import io.stillframe.history.Branch.Cause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster's branches of history, and those of the clusters that it took keys from. Each cluster's are in order. A cluster's
 * first branch follows from its id, so one that never forked stores none.
 */
public record Branches(String cluster, List<Branch> all) {
    /** Fewer than there are tags, so that one is always free. The oldest branch is forgotten first. */
    static final int BRANCHES_MAX = 32;

    /** For how long after it took some keys of a cluster without tags it takes only timestamps that are surely its own. */
    static final Duration DOUBT = Duration.ofDays(1);

    public Branches {
        all = all.stream().anyMatch(branch -> branch.cluster().equals(cluster))
                ? List.copyOf(all)
                : Stream.concat(Stream.of(Branch.first(cluster, Cause.FOUNDING)), all.stream())
                        .toList();
    }

    public Branch current() {
        return newestOf(cluster).orElseThrow();
    }

    public Optional<Branch> find(String id) {
        return all.stream().filter(branch -> branch.id().equals(id)).findFirst();
    }

    public List<Branch> unopened() {
        return of(cluster)
                .filter(branch -> branch.openedAt() == Branch.UNOPENED)
                .toList();
    }

    public Stream<Branch> own() {
        return of(cluster);
    }

    /** The last by that time. */
    public Optional<Birth> birthBy(long timestamp) {
        return lastRestoreBy(timestamp)
                .flatMap(born ->
                        parentOf(born).map(parent -> new Birth(parent.cluster(), born.forkedAt(), born.openedAt())));
    }

    /** The time of the last birth by then, or 0. */
    public long bornBy(long timestamp) {
        return lastRestoreBy(timestamp).map(Branch::openedAt).orElse(0L);
    }

    public boolean hasRepairBy(long timestamp) {
        return own().anyMatch(branch -> branch.cause() == Cause.REPAIR && branch.openedAt() <= timestamp);
    }

    /** The present branch, and those whose states it continues, newest first and as far as they are remembered. */
    public List<Branch> ancestry() {
        return Stream.iterate(Optional.of(current()), Optional::isPresent, branch -> branch.flatMap(this::continuedBy))
                .limit(all.size())
                .map(Optional::orElseThrow)
                .toList();
    }

    /** The other clusters that this one has forked from. */
    public Set<String> sources() {
        return all.stream()
                .filter(parent -> !parent.cluster().equals(cluster)
                        && own().anyMatch(child -> parent.id().equals(child.parent())))
                .map(Branch::cluster)
                .collect(Collectors.toSet());
    }

    /** Each replaces the one with its id, if there is one. */
    public Branches with(List<Branch> news) {
        List<Branch> next = new ArrayList<>(all);
        for (Branch branch : news) {
            int place = next.stream().map(Branch::id).toList().indexOf(branch.id());
            if (place < 0) {
                next.add(branch);
            } else {
                next.set(place, branch);
            }
        }
        Branch current = new Branches(cluster, next).current();
        while (next.size() > BRANCHES_MAX) {
            next.remove(next.getFirst().equals(current) ? 1 : 0);
        }
        return new Branches(cluster, next);
    }

    /** With what this cluster's own backup remembers. That comes first, since all that it lacks began later. */
    public Branches recalling(List<Branch> saved) {
        Branches earlier = new Branches(cluster, saved);
        if (earlier.own().allMatch(branch -> find(branch.id()).isPresent())) {
            return this;
        }
        String last = earlier.current().id();
        List<Branch> later = new ArrayList<>();
        for (Branch branch : all) {
            if (earlier.find(branch.id()).isEmpty()) {
                boolean skipsThem = branch.cluster().equals(cluster)
                        && branch.cause() == Cause.REPAIR
                        && earlier.find(String.valueOf(branch.parent())).isPresent();
                later.add(skipsThem ? branch.withParent(last) : branch);
            }
        }
        return earlier.with(later);
    }

    /** What there is to learn from the ledger in another cluster's backup, which is empty if that has none. */
    public List<Branch> newsOf(String source, List<Branch> saved) {
        if (saved.isEmpty() && newestOf(source).isEmpty()) {
            return List.of(Branch.first(source, Cause.UNRECORDED));
        }
        return saved.stream()
                .filter(branch -> !branch.cluster().equals(cluster) && !all.contains(branch))
                .toList();
    }

    /** What there is to learn of a cluster that was the successor before this one. If their tags are the same, this one's changes. */
    public List<Branch> newsOfRival(String rival) {
        List<Branch> news = new ArrayList<>(newsOf(rival, List.of()));
        Branches known = with(news);
        if (known.sharesItsTag()) {
            news.add(current().withTag(known.freeTag(current().id())));
        }
        return news;
    }

    /** The branch that begins once this cluster has another's keys. It keeps the present tag if no other cluster has that. */
    public Branch forkFrom(String source, long asOf, Cause cause, String id, long openedAt) {
        String parent = newestOf(source).orElseThrow().id();
        return new Branch(
                id,
                cluster,
                cause,
                parent,
                asOf,
                openedAt,
                sharesItsTag() ? freeTag(id) : current().tag());
    }

    /** The lost nodes have the present tag, and their time may have been ahead of the survivors'. */
    public Branch forkForRepair(String id) {
        return new Branch(id, cluster, Cause.REPAIR, current().id(), 0, Branch.UNOPENED, freeTag(id));
    }

    public Tags tags() {
        List<Branch> own = of(cluster).toList();
        long firstFork = own.stream()
                .filter(branch -> branch.parent() != null)
                .mapToLong(Branch::openedAt)
                .min()
                .orElse(Long.MAX_VALUE);
        long[] ownBefore = new long[Tags.COUNT];
        Arrays.fill(ownBefore, Tags.UNKNOWN);
        all.forEach(branch -> ownBefore[branch.tag()] = firstFork);
        for (int i = 0; i < own.size(); i++) {
            ownBefore[own.get(i).tag()] = i + 1 < own.size() ? own.get(i + 1).openedAt() : Long.MAX_VALUE;
        }
        // Its clients may come from branches that its backups could not list: other restores of them, or later repairs.
        if (own.stream().anyMatch(branch -> branch.cause() == Cause.RESTORE)) {
            return new Tags(current().tag(), ownBefore, firstFork, Long.MAX_VALUE);
        }
        long doubtFrom = own.stream()
                .filter(this::hasUnrecordedParent)
                .mapToLong(Branch::openedAt)
                .max()
                .orElse(0);
        return new Tags(current().tag(), ownBefore, doubtFrom, doubtFrom == 0 ? 0 : doubtFrom + DOUBT.toNanos());
    }

    private Optional<Branch> lastRestoreBy(long timestamp) {
        return own().filter(branch -> branch.cause() == Cause.RESTORE && branch.openedAt() <= timestamp)
                .reduce((_, later) -> later);
    }

    /** The parent of a partial restore gave only some keys. */
    private Optional<Branch> continuedBy(Branch child) {
        return child.cause() == Cause.PARTIAL_RESTORE
                ? of(child.cluster()).takeWhile(branch -> !branch.equals(child)).reduce((_, later) -> later)
                : parentOf(child);
    }

    private Optional<Branch> parentOf(Branch child) {
        return Optional.ofNullable(child.parent()).flatMap(this::find);
    }

    private boolean sharesItsTag() {
        int present = current().tag();
        return all.stream()
                .anyMatch(branch -> branch.tag() == present && !branch.cluster().equals(cluster));
    }

    private boolean hasUnrecordedParent(Branch child) {
        return all.stream()
                .anyMatch(branch ->
                        branch.cause() == Cause.UNRECORDED && branch.id().equals(child.parent()));
    }

    private int freeTag(String id) {
        return Tags.pick(id, tag -> all.stream().noneMatch(branch -> branch.tag() == tag));
    }

    private Optional<Branch> newestOf(String owner) {
        return of(owner).reduce((_, later) -> later);
    }

    private Stream<Branch> of(String owner) {
        return all.stream().filter(branch -> branch.cluster().equals(owner));
    }
}
