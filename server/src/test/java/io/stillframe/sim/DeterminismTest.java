package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(CONCURRENT)
class DeterminismTest {

    @ParameterizedTest
    @EnumSource
    void aSeedAlwaysGivesTheSameRun(Scenario scenario) {
        List<Long> hashes = LongStream.of(1, 2, 3, 4, 1, 2, 3)
                .parallel()
                .mapToObj(seed -> scenario.run(seed).traceHash())
                .toList();

        assertThat(hashes.subList(4, 7)).isEqualTo(hashes.subList(0, 3));
        assertThat(hashes.subList(0, 4)).doesNotHaveDuplicates();
    }
}
