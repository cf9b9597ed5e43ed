package io.stillframe.meta.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Founding;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.range.MetaLease;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a new leader has heard, and what its predecessor stored, end up as one directory in both places. */
class DirectoryStoreTest {
    private static final RangeDescriptor META = range(RangeDescriptor.META_ID, 1, "", "");

    private final Simulator simulator = new Simulator(1);
    private final Loop loop = simulator.newMachine("node").start().newLoop("control");
    private final SortedMap<String, byte[]> rows = new TreeMap<>(
            Map.of("meta.numbers/format", Json.toBytes(1), "meta.numbers/range-ids-reserved", Json.toBytes(2_000_000)));
    private final RangeSurvey survey = new RangeSurvey();
    private boolean loadedAtStart;

    @Test
    void rowsThatAreNewerThanWhatItHeardAreKept() {
        survey.offer(routes(META, range(7, 2, "", "")), 0);
        RangeDescriptor[] newer = {META, range(7, 4, "", "g"), range(1_999_999, 4, "g", "m"), range(10, 3, "m", "")};

        lead(newer);

        assertThat(loadedAtStart).isFalse();
        assertEverywhere(newer);
    }

    @Test
    void splitsAndMergesThatOnlyItHeardOfAreStored() {
        RangeDescriptor[] newer = {META, range(2, 9, "", "m"), range(4, 4, "m", "t"), range(5, 4, "t", "")};
        survey.offer(routes(newer), 0);

        lead(META, range(2, 3, "", "g"), range(3, 3, "g", "m"), range(4, 3, "m", ""));

        assertEverywhere(newer);
    }

    @Test
    void aVoterThatHasHeardLittleReadsTheRowsBeforeItLeads() {
        survey.offer(routes(META, range(2, 2, "", "m")), 0);

        lead(META, range(2, 2, "", "m"), range(3, 2, "m", ""));

        assertThat(loadedAtStart).isTrue();
    }

    @Test
    void aNodesEarlierWordsAreNoGoodUntilAllItsNewsHasCome() {
        assertThat(hear(new Internal.Stretch(0, 5, 5, 0))).isTrue();

        assertThat(hear(new Internal.Stretch(9, 9, 9, 0)))
                .as("with some left out")
                .isFalse();
        assertThat(hear(new Internal.Stretch(5, 7, 9, 0)))
                .as("with more to come")
                .isFalse();
        assertThat(hear(new Internal.Stretch(5, 8, 8, 0))).as("overtaken").isFalse();
        assertThat(hear(new Internal.Stretch(7, 9, 9, 0))).isTrue();
    }

    private boolean hear(Internal.Stretch stretch) {
        return survey.hear(new Internal.ReportRanges(1, 1, stretch, List.of(), List.of()), 0);
    }

    private void lead(RangeDescriptor... stored) {
        Stream.of(stored).forEach(range -> rows.put(MetaLease.DIRECTORY + range.id(), Json.toBytes(range)));
        loop.execute(() -> {
            DirectoryStore store = new DirectoryStore(new MemoryLease(rows), loop, survey);
            store.open(new Founding("cluster", List.of(), false, 0), () -> loadedAtStart = store.isLoaded());
        });
        simulator.runFor(Duration.ofSeconds(1));
    }

    private void assertEverywhere(RangeDescriptor... ranges) {
        assertThat(rows.tailMap(MetaLease.DIRECTORY).values())
                .map(row -> Json.fromBytes(row, RangeDescriptor.class))
                .containsExactlyInAnyOrder(ranges);
        assertThat(ranges)
                .allMatch(range -> survey.directory.get(range.id()).range().equals(range));
        assertThat(survey.words.tallies().stream()
                        .mapToInt(LeaseholderReports.Tally::ranges)
                        .sum())
                .isEqualTo(ranges.length);
        assertThat(survey.directory.gaps()).isEmpty();
    }

    private static List<Route> routes(RangeDescriptor... ranges) {
        return Stream.of(ranges).map(range -> new Route(range, 1, 1)).toList();
    }

    private static RangeDescriptor range(long id, long generation, String start, String end) {
        return new RangeDescriptor(
                id, generation, new Span(Key.of(start), Key.of(end)), List.of(1, 2, 3), List.of(), false);
    }
}
