package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultMemoryTest {
    @ParameterizedTest
    @CsvSource({"512, 128, 128", "16384, 4096, 2048", "262144, 65536, 32768", "262144, 1024, 4096"})
    void itIsAnEighthOfTheMachineUnlessTheHeapCouldNotUseThat(long machineMib, long heapMib, long storeMib) {
        assertThat(NodeProcess.defaultMemoryBytes(machineMib << 20, heapMib << 20))
                .isEqualTo(storeMib << 20);
    }
}
