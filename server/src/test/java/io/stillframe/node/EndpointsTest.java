package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only checks options: nothing here opens a socket. */
class EndpointsTest {
    private static Endpoints check(String listen, String advertise, boolean insecure) {
        return Endpoints.of(
                new NodeOptions(Path.of("unused"), listen, advertise, List.of(), "", List.of(), insecure, null, 0));
    }

    @Test
    void onlyLoopbackIsAllowedWithoutTlsOrInsecure() {
        assertThat(check("127.0.0.1:7400", null, false).advertised()).isEqualTo("127.0.0.1:7400");
        assertThatThrownBy(() -> check("0.0.0.0:7400", "db1", false)).hasMessageContaining("--insecure");
        assertThat(check("0.0.0.0:7400", "db1", true).advertised()).isEqualTo("db1:7400");
    }

    @Test
    void anAddressThatCannotWorkIsRefused() {
        assertThatThrownBy(() -> check("0.0.0.0:7400", null, true)).hasMessageContaining("--advertise");
        assertThatThrownBy(() -> check("127.0.0.1:65535", null, false)).hasMessageContaining("next two");
        assertThatThrownBy(() -> check("127.0.0.1", null, false)).hasMessageContaining("HOST:PORT");
    }
}
