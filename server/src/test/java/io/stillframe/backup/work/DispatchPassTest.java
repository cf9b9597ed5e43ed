package io.stillframe.backup.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.work.DispatchPass.Unassigned;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class DispatchPassTest {
    private final TreeSet<Key> starts = new TreeSet<>(List.of(Key.EMPTY));
    private final List<Extent> handedOut = new ArrayList<>();
    private final DispatchPass round = new DispatchPass(1, this::route, (next, route) -> {
        assertThat(next.extent().span()).isEqualTo(route.range().span());
        handedOut.add(next.extent());
    });

    @Test
    void everyRangeIsHandedOutOnceAndEarlyDrawsComeFromAllOverTheKeyspace() {
        splitEvery(10);
        round.begin(List.of(new Unassigned(Extent.of(Span.ALL), RangeDescriptor.NO_NODE)));
        finish();

        assertThat(handedOut.subList(0, 200).stream()
                        .filter(extent -> extent.start().key().isBefore(key(5000))))
                .hasSizeBetween(70, 130);
    }

    @Test
    void rangesThatSplitAfterTheCutAreCutAgain() {
        splitEvery(100);
        round.begin(List.of(new Unassigned(Extent.of(Span.ALL), RangeDescriptor.NO_NODE)));
        starts.forEach(_ -> round.step());
        splitEvery(25);

        finish();
    }

    private void finish() {
        while (!round.isOver()) {
            round.step();
        }
        assertThat(handedOut.stream().map(extent -> extent.start().key()).sorted())
                .containsExactlyElementsOf(starts);
    }

    private void splitEvery(int step) {
        for (int number = step; number < 10_000; number += step) {
            starts.add(key(number));
        }
    }

    private Route route(Key key) {
        Key end = starts.higher(key);
        Span span = new Span(starts.floor(key), end == null ? Key.EMPTY : end);
        return new Route(new RangeDescriptor(2, 1, span, List.of(1), List.of(), false), 1, 1);
    }

    private static Key key(int number) {
        return Key.of("%05d".formatted(number));
    }
}
