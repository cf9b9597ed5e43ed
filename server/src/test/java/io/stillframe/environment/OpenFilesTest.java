package io.stillframe.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenFilesTest {
    private static final int PORTS = 3;

    @Test
    void theSharesLeaveFilesForTheLog() {
        int shared = Stream.of(OpenFiles.values())
                .mapToInt(share -> share.of(4096) * (share == OpenFiles.STRANGERS ? PORTS : 1))
                .sum();

        assertThat(4096 - shared).isGreaterThan(500);
    }

    @Test
    void noHeapAffordsMoreClientsThanTheirShare() {
        assertThat(ClientCount.affordable(new NodeMemory(1L << 50), OpenFiles.REDIS_CLIENTS))
                .isEqualTo(OpenFiles.REDIS_CLIENTS.max());
    }
}
