package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.Key;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class ArgumentsTest {
    private static final long NOW = 1_000_000_000_000L;

    @Property
    void aPrintedKeyCanBePastedBack(@ForAll byte[] key) {
        assertThat(Arguments.bytes(Key.of(key).toString())).isEqualTo(key);
    }

    @Test
    void bytesThatTheLocaleLostAreRefusedRatherThanStored() {
        assertThatThrownBy(() -> Arguments.bytes("caf\uFFFD")).hasMessageContaining("\\xNN");
    }

    @ParameterizedTest
    @CsvSource({
        "1799150400123456789, 1799150400123456789",
        "2027-01-05T12:00:00.123456789Z, 1799150400123456789",
        "2027-01-05T13:00:00+01:00, 1799150400000000000",
        "-10m, 400000000000",
        "-7d, 1"
    })
    void momentsAreExact(String text, long timestamp) {
        assertThat(Moment.parse(text).timestamp(() -> NOW)).isEqualTo(timestamp);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-05T12:00:00", "2027-01-05", "0", "10m", "-10", "", "9999-01-01T00:00:00Z"})
    void unclearMomentsAreRefused(String text) {
        assertThatThrownBy(() -> Arguments.checked(Moment::parse).convert(text))
                .isInstanceOf(TypeConversionException.class);
    }
}
