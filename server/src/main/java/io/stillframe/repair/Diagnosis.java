package io.stillframe.repair;

import static java.util.Objects.requireNonNull;

import io.stillframe.audit.SpanSet;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.RepairPort.FenceSeen;
import io.stillframe.range.RepairPort.Findings;
import io.stillframe.range.RepairPort.ReplicaSeen;
import io.stillframe.range.RepairPort.RoleSeen;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the remaining nodes' replicas show: which keys are served, which will be, and which never can be again. */
final class Diagnosis {

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Comparator<ReplicaSeen> BY_LOG =
            Comparator.comparingLong(ReplicaSeen::lastTerm).thenComparingLong(ReplicaSeen::lastIndex);

    /** Of two replicas that overlap, the one that knows more comes first. No two are equal. */
    private static final Comparator<ReplicaSeen> NEWEST_FIRST = Comparator.<ReplicaSeen>comparingLong(
                    replica -> replica.range().generation())
            .thenComparing(BY_LOG)
            .thenComparingLong(ReplicaSeen::sealedAt)
            .thenComparingInt(ReplicaSeen::node)
            .reversed();

    record ExamineReplicas(List<Span> spans, List<Long> rangeIds) implements Call<Findings> {}

    final List<Findings> findings;
    private final List<Integer> lost;
    private final Map<Long, List<ReplicaSeen>> byRange;
    private final Map<Integer, Set<Long>> buried = new HashMap<>();

    /** Nothing was asked about the keys that were served at first, so they must not pass for lost. */
    private final List<Span> asked;

    private Diagnosis(List<Findings> findings, List<Integer> lost, List<Span> asked) {
        this.asked = asked;
        this.findings = findings;
        this.lost = lost;
        byRange = findings.stream()
                .flatMap(node -> node.remnants().stream())
                .sorted(NEWEST_FIRST)
                .collect(Collectors.groupingBy(replica -> replica.range().id(), TreeMap::new, Collectors.toList()));
        findings.forEach(node -> buried.put(node.node(), Set.copyOf(node.buried())));
    }

    /** Asks three times, so that only the replicas of keys without a leaseholder are listed. */
    static CompletableFuture<Diagnosis> take(Cluster cluster, List<Integer> survivors, List<Integer> lost) {
        Function<ExamineReplicas, CompletableFuture<List<Findings>>> askAll = call -> Futures.all(survivors.stream()
                        .map(node -> cluster.call(node, call, TIMEOUT))
                        .toList())
                .thenApply(answers -> {
                    if (!answers.stream().map(Findings::node).toList().equals(survivors)) {
                        throw new StillframeException(
                                ErrorCode.UNAVAILABLE, "a node has answered at another's address");
                    }
                    return answers;
                });
        return askAll.apply(new ExamineReplicas(List.of(), List.of())).thenCompose(first -> {
            List<Span> asked = unservedOf(List.of(Span.ALL), first);
            return askAll.apply(new ExamineReplicas(asked, List.of()))
                    .thenCompose(second -> askAll.apply(new ExamineReplicas(
                            asked, List.copyOf(new Diagnosis(second, lost, asked).byRange.keySet()))))
                    .thenApply(third -> new Diagnosis(third, lost, asked));
        });
    }

    private static List<Span> unservedOf(List<Span> spans, List<Findings> findings) {
        SpanSet rest = new SpanSet(spans);
        findings.forEach(node -> node.served().forEach(rest::remove));
        return rest.spans();
    }

    List<Span> unserved() {
        return unservedOf(asked, findings);
    }

    /** The keys that are not dead, but whose transactions no leaseholder has named. */
    List<Span> unexamined() {
        SpanSet rest = new SpanSet(unservedOf(List.of(Span.ALL), findings));
        dead().forEach(rest::remove);
        return rest.spans();
    }

    /** The keys whose newest known range can elect no leader, or that no replica claims. Adjacent spans are joined. */
    List<Span> dead() {
        SpanSet rest = new SpanSet(unserved());
        List<Span> dead = new ArrayList<>();
        for (ReplicaSeen replica : ofKeys()) {
            boolean lives = lives(replica);
            if (!lives) {
                dead.addAll(rest.within(replica.range().span()));
            }
            if (!lives || fellowsOf(replica).getFirst().equals(replica)) {
                rest.remove(replica.range().span());
            }
        }
        List<Span> joined = new ArrayList<>();
        Stream.concat(dead.stream(), rest.spans().stream())
                .sorted(Comparator.comparing(Span::start))
                .forEach(span -> Span.append(joined, span));
        return joined;
    }

