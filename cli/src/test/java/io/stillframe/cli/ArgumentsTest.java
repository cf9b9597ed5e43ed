package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.UnsettledPeriod;
import java.util.List;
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
    @ValueSource(strings = {"1970-01-01T00:06:40Z", "-10m"})
    void onlyATimestampNamesAMomentInAnUnsettledPeriod(String text) {
        long inside = 400_000_000_000L;
        List<UnsettledPeriod> around = List.of(new UnsettledPeriod(inside - 5, inside));
        List<UnsettledPeriod> later = List.of(new UnsettledPeriod(inside + 1, UnsettledPeriod.OPEN));

        assertThatThrownBy(() -> Moment.parse(text).timestamp(() -> NOW, _ -> around))
                .hasMessageContaining((inside - 6) + " for the last moment before");
        assertThat(Moment.parse(text).timestamp(() -> NOW, _ -> later)).isEqualTo(inside);
        assertThat(Moment.parse(Long.toString(inside)).timestamp(() -> NOW, _ -> around))
                .isEqualTo(inside);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-05T12:00:00", "2027-01-05", "0", "10m", "-10", "", "9999-01-01T00:00:00Z"})
    void unclearMomentsAreRefused(String text) {
        assertThatThrownBy(() -> Arguments.checked(Moment::parse).convert(text))
                .isInstanceOf(TypeConversionException.class);
    }
}
