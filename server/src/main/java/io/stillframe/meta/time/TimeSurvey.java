package io.stillframe.meta.time;

import io.stillframe.environment.Feature;
import io.stillframe.meta.time.TimeCalls.Surveyed;
import io.stillframe.protocol.Span;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.Standing;
import io.stillframe.range.clock.WallLead;
import io.stillframe.range.peer.Partners;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the nodes have said of their timelines, and what follows from it.
 *
 * @param nodes all that may be running
 * @param dead those that were known to be dead when this node started
 * @param answers by node; never empty
 */
record TimeSurvey(List<Integer> nodes, List<Integer> dead, Credit credit, NavigableMap<Integer, Surveyed> answers) {
    List<Integer> answering() {
        return List.copyOf(answers.keySet());
    }

    List<Integer> silent() {
        return nodes.stream().filter(node -> !answers.containsKey(node)).toList();
    }

    /** The nodes that may have given promises before a restart, to processes that they cannot name. */
    List<Integer> justStarted() {
        return partners().entrySet().stream()
                .filter(each -> !each.getValue().complete())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Counts a node as silent if another node answered at its address, or a peer has promises with another process of it. */
    TimeSurvey withoutStandIns() {
        Map<Integer, Partners.Run> answerers = answerers();
        NavigableMap<Integer, Surveyed> kept = new TreeMap<>(answers);
        kept.keySet()
                .removeIf(node ->
                        answerers.containsKey(node) && answerers.get(node).node() != node);
        List<Partners.Run> promised = partners().values().stream()
                .flatMap(partners -> partners.runs().stream())
                .toList();
        promised.stream()
                .filter(run -> !answerers.getOrDefault(run.node(), run).equals(run))
                .forEach(run -> kept.remove(run.node()));
        // One that has just been replaced is not asked, and may still hold leases.
        Stream<Integer> all = Stream.concat(nodes.stream(), promised.stream().map(Partners.Run::node));
        return new TimeSurvey(all.distinct().toList(), dead, credit, kept);
    }

    /** The process that answered for each node, if it said. */
    Map<Integer, Partners.Run> answerers() {
        Map<Integer, Partners.Run> byNode = new TreeMap<>();
        partners().forEach((node, partners) -> byNode.put(node, partners.own()));
        return byNode;
    }

    private Map<Integer, Partners> partners() {
        Map<Integer, Partners> byNode = new TreeMap<>();
        answers.forEach((node, answer) -> {
            Partners partners = answer.survey().partners();
            if (partners != null) {
                byNode.put(node, partners);
            }
        });
        return byNode;
    }

    int highestNodeId() {
        return answers.values().stream().mapToInt(Surveyed::highestNodeId).max().orElseThrow();
    }

    /** The newest established timeline and all after it, oldest first. */
    List<Charter> binding() {
        long established = established();
        NavigableMap<Long, Charter> charters = new TreeMap<>();
        standings()
                .flatMap(standing -> standing.binding().stream())
                .filter(charter -> charter.id() >= established)
                .forEach(charter -> charters.merge(
                        charter.id(), charter, (one, other) -> one.members().isEmpty() ? other : one));
        return List.copyOf(charters.values());
    }

    /** Whether a new timeline would be better off than the present one. */
    boolean needsNewTimeline() {
        long established = established();
        List<Charter> binding = binding();
        if (established == Charter.NONE || binding.size() > 1) {
            return true;
        }
        long members = standings()
                .filter(standing -> standing.memberOf().contains(established))
                .count();
        return members < Math.min(Charter.MEMBERS_MAX, answers.size())
                || members < binding.getFirst().majority()
                || standings().anyMatch(standing -> standing.established() == established && standing.contradicted())
                || hasLeftLaterTimeBehind();
    }

    /** Whether a node that has yet to hear of the established, provisional timeline is ahead of it. */
    private boolean hasLeftLaterTimeBehind() {
        long established = established();
        return (established & Charter.SETTLED) == 0
                && surveys()
                        .filter(survey -> survey.standing().established() == established
                                && survey.standing().measured())
                        .mapToLong(TimelinePort.Survey::highest)
                        .max()
                        .stream()
                        .filter(time -> wallTime() - time > WallLead.LAG_MIN.toNanos())
                        .anyMatch(time -> surveys()
                                .anyMatch(survey -> survey.standing().measured()
                                        && survey.highest() - time > WallLead.LAG_MIN.toNanos()));
    }

    /** Spread evenly over the zones, and in each over the ids, since nodes that were started together tend to fail together. */
    List<Integer> chooseMembers(IntFunction<String> zoneOf) {
        Collection<List<Integer>> zones = answering().stream()
                .collect(Collectors.groupingBy(zoneOf::apply, LinkedHashMap::new, Collectors.toList()))
                .values();
        List<List<Integer>> seats = IntStream.range(0, Charter.MEMBERS_MAX)
                .boxed()
                .flatMap(round -> zones.stream().filter(zone -> zone.size() > round))
                .limit(Charter.MEMBERS_MAX)
                .toList();
        return zones.stream()
                .flatMap(zone -> {
                    int count = Collections.frequency(seats, zone);
                    return IntStream.range(0, count).mapToObj(i -> zone.get(i * zone.size() / count));
                })
                .sorted()
                .toList();
    }

    /** Whether no node has bounds on cluster time, as in a new cluster or after all of its machines were off. */
    boolean isColdStart() {
        return standings().noneMatch(Standing::measured);
    }

    /**
     * Whether cluster time has been settled since the whole cluster last started. From then on, wall clocks move it only
     * after their probation.
     */
    boolean isSure() {
        return answers.values().stream().anyMatch(Surveyed::vouchesForTime);
    }

    /**
     * Whether the wall clocks set the time at once, as they do when the whole cluster starts. A silent node may have run
     * throughout, so they do not overrule a clock that was kept through a restart until all have answered. Even then they
     * overrule it only by as much as a jump.
     */
    boolean believesWallClocks() {
        return !isSure()
                && (silent().isEmpty() || surveys().noneMatch(TimelinePort.Survey::resumed))
                && !ticksRefuteWallClocks();
    }

    private boolean ticksRefuteWallClocks() {
        boolean kept = surveys().anyMatch(TimelinePort.Survey::resumed)
                || givenUpTimes().findAny().isPresent();
        return kept && wallTimeOf(nodes) - timeByTicks() > credit.jumpNanosMax();
    }

    private long timeByTicks() {
        return givenUpTimes().reduce(highestTimestamp(), Math::max);
    }

    /** The first nodes of a slow start give up their clocks if the timeline {@link #isStuck} without the last. */
    private LongStream givenUpTimes() {
        long established = established();
        return surveys()
                .filter(survey -> survey.standing().established() == established)
                .mapToLong(TimelinePort.Survey::givenUpTime)
                .filter(time -> time > 0);
    }

    /** Whether, once this survey is acted on, no late node's wall clock could put the time right. */
    boolean settlesTime() {
        if (holdsOutageBack()) {
            return false;
        }
        if (isSure() || silent().isEmpty() || ticksRefuteWallClocks()) {
            return true;
        }
        long agreeing =
                surveys().filter(each -> agree(each.wallNanos(), wallTime())).count();
        return agreeing > electorate().size() / 2 && (believesWallClocks() || !isAhead(wallTime()));
    }

    long highestTimestamp() {
        return surveys().mapToLong(TimelinePort.Survey::highest).max().orElseThrow();
    }

    /**
     * A time above all that releases up to 0.7.0 have shown, which they did without logging it. It is known once some node has
     * had cluster time after the end of the upgrade.
     */
    OptionalLong oldTimesEnd() {
        return answers.values().stream()
                .flatMap(answer -> Stream.ofNullable(answer.oldTimesEnd()))
                .mapToLong(Long::longValue)
                .min();
    }

    /** How far cluster time should move up. */
    long jumpNanos() {
        if (holdsOutageBack()) {
            return 0;
        }
        long leadNanos = Math.max(0, wallTime() - highestTimestamp());
        if (believesWallClocks() && (isColdStart() || isAhead(wallTime()))) {
            return leadNanos;
        }
        if (isAhead(wallTime()) && ticksAllowWallTime(TimelinePort.Survey::latestIfBehind)) {
            return leadNanos;
        }
        if (isColdStart() && ticksRefuteWallClocks()) {
            return timeByTicks() - highestTimestamp();
        }
        // The members alone may see a lead that a majority of all nodes does not. No jump would ever end that.
        return isAhead(wallTime()) ? Math.min(leadNanos, credit.dueJumpNanos()) : 0;
    }

    /**
     * Whether the wall clocks show an outage for which there is no other witness yet. A new cluster has none. A node of the
     * previous release would serve by the lagging time, and then move it up all the same.
     */
    boolean holdsOutageBack() {
        return !binding().isEmpty()
                && answers.values().stream().allMatch(answer -> answer.release() >= Feature.OUTAGE_PROBATION.release())
                && believesWallClocks()
                && wallTime() - highestTimestamp() > credit.outageNanosMax()
                && !isWallTimeConfirmed();
    }

    /**
     * By the ticks of a machine that was not rebooted, by most nodes' time services, or by a probation. The last two do not
     * outweigh a jump that the nodes saw before, nor silent nodes that may have run throughout. Only time services do
     * without fewer than a third, or an ordinary power cut would leave time lagging until the last machine was up.
     */
    private boolean isWallTimeConfirmed() {
        if (ticksAllowWallTime(TimelinePort.Survey::latestByTicks)
                || ticksAllowWallTime(TimelinePort.Survey::latestIfBehind)) {
            return true;
        }
        if (holdsForMost(survey -> survey.earlierLeadNanos() > credit.jumpNanosMax())) {
            return false;
        }
        long witnesses = silentWitnesses();
        return (holdsForMost(TimelinePort.Survey::synchronised) && 3 * witnesses < nodes.size())
                || (credit.probationOver() && witnesses == 0);
    }

    private boolean ticksAllowWallTime(ToLongFunction<TimelinePort.Survey> latest) {
        long wallTime = wallTime();
        return surveys().mapToLong(latest).anyMatch(time -> time + WallLead.TOLERANCE.toNanos() >= wallTime);
    }

    private boolean holdsForMost(Predicate<TimelinePort.Survey> claim) {
        return surveys().filter(claim).count() > answers.size() / 2;
    }

    /** Leaves out the nodes that were declared lost, and those that had died and been replaced before the outage. */
    private long silentWitnesses() {
        Set<Integer> fellows = fellows();
        return silent().stream()
                .filter(node -> !credit.gone().contains(node) && (fellows.contains(node) || !dead.contains(node)))
                .count();
    }

    /** Whether most of these nodes' wall clocks show about this time. */
    boolean wallClocksShow(List<Integer> members, long time) {
        return agree(wallTimeOf(members), time);
    }

    /** Whether the timeline's members that answer are a majority, but too few of them have their clocks. */
    boolean isStuck(Charter charter) {
        List<Integer> present =
                charter.members().stream().filter(answers::containsKey).toList();
        return present.size() >= charter.majority()
                && present.size() - clockless(charter).size() < charter.majority();
    }

    /** Whether the silent nodes could take no write by themselves. The survey must have named them. */
    boolean coversKeyspace() {
        SpanTiling coverage = new SpanTiling(Span.ALL);
        surveys().forEach(survey -> coverage.add(survey.covered()));
        return coverage.isComplete();
    }

    /** Whether cluster time is lost, and the only silent node can be in no company (see {@link IsolationCheck}) once the others are bound. */
    boolean canOutlastTheSilent() {
        return silent().size() == 1
                && binding().stream().anyMatch(this::isStuck)
                && binding().stream().allMatch(Charter::needsCompany)
                && surveys().anyMatch(survey -> !survey.covered().isEmpty());
    }

    /** Whether a majority of the timeline's members say that they have lost their clocks, which is for good. */
    boolean seemsStopped(Charter charter) {
        return clockless(charter).size() >= charter.majority();
    }

    /** Whether that holds even if some of them are copies, whose originals keep time for the silent nodes. */
    boolean hasSurelyStopped(Charter charter) {
        Map<Integer, List<List<Integer>>> voters = new TreeMap<>();
        clockless(charter)
                .forEach((node, survey) ->
                        voters.put(node, Objects.requireNonNullElse(survey.sharedVoters(), List.of())));
        int mayBeElsewhere = charter.members().size() - voters.size() + PossibleCopies.mostAmong(voters);
        return seemsStopped(charter) && mayBeElsewhere < charter.majority();
    }

    private Map<Integer, TimelinePort.Survey> clockless(Charter charter) {
        Map<Integer, TimelinePort.Survey> members = new TreeMap<>();
        for (int member : charter.members()) {
            Surveyed answer = answers.get(member);
            if (answer != null && !answer.survey().standing().memberOf().contains(charter.id())) {
                members.put(member, answer.survey());
            }
        }
        return members;
    }

    /** Nodes that died unnoticed can leave no majority. Then every clock that is left must agree. */
    private long wallTime() {
        List<Integer> voters = electorate();
        return answers.size() <= voters.size() / 2 && haveOutlivedTheSilent()
                ? surveys().mapToLong(TimelinePort.Survey::wallNanos).min().orElseThrow()
                : wallTimeOf(voters);
    }

    /** Whose wall clocks count. A start does not wait for nodes that had died before it. A jump needs a majority of all. */
    private List<Integer> electorate() {
        return believesWallClocks()
                ? nodes.stream()
                        .filter(node -> answers.containsKey(node) || !dead.contains(node))
                        .toList()
                : nodes;
    }

    /** Whether the nodes that answer hold replicas, and no other node is a member of their ranges. */
    private boolean haveOutlivedTheSilent() {
        Set<Integer> members = fellows();
        return !members.isEmpty() && answers.keySet().containsAll(members);
    }

    private Set<Integer> fellows() {
        Set<Integer> members = new HashSet<>();
        for (TimelinePort.Survey survey : surveys().toList()) {
            members.addAll(Objects.requireNonNullElse(survey.fellows(), nodes));
        }
        return members;
    }

    /**
     * The latest time that a majority of these nodes' wall clocks have reached. A silent one counts as far behind, since
     * time that is set too early can still jump, and time that is set too late has expired history.
     */
    private long wallTimeOf(List<Integer> voters) {
        return voters.stream()
                .flatMap(node -> Stream.ofNullable(answers.get(node)))
                .map(answer -> answer.survey().wallNanos())
                .sorted(Comparator.reverseOrder())
                .skip(voters.size() / 2)
                .findFirst()
                .orElse(0L);
    }

    private boolean isAhead(long wallTime) {
        return wallTime - highestTimestamp() > WallLead.TOLERANCE.toNanos();
    }

    /** The answers were given at different moments, which counts as much again as the clocks' tolerance. */
    private static boolean agree(long one, long other) {
        return Math.abs(one - other) <= 2 * WallLead.TOLERANCE.toNanos();
    }

    private long established() {
        return standings().mapToLong(Standing::established).max().orElseThrow();
    }

    private Stream<TimelinePort.Survey> surveys() {
        return answers.values().stream().map(Surveyed::survey);
    }

    private Stream<Standing> standings() {
        return surveys().map(TimelinePort.Survey::standing);
    }
}
