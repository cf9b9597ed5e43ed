package io.stillframe.repair;

import static java.util.Objects.requireNonNull;

import io.stillframe.audit.SpanSet;
import io.stillframe.meta.Loss;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.range.RepairPort.Fate;
import io.stillframe.range.RepairPort.Founded;
import io.stillframe.range.RepairPort.Past;
import io.stillframe.range.RepairPort.Proof;
import io.stillframe.range.RepairPort.ReplicaSeen;
import io.stillframe.range.RepairPort.Restore;
import io.stillframe.range.RepairPort.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives each dead key the newest replica that has it, or else the backup, and each new range its nodes. */
final class RepairPlanner {

    /** More changes than the lost nodes can have made unseen. Clients that have heard of those must prefer the new range. */
    static final long GENERATION_LEAP = 1_000_000;

    /** The spans that one node builds at once. */
    private record Lot(@Nullable ReplicaSeen survivor, List<Span> spans) {
        boolean isBare() {
            return survivor == null || !survivor.sound();
        }
    }

    private final Diagnosis diagnosis;
    private final List<RangeDescriptor> known;
    private final List<Lot> lots = new ArrayList<>();
    private final Map<Integer, Integer> added = new HashMap<>();

    /** {@code directory} has the hints that overlap the dead spans, in key order. */
    RepairPlanner(Diagnosis diagnosis, List<RangeDescriptor> directory) {
        this.diagnosis = diagnosis;
        known = Stream.concat(directory.stream(), diagnosis.ofKeys().stream().map(ReplicaSeen::range))
                .toList();
        SpanSet rest = new SpanSet(diagnosis.dead());
        // Only its own node can stop a stillborn replica from leading, so that node builds its keys anew.
        for (ReplicaSeen replica : Stream.concat(
                        diagnosis.ofKeys().stream().filter(ReplicaSeen::sound),
                        diagnosis.ofKeys().stream().filter(diagnosis::isStillborn))
                .toList()) {
            List<Span> spans = rest.within(replica.range().span());
            if (!spans.isEmpty()) {
                lots.add(new Lot(replica, spans));
                rest.remove(replica.range().span());
            }
        }
        for (Span bounds : Stream.concat(directory.stream().map(RangeDescriptor::span), Stream.of(Span.ALL))
                .toList()) {
            rest.within(bounds).forEach(span -> lots.add(new Lot(null, List.of(span))));
            rest.remove(bounds);
        }
    }

    int rangeCount() {
        return lots.stream().mapToInt(lot -> lot.spans().size()).sum();
    }

    /** Of the survivors that it would build on, in rising order. */
    List<Long> seals() {
        return lots.stream()
                .filter(lot -> !lot.isBare())
                .flatMap(lot -> Stream.ofNullable(lot.survivor()))
                .map(ReplicaSeen::sealedAt)
                .sorted()
                .toList();
    }

    /**
     * The survivors in which damage would show too late. The first copy of a new range finds any, and the backups then take
     * over. But other survivors are gone by then, and a lone node makes no copy.
     */
    List<ReplicaSeen> worthReading(boolean aloneWithBackups) {
        List<ReplicaSeen> sound =
                diagnosis.ofKeys().stream().filter(ReplicaSeen::sound).toList();
        return lots.stream()
                .filter(lot -> !lot.isBare())
                .filter(lot -> aloneWithBackups
                        || sound.stream()
                                .anyMatch(other -> !other.equals(lot.survivor())
                                        && lot.spans().stream()
                                                .anyMatch(other.range().span()::overlaps)))
                .flatMap(lot -> Stream.ofNullable(lot.survivor()))
                .toList();
    }

    /** The rows as they would be, but for their ids. */
    List<Rebuild> preview(Loss loss, Supply supply, Past past) {
        return plan(Collections.nCopies(rangeCount(), 0L), loss, supply, past, List.of());
    }

    /** The rows, for as many ids as there are ranges. */
    List<Rebuild> plan(List<Long> ids, Loss loss, Supply supply, Past past, List<Integer> lost) {
        List<Member> remaining = loss.view().members().stream()
                .filter(member -> loss.survivors().contains(member.id()))
                .toList();

        List<Member> active = remaining.stream()
                .filter(member -> member.state() == NodeStatus.State.ACTIVE)
                .toList();
        List<Member> nodes = active.isEmpty() ? remaining : active;
        Iterator<Long> nextId = ids.iterator();
        long generation =
                known.stream().mapToLong(RangeDescriptor::generation).max().orElse(0) + GENERATION_LEAP;
        List<Rebuild> rows = new ArrayList<>();
        for (Lot lot : lots) {
            ReplicaSeen survivor = lot.survivor();
            int builder =
                    survivor != null ? survivor.node() : builderFor(lot.spans().getFirst(), nodes);
            List<RangeDescriptor> ranges = new ArrayList<>();
            for (Span span : lot.spans()) {
                boolean pinned = known.stream()
                        .anyMatch(
                                range -> range.pinned() && range.span().start().equals(span.start()));
                // Neighbours of one generation would pass for the halves of a split, and be copied in turn.
                ranges.add(new RangeDescriptor(
                        nextId.next(), ++generation, span, votersWith(builder, nodes), List.of(), pinned));
            }
            rows.add(new Rebuild(
                    lost,
                    builder,
                    ranges,
                    survivor == null ? null : survivor.range(),
                    supply,
                    expected(lot, supply, past),
                    tracesInto(lot.spans()),
                    List.of(),
                    rows.isEmpty() ? diagnosis.unexamined() : List.of(),
                    false));
        }
        return rows;
    }

