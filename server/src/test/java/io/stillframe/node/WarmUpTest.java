package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.format.KeySource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @TempDir
    Path dir;

    @Test
    @Timeout(180)
    void itServesUnderTlsWhileItIsAskedAndThenLeavesNothingBehind() throws Exception {
        Path scratch = dir.resolve("warm-up");
        Files.createDirectories(scratch.resolve("node0"));
        try (WarmUp warmUp = newWarmUp()) {
            assertThat(scratch).as("what a killed node has left").doesNotExist();

            await(() -> {
                assertThat(warmUp.goOn()).as("whether it has given up").isFalse();
                return warmUp.answered() > 1_000;
            });
            await(() -> !Files.exists(scratch));
        }
    }

    private WarmUp newWarmUp() throws IOException {
        return new WarmUp(new NodeOptions(
                dir, "127.0.0.1:0", null, List.of(), true, "", List.of(), false, dir, 0, dir, KeySource.FILES));
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(Duration.ofMillis(100));
        }
    }
}
