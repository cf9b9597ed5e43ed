package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.format.KeySource;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only checks options: nothing here opens a socket. */
class EndpointsTest {
    private static Endpoints check(String listen, String advertise, boolean insecure) {
        return Endpoints.of(new NodeOptions(
                Path.of("unused"),
                listen,
                advertise,
                List.of(),
                false,
                "",
                List.of(),
                insecure,
                null,
                0,
                Path.of("unused"),
                KeySource.FILES));
    }

    @Test
    void onlyLoopbackIsAllowedWithoutTlsOrInsecure() {
        assertThat(check("127.0.0.1:7400", null, false).advertised()).isEqualTo("127.0.0.1:7400");
        assertThatThrownBy(() -> check("0.0.0.0:7400", "db1", false)).hasMessageContaining("--insecure");
        assertThat(check("0.0.0.0:7400", "db1", true).advertised()).isEqualTo("db1:7400");
    }

    @ParameterizedTest
    @CsvSource({
        "fd00:10:244::5, [fd00:10:244::5]:7400",
        "fd00::1:a5, [fd00::1:a5]:7400",
        "2001:db8:0:0:0:0:1:5, [2001:db8:0:0:0:0:1:5]:7400",
        "::1, [::1]:7400",
        "[fd00::1:5], [fd00::1:5]:7400",
        "[fd00::1]:5, [fd00::1]:5",
        "fd00::5:7400, fd00::5:7400",
        "fd00::5:28000, fd00::5:28000",
        "db1.example.com., db1.example.com.:7400"
    })
    void anAdvertisedAddressGetsAPortUnlessItHasOne(String typed, String advertised) {
        assertThat(check("127.0.0.1:7400", typed, false).advertised()).isEqualTo(advertised);
    }

    @Test
    void anIpv6AddressThatMayEndInAPortIsRefusedUnlessItIsTheNodesOwn() {
        assertThatThrownBy(() -> check("[::]:7400", "fd00::1:5", true))
                .hasMessageContaining("write [fd00::1:5] or [fd00::1]:5");
        assertThat(check("[fd00::1:5]:7400", "fd00::1:5", true).advertised()).isEqualTo("[fd00::1:5]:7400");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"0.0.0.0", "::", "[::]:7400", "db1:0", "", "http://db1", "10.0.0.1/24", "db1,db2", "[fd00::5"})
    void whatNobodyCouldCallIsNotAdvertised(String typed) {
        assertThatThrownBy(() -> check("127.0.0.1:7400", typed, false)).hasMessageContaining(typed);
    }

    @Test
    void anAddressThatCannotWorkIsRefused() {
        assertThatThrownBy(() -> check("0.0.0.0:7400", null, true)).hasMessageContaining("--advertise");
        assertThatThrownBy(() -> check("127.0.0.1:65535", null, false)).hasMessageContaining("next two");
        assertThatThrownBy(() -> check("127.0.0.1", null, false)).hasMessageContaining("HOST:PORT");
    }
}
