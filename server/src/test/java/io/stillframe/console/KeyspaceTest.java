package io.stillframe.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin.RangeInfo;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyspaceTest {
    @Test
    void aRangeIsDoneOnlyWhenAllOfItIsCheckpointed() {
        List<Span> done = List.of(new Span(Key.EMPTY, key(1).next()), new Span(key(3), Key.EMPTY));

        assertThat(Keyspace.fold(ranges(5), done))
                .map(Keyspace.Cell::doneRanges)
                .containsExactly(1, 0, 0, 1, 1);
    }

    @Test
    void aHugeClusterFitsTheMapAndItsHottestRangeStillShows() {
        List<Keyspace.Cell> cells = Keyspace.fold(ranges(100_000), List.of(Span.ALL));

        assertThat(cells).hasSizeLessThanOrEqualTo(Keyspace.CELLS_MAX);
        assertThat(cells.stream().mapToInt(Keyspace.Cell::doneRanges).sum()).isEqualTo(100_000);
        assertThat(cells.getLast().requestsPerSecond()).isEqualTo(99_999);
    }

    private static List<RangeInfo> ranges(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new RangeInfo(
                        i,
                        i == 0 ? Key.EMPTY : key(i),
                        i == count - 1 ? Key.EMPTY : key(i + 1),
                        1,
                        List.of(1),
                        List.of(),
                        false,
                        1,
                        i))
                .toList();
    }

    private static Key key(int number) {
        return Key.of("%06d".formatted(number));
    }
}