    /** Whether a range that an earlier repair founded has no leaseholder, while a dead replica still claims its keys. */
    boolean hasObstructedHeir() {
        List<ReplicaSeen> all = ofKeys();
        return all.stream()
                .filter(replica -> !lives(replica))
                .map(ReplicaSeen::range)
                .anyMatch(dead -> all.stream()
                        .map(ReplicaSeen::range)
                        .anyMatch(heir -> heir.generation() - dead.generation() >= RepairPlanner.GENERATION_LEAP
                                && heir.span().overlaps(dead.span())));
    }

    /** The replicas of keys without a leaseholder, newest first. */
    List<ReplicaSeen> ofKeys() {
        return byRange.values().stream()
                .flatMap(List::stream)
                .filter(replica -> replica.range().holdsKeys())
                .sorted(NEWEST_FIRST)
                .toList();
    }

    /** Newest first. */
    List<ReplicaSeen> ofMetadata() {
        return byRange.getOrDefault(RangeDescriptor.META_ID, List.of());
    }

    RoleSeen role() {
        return findings.stream().map(Findings::role).reduce(RoleSeen.NOTHING, RoleSeen::and);
    }

    List<FenceSeen> fences() {
        return findings.stream()
                .flatMap(node -> node.fences().stream())
                .distinct()
                .toList();
    }

    /** The restores and imports that the replica is in the middle of. */
    Stream<Long> loadsIn(ReplicaSeen replica) {
        return findings.stream()
                .filter(node -> node.node() == replica.node())
                .flatMap(node -> node.fences().stream())
                .filter(fence -> fence.stands()
                        && fence.token() != FenceToken.GATE
                        && fence.span().overlaps(replica.range().span()))
                .map(fence -> FenceToken.jobOf(fence.token()));
    }

    boolean hasMetadataLeader() {
        return findings.stream().anyMatch(Findings::leadsMetadata);
    }

    /** The nodes that cannot copy some range, since only a lost node could have confirmed it. */
    List<Integer> uncompared() {
        return findings.stream()
                .filter(Findings::uncompared)
                .map(Findings::node)
                .toList();
    }

    /** The nodes whose replicas do not show all that they know yet. */
    List<Integer> replaying() {
        return findings.stream().filter(Findings::replaying).map(Findings::node).toList();
    }

    long highest(ToLongFunction<Findings> figure) {
        return findings.stream().mapToLong(figure).max().orElseThrow();
    }

    boolean hasLostMetadata() {
        return ofMetadata().isEmpty() || !lives(ofMetadata().getFirst());
    }

    /** Whether the replica's range could elect a leader, or has yet to come to rest. */
    boolean lives(ReplicaSeen replica) {
        List<ReplicaSeen> fellows = fellowsOf(replica);
        return fellows.stream().anyMatch(fellow -> fellow.busy() || couldWin(fellow))
                && fellows.stream().noneMatch(this::isStillborn);
    }

    /** Whether it is damaged, and its range waits for the first copy of it, or has stalled with it. Such a range has a leader, but serves nothing. */
    boolean isStillborn(ReplicaSeen replica) {
        return replica.range().holdsKeys()
                && replica.mayLead()
                && !replica.sound()
                && (replica.voters().size() > 1 || replica.stalled())
                && fellowsOf(replica).stream()
                        .allMatch(fellow -> fellow.equals(replica) || (fellow.lastIndex() == 0 && !fellow.busy()));
    }

    private boolean couldWin(ReplicaSeen candidate) {
        return candidate.mayLead()
                && takesPart(candidate)
                && 2
                                * candidate.voters().stream()
                                        .filter(voter -> wouldVote(voter, candidate))
                                        .count()
                        > candidate.voters().size();
    }

    /** A node that has missed the range's birth votes without a replica, but one that has left the range does not. */
    private boolean wouldVote(int voter, ReplicaSeen candidate) {
        return !lost.contains(voter)
                && fellowsOf(candidate).stream()
                        .filter(fellow -> fellow.node() == voter)
                        .findFirst()
                        .map(fellow -> takesPart(fellow) && BY_LOG.compare(fellow, candidate) <= 0)
                        .orElseGet(() -> !buried.getOrDefault(voter, Set.of())
                                .contains(candidate.range().id()));
    }

    /** A restarted replica asks the voters of its own log, or those of a newer descriptor that it hears of. */
    private boolean takesPart(ReplicaSeen replica) {
        RangeDescriptor newest = fellowsOf(replica).getFirst().range();
        List<Integer> voters = newest.generation() > replica.range().generation() ? newest.voters() : replica.voters();
        return replica.admitted() || 2 * voters.stream().filter(lost::contains).count() < voters.size();
    }

    private List<ReplicaSeen> fellowsOf(ReplicaSeen replica) {
        return requireNonNull(byRange.get(replica.range().id()));
    }
}
