package io.stillframe.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GlobTest {
    private static final List<String> GLOBS = List.of("a", "b", "*", "?", "[ab]", "[^a]", "[c-b]", "\\*");
    private static final List<String> REGEXES = List.of("a", "b", ".*", ".", "[ab]", "[^a]", "[b-c]", "\\*");

    @Test
    void matchesWhatTheSameRegularExpressionDoes() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            StringBuilder glob = new StringBuilder();
            StringBuilder regex = new StringBuilder();
            random.ints(random.nextInt(7), 0, GLOBS.size()).forEach(kind -> {
                glob.append(GLOBS.get(kind));
                regex.append(REGEXES.get(kind));
            });
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(7), 0, 4).forEach(letter -> text.append("abc*".charAt(letter)));

            assertThat(matches(glob.toString(), text.toString()))
                    .as("%s against %s", glob, text)
                    .isEqualTo(text.toString().matches(regex.toString()));
        }
    }

    @Test
    void aLongPatternTellsANearFitFromAMatch() {
        String pattern = "g*" + "a".repeat(250) + "b";

        assertThat(matches(pattern, "g" + "a".repeat(8000))).isFalse();
        assertThat(matches(pattern, "g" + "a".repeat(249) + "b")).isFalse();
        assertThat(matches(pattern, "g" + "a".repeat(8000) + "b")).isTrue();
        assertThat(matches("?".repeat(256), "a".repeat(256))).isTrue();
    }

    @Test
    void aPatternThatNearlyFitsEverywhereReadsEachByteOnlyOnce() {
        Glob glob = new Glob(("*" + "a".repeat(250) + "b").getBytes(US_ASCII));
        int length = 8000;
        AtomicInteger reads = new AtomicInteger();

        boolean matches = glob.matchesAfterPrefix(length, index -> {
            reads.incrementAndGet();
            return index == length - 1 ? 'b' : 'a';
        });

        assertThat(matches).isTrue();
        assertThat(reads).hasValueLessThanOrEqualTo(length);
    }

    private static boolean matches(String pattern, String text) {
        return new Glob(pattern.getBytes(US_ASCII)).matches(text.getBytes(US_ASCII));
    }
}
