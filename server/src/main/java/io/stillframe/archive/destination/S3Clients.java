package io.stillframe.archive.destination;

import java.time.Duration;
import java.util.function.UnaryOperator;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Sets up the SDK so that every call ends in bounded time, and stores other than Amazon's understand it. */
final class S3Clients {
    private static final int ATTEMPTS_MAX = 3;
    private static final int CONNECTIONS_MAX = 64;

    /** {@code silence} bounds a wait for the next byte, and {@code attempt} a whole request. */
    record Timeouts(Duration silence, Duration attempt) {
        static final Timeouts DEFAULT = new Timeouts(Duration.ofSeconds(15), Duration.ofSeconds(120));
    }

    /** Chooses what carries the requests, given the usual HTTP client. */
    interface Transport extends UnaryOperator<SdkHttpClient.Builder<?>> {
        Transport HTTP = usual -> usual;
    }

    private final S3Location location;
    private final AwsCredentialsProvider credentials;
    private final Timeouts timeouts;
    private final Transport transport;

    S3Clients(S3Location location, AwsCredentialsProvider credentials, Timeouts timeouts, Transport transport) {
        this.location = location;
        this.credentials = credentials;
        this.timeouts = timeouts;
        this.transport = transport;
    }

    /** Fails if there are no credentials or no region. Looking for them may block. */
    S3Client forCalls() {
        credentials.resolveCredentials();
        return create(timeouts.silence(), ATTEMPTS_MAX);
    }

    /**
     * For files, whose requests each bring a time limit. Silence says nothing here: a slow store reads from its
     * socket's buffer for long after the last byte was sent.
     */
    S3Client forUploads() {
        return create(Duration.ofDays(1), 1);
    }

    private S3Client create(Duration answerSilence, int attempts) {
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(credentials)
                .httpClientBuilder(transport.apply(Apache5HttpClient.builder()
                        .maxConnections(CONNECTIONS_MAX)
                        .connectionTimeout(timeouts.silence())
                        .socketTimeout(answerSilence)))
                .overrideConfiguration(configuration -> configuration
                        .apiCallAttemptTimeout(timeouts.attempt())
                        .addExecutionInterceptor(S3Body.PACER)
                        .retryStrategy(retries -> retries.maxAttempts(attempts)))
                // Many stores know only Content-MD5, not the SDK's newer trailing checksums.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .addPlugin(LegacyMd5Plugin.create())
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false));
        if (location.endpoint() != null) {
            builder.endpointOverride(location.endpoint())
                    .forcePathStyle(true)
                    .region(Region.of(
                            SdkSystemSetting.AWS_REGION.getStringValue().orElse("us-east-1")));
        }
        if (location.region() != null) {
            builder.region(Region.of(location.region()));
        }
        return builder.build();
    }
}
