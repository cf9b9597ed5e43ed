package io.stillframe.archive.destination;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.profiles.ProfileFile;

class SharedCredentialsTest {
    private final AtomicInteger sessions = new AtomicInteger();
    private boolean serviceIsDown;
    private long nowNanos;
    private final SharedCredentials credentials =
            new SharedCredentials(() -> files("a"), _ -> newProvider(), () -> nowNanos);

    @Test
    void everyOpeningUsesTheSameSessionUntilTheFilesChange() {
        for (int opening = 0; opening < 3; opening++) {
            credentials.follow(files("a"));
            assertThat(session()).isEqualTo("1");
        }

        credentials.follow(files("b"));
        assertThat(session()).isEqualTo("2");
    }

    @Test
    void refusedCredentialsAreReplacedNowAndThenAndOnlyByOthers() {
        session();
        credentials.doubt();
        assertThat(session()).isEqualTo("2");
        credentials.doubt();
        assertThat(session()).isEqualTo("2");

        nowNanos += Duration.ofMinutes(1).toNanos();
        serviceIsDown = true;
        assertThat(session()).isEqualTo("2");
    }

    private String session() {
        return credentials.resolveCredentials().accessKeyId();
    }

    private AwsCredentialsProvider newProvider() {
        AtomicReference<AwsCredentials> kept = new AtomicReference<>();
        return () -> {
            if (kept.get() == null && serviceIsDown) {
                throw new IllegalStateException("the token service is down");
            }
            if (kept.get() == null) {
                kept.set(AwsBasicCredentials.create(Integer.toString(sessions.incrementAndGet()), "secret"));
            }
            return kept.get();
        };
    }

    private static ProfileFile files(String region) {
        return ProfileFile.builder()
                .type(ProfileFile.Type.CONFIGURATION)
                .content("[default]\nregion = " + region + "\n")
                .build();
    }
}
