package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReverseScanTest {
    /** In order. Several have no possible key between them and the next. */
    private static final List<Key> KEYS = List.of(
            Key.of("\0"),
            Key.of("a"),
            Key.of("a\0"),
            Key.of("a\0\0"),
            greatestStartingWith('a'),
            Key.of("b"),
            Key.of("c"),
            greatestStartingWith(0xff));

    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void everySpanFallsAcrossBoundariesThatTheClientHasNotHeardOf() {
        AsyncClient client = cluster.newClient(cluster.nodes.getFirst());
        KEYS.forEach(key -> cluster.result(client.put(key, new byte[1])));
        List<Key> bounds = Stream.concat(Stream.of(Key.EMPTY), KEYS.stream().flatMap(key -> Stream.of(key, key.next())))
                .toList();

        for (String boundary : List.of("b", "a\0", "a", "bb")) {
            cluster.call(new Admin.SplitRanges(List.of(Key.of(boundary))));
            for (Key start : bounds) {
                for (Key end : bounds) {
                    Span span = new Span(start, end);
                    if (span.endsAfter(start)) {
                        List<Key> expected =
                                KEYS.reversed().stream().filter(span::contains).toList();
                        assertThat(keysOf(client, span, 1)).isEqualTo(expected);
                        assertThat(keysOf(client, span, 100)).isEqualTo(expected);
                    }
                }
            }
        }
    }

    private List<Key> keysOf(AsyncClient client, Span span, int limit) {
        List<Key> keys = new ArrayList<>();
        long asOf = Request.LATEST;
        for (Key end = span.end(); end != null; ) {
            ScanPage page = cluster.result(client.scan(span.withEnd(end), asOf, limit, Direction.REVERSE));
            page.rows().forEach(row -> keys.add(row.key()));
            asOf = page.timestamp();
            end = page.resume();
            assertThat(end).isNotEqualTo(span.start());
        }
        return keys;
    }

    private static Key greatestStartingWith(int first) {
        byte[] bytes = new byte[Limits.KEY_BYTES_MAX];
        Arrays.fill(bytes, (byte) 0xff);
        bytes[0] = (byte) first;
        return Key.of(bytes);
    }
}