    /** Foretells what {@link Builder} makes, but for what only reading shows. */
    private Founded expected(Lot lot, Supply supply, Past past) {
        SurvivorUse use = useOf(lot, supply, past);
        if (use == SurvivorUse.NONE) {
            boolean unloaded = Builder.startsUnloaded(supply, past);
            long through = unloaded ? past.birth() : supply.through();
            long historyFrom = unloaded ? past.birth() : supply.historyFrom();
            return new Founded(historyFrom, 0, through, 0, false, through > 0, List.of(), List.of(), unloaded);
        }
        Proof survivor = proofOf(requireNonNull(lot.survivor()));
        boolean withFull = use == SurvivorUse.WITH_FULL;
        return new Founded(
                withFull ? SurvivorUse.historyFrom(survivor, supply.historyFrom()) : 0,
                withFull && !survivor.lacksRows() ? survivor.sealedAt() : 0,
                Math.max(survivor.sealedAt(), supply.through()),
                0,
                true,
                use != SurvivorUse.ALONE,
                List.of(),
                List.of(),
                survivor.lacksRows() && !withFull);
    }

    private SurvivorUse useOf(Lot lot, Supply supply, Past past) {
        ReplicaSeen survivor = lot.survivor();
        if (survivor == null
                || !survivor.sound()
                || (survivor.sealedAt() < supply.through()
                        && !diagnosis.loadsIn(survivor).allMatch(job -> keepsItsRows(job, past.restores())))) {
            return SurvivorUse.NONE;
        }
        Proof proof = proofOf(survivor);
        SurvivorUse use = SurvivorUse.of(proof, survivor.sealedAt() > supply.gapUntil(), supply, past);
        return use == SurvivorUse.WITH_FULL
                        && SurvivorUse.missesLoadAcross(
                                supply.historyFrom(), supply.through(), supply.restores(), proof, lot.spans())
                ? SurvivorUse.NONE
                : use;
    }

    private Proof proofOf(ReplicaSeen survivor) {
        return new Proof(
                survivor.sealedAt(),
                survivor.lacksRows(),
                survivor.bare(),
                diagnosis.loadsIn(survivor).findAny().isPresent());
    }

    /** One that is still undoing its work takes them back itself. */
    private static boolean keepsItsRows(long job, List<Restore> fates) {
        return fates.stream()
                .anyMatch(restore ->
                        restore.job() == job && (restore.fate() == Fate.COMPLETED || restore.fate() == Fate.UNDOING));
    }

    /** Refuses to make an empty range unless the operator has accepted that. */
    void requireSources(Supply supply, Past past) {
        List<Lot> bare = lots.stream()
                .filter(lot -> useOf(lot, supply, past) == SurvivorUse.NONE)
                .toList();
        if (!bare.isEmpty()
                && supply.collection() == null
                && !supply.acceptsEmpty()
                && !Builder.startsUnloaded(supply, past)) {
            throw Builder.noSource(
                    bare.stream().flatMap(lot -> lot.spans().stream()).toList());
        }
    }

    private int builderFor(Span span, List<Member> nodes) {
        return nodes.stream()
                .map(Member::id)
                .min(Comparator.<Integer, Boolean>comparing(node -> diagnosis.ofKeys().stream()
                                .anyMatch(replica -> replica.node() == node
                                        && replica.range().span().overlaps(span)))
                        .thenComparing(node -> added.getOrDefault(node, 0)))
                .orElseThrow();
    }

    /** Three, in as many zones as there are. Placement adds any more that the cluster wants. */
    private List<Integer> votersWith(int builder, List<Member> nodes) {
        SortedSet<Integer> voters = new TreeSet<>(List.of(builder));
        for (int more = 0; more < 2; more++) {
            Set<String> zones = nodes.stream()
                    .filter(node -> voters.contains(node.id()))
                    .map(Member::zone)
                    .collect(Collectors.toSet());
            nodes.stream()
                    .filter(node -> !voters.contains(node.id()))
                    .min(Comparator.<Member, Boolean>comparing(node -> zones.contains(node.zone()))
                            .thenComparing(node -> added.getOrDefault(node.id(), 0)))
                    .ifPresent(node -> voters.add(node.id()));
        }
        voters.forEach(node -> added.merge(node, 1, Integer::sum));
        return List.copyOf(voters);
    }

    private List<Trace> tracesInto(List<Span> spans) {
        return diagnosis.findings.stream()
                .flatMap(node -> node.traces().stream())
                .filter(trace -> spans.stream()
                        .anyMatch(span -> span.contains(trace.anchor())
                                || trace.spans().stream().anyMatch(span::overlaps)))
                .toList();
    }
}
