package io.stillframe.range.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PackedLoadTest {
    @ParameterizedTest
    @EnumSource
    void aLoadShrinksInTheLogButNeverSoFarThatABatchOfEntriesIsHuge(LogForm form) {
        List<Version> rows = IntStream.range(100, 200)
                .mapToObj(number -> new Version(Key.of("key" + number), 0, number == 150 ? null : new byte[10_000]))
                .toList();
        LogCommand load = new LogCommand.Load(7, rows);
        assertThat(PositionalWriter.encode(load, form).length).isBetween(120_000, 130_000);
        assertThat(LogCommand.decode(PositionalWriter.encode(load, form))).isEqualTo(load);
    }
}
