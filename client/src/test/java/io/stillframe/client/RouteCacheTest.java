package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RouteCacheTest {
    private final RouteCache cache = new RouteCache();

    @Test
    void aNewerRouteTakesItsKeysAndLeavesTheRestAsAHint() {
        cache.learn(route("", "", 1, 1, 1));
        cache.learn(route("g", "p", 3, 2, 1));

        assertThat(leadersOf("a", "g", "o", "p", "z")).containsExactly(1, 2, 2, 1, 1);
    }

    @Test
    void aMergeReplacesBothHalvesForGood() {
        cache.learn(route("", "m", 2, 1, 1));
        cache.learn(route("m", "", 2, 2, 1));
        cache.learn(route("", "", 3, 3, 1));
        cache.learn(route("m", "", 2, 2, 9));

        assertThat(leadersOf("a", "z")).containsExactly(3, 3);
    }

    @Test
    void withinAGenerationTheHigherTermWins() {
        cache.learn(route("", "", 1, 1, 5));
        cache.learn(route("", "", 1, 2, 4));
        cache.learn(route("", "", 1, RangeDescriptor.NO_NODE, 5));
        assertThat(leadersOf("a")).containsExactly(1);

        cache.learn(route("", "", 1, 3, 6));
        assertThat(leadersOf("a")).containsExactly(3);
    }

    @Test
    void aKeyBetweenRoutesHasNone() {
        cache.learn(route("g", "p", 1, 1, 1));

        assertThat(cache.find(Key.of("a"))).isNull();
        assertThat(cache.find(Key.of("p"))).isNull();
    }

    private List<Integer> leadersOf(String... keys) {
        return Stream.of(keys).map(key -> cache.find(Key.of(key)).leader).toList();
    }

    private static Route route(String start, String end, long generation, int leader, long term) {
        Span span = new Span(Key.of(start), Key.of(end));
        return new Route(new RangeDescriptor(2, generation, span, List.of(1, 2, 3), List.of(), false), leader, term);
    }
}
