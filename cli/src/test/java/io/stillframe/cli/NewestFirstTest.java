package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewestFirstTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 3_000, 1 << 20})
    void everyVersionComesOnceAndInOrderWithAnyMemory(long memory) {
        Random random = new Random(memory);
        List<Version> newestFirst = IntStream.range(0, 100)
                .mapToObj(n -> new Version(Key.of("k"), 100L - n, new byte[random.nextInt(2_000)]))
                .toList();
        List<Version> given = new ArrayList<>(newestFirst);
        given.addAll(newestFirst);
        Collections.shuffle(given, random);

        assertThat(new NewestFirst(given::forEach, Long.MAX_VALUE, memory))
                .toIterable()
                .isEqualTo(newestFirst);
        assertThat(new NewestFirst(given::forEach, 7, memory)).toIterable().isEqualTo(newestFirst.subList(0, 7));
    }
}
