package io.stillframe.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressesTest {
    @ParameterizedTest
    @ValueSource(strings = {"db_1.example", "10.0.0.1", "[::1]", "::1", "[fe80::1%eth0]"})
    void spacesAroundAnAddressAreNoPartOfIt(String host) {
        assertThat(Addresses.clean(" " + host + ":7400\r")).isEqualTo(host + ":7400");
        assertThat(Addresses.parse(" " + host + ":7400\r").getHostString()).isEqualTo(host);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "a",
                ":1",
                "a:",
                "a :1",
                "a:1,b:2",
                "a:1 b:2",
                "redis://a:1",
                "\"a:1\"",
                "a:1:2",
                "fd00:10:244::5",
                "::1",
                "[::1]",
                "[::1:7400",
                "::1]:7400"
            })
    void whatIsNoAddressIsRefusedAndNotLookedUp(String text) {
        assertThatThrownBy(() -> Addresses.parse(text)).hasMessageContaining("HOST:PORT");
    }

    @Test
    void aHostIsGivenAsACertificateHoldsIt() {
        assertThat(Addresses.cleanHost(" *.example ")).isEqualTo("*.example");
        assertThat(Addresses.cleanHost("[::1]")).isEqualTo("::1");
        assertThatThrownBy(() -> Addresses.cleanHost("a.example:7400")).hasMessageContaining("no port");
    }
}
