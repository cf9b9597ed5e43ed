package io.stillframe.meta.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadSplitterTest {
    private final LoadSplitter splitter = new LoadSplitter();

    private Key offer(IntFunction<String> keys, boolean cutTail) {
        return splitter.offer(
                Span.ALL, IntStream.range(0, 32).mapToObj(keys).map(Key::of).toList(), cutTail);
    }

    @Test
    void steadyLoadSplitsInTheMiddleOnceTwoWindowsAgree() {
        assertThat(offer("k%02d"::formatted, false)).isNull();
        assertThat(offer("k%02d"::formatted, false)).isEqualTo(Key.of("k16"));
    }

    @Test
    void aHotKeyOrAHotGroupNeverSplits() {
        for (int window = 0; window < 3; window++) {
            assertThat(offer(i -> i < 4 ? "a" + i : "hot", true)).isNull();
        }
        splitter.reset();
        for (int window = 0; window < 3; window++) {
            assertThat(offer("{group}%02d"::formatted, true)).isNull();
        }
    }

    @Test
    void risingKeysSplitOnlyAtTheirEnd() {
        offer("a%02d"::formatted, false);
        assertThat(offer("b%02d"::formatted, false)).isNull();
        assertThat(offer("c%02d"::formatted, true)).isEqualTo(Key.of("c31"));
    }
}
