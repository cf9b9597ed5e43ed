package io.stillframe.meta.time;

import io.stillframe.meta.time.TimeCalls.Surveyed;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.Standing;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the nodes have said of their timelines, and what follows from it.
 *
 * @param nodes all that may be running
 * @param answers by node; never empty
 */
record TimeSurvey(List<Integer> nodes, NavigableMap<Integer, Surveyed> answers) {
    List<Integer> answering() {
        return List.copyOf(answers.keySet());
    }

    List<Integer> silent() {
        return nodes.stream().filter(node -> !answers.containsKey(node)).toList();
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
                || standings().anyMatch(standing -> standing.established() == established && standing.contradicted());
    }

    /** Spread evenly over the ids, since nodes that were started together tend to fail together. */
    List<Integer> chooseMembers() {
        List<Integer> all = answering();
        int count = Math.min(Charter.MEMBERS_MAX, all.size());
        return IntStream.range(0, count)
                .mapToObj(i -> all.get(i * all.size() / count))
                .toList();
    }

    /** Whether no node knows how much time has passed, as in a new cluster or after all of its nodes have stopped. */
    boolean isColdStart() {
        return standings().noneMatch(Standing::measured);
    }

    long highestTimestamp() {
        return surveys().mapToLong(TimelinePort.Survey::highest).max().orElseThrow();
    }

    /** The latest time that a majority of the answering nodes' wall clocks have reached. */
    long wallTime() {
        long[] walls =
                surveys().mapToLong(TimelinePort.Survey::wallNanos).sorted().toArray();
        return walls[(walls.length - 1) / 2];
    }

    /** Whether the silent nodes could take no write by themselves. The survey must have named them. */
    boolean coversKeyspace() {
        Coverage coverage = new Coverage();
        surveys().forEach(survey -> coverage.add(survey.covered()));
        return coverage.isComplete();
    }

    /** Whether a majority of the timeline's members say that they have lost their clocks, which is for good. */
    boolean hasStopped(Charter charter) {
        long lost = charter.members().stream()
                .flatMap(member -> Stream.ofNullable(answers.get(member)))
                .filter(answer -> !answer.survey().standing().memberOf().contains(charter.id()))
                .count();
        return lost >= charter.majority();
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
