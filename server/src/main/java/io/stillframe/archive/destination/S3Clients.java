package io.stillframe.archive.destination;

import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Sets up the SDK so that every call ends in bounded time, and stores other than Amazon's understand it. */
final class S3Clients {
    /** For many small calls that do not depend on each other. */
    static final int CALLS_AT_ONCE = 16;

    private static final int ATTEMPTS_MAX = 3;
    private static final int CONNECTIONS_MAX = 64;

    /**
     * {@code silence} bounds a wait for the next byte, and {@code attempt} a whole request. A throttled one is repeated
     * after {@code throttled} to twice that. Some stores take one write a second to a name.
     */
    record Timeouts(Duration silence, Duration attempt, Duration throttled) {
        static final Timeouts DEFAULT =
                new Timeouts(Duration.ofSeconds(15), Duration.ofSeconds(120), Duration.ofSeconds(1));
    }

    /** Chooses what carries the requests, given the usual HTTP client. */
    interface Transport extends UnaryOperator<SdkHttpClient.Builder<?>> {
        Transport HTTP = usual -> usual;
    }

    private final S3Location location;
    private final AwsCredentialsProvider credentials;
    private final Timeouts timeouts;
    private final Transport transport;
    private final Supplier<AwsSettings> settings;

    S3Clients(S3Location location, AwsCredentialsProvider credentials, Timeouts timeouts, Transport transport) {
        this(location, credentials, timeouts, transport, () -> AwsSettings.NONE);
    }

    S3Clients(
            S3Location location,
            AwsCredentialsProvider credentials,
            Timeouts timeouts,
            Transport transport,
            Supplier<AwsSettings> settings) {
        this.location = location;
        this.credentials = credentials;
        this.timeouts = timeouts;
        this.transport = transport;
        this.settings = settings;
    }

    /** With this process's settings and credentials, which are not looked for yet. */
    static S3Clients ofProcess(S3Location location) {
        AwsHttpService.install();
        SharedCredentials credentials = SharedCredentials.of(location.profile());
        return new S3Clients(location, credentials, Timeouts.DEFAULT, Transport.HTTP, () -> {
            AwsSettings found = AwsSettings.ofProcess(location.profile());
            credentials.follow(found.profiles());
            return found;
        });
    }

    void doubtCredentials() {
        if (credentials instanceof SharedCredentials shared) {
            shared.doubt();
        }
    }

    S3Shortcut newShortcut() {
        return new S3Shortcut(credentials, timeouts.attempt());
    }

    /** Fails if there are no credentials or no region. Looking for them may block. */
    S3Client forCalls() {
        return forCalls(newShortcut());
    }

    /** The same for a client that the shortcut learns from. */
    S3Client forCalls(S3Shortcut shortcut) {
        AwsSettings found = settings.get();
        Apache5HttpClient.Builder http = AwsHttpService.builder(found);
        try {
            credentials.resolveCredentials();
        } catch (SdkException | IllegalStateException e) {
            // A role's credentials come over the network, so their absence may pass. The cause may hold what a
            // credential process has printed.
            String remedy = location.profile() == null
                    ? "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for this process, or check its role or its"
                    : "Check the";
            throw new ArchiveException(
                    "found no AWS credentials for " + location + ". " + remedy + " profile '" + found.profile()
                            + "', as with `aws sts get-caller-identity`",
                    true,
                    null);
        }
        return create(found, http, timeouts.silence(), ATTEMPTS_MAX, shortcut);
    }

    /** For requests that must not be left behind by a repeat. It waits for an answer as long as a request may take. */
    S3Client forSingleTries() {
        AwsSettings found = settings.get();
        return create(found, AwsHttpService.builder(found), timeouts.attempt(), 1, newShortcut());
    }

    /**
     * For files, whose requests each bring a time limit. Silence says nothing here: a slow store reads from its
     * socket's buffer for long after the last byte was sent.
     */
    S3Client forUploads() {
        AwsSettings found = settings.get();
        return create(found, AwsHttpService.builder(found), Duration.ofDays(1), 1, newShortcut());
    }

    private S3Client create(
            AwsSettings found,
            Apache5HttpClient.Builder http,
            Duration answerSilence,
            int attempts,
            S3Shortcut shortcut) {
        Duration longestPause = timeouts.throttled().multipliedBy(2);
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(credentials)
                .httpClientBuilder(shortcut.sharing(transport.apply(http.maxConnections(CONNECTIONS_MAX)
                        .connectionTimeout(timeouts.silence())
                        .socketTimeout(answerSilence))))
                .overrideConfiguration(configuration -> configuration
                        .apiCallAttemptTimeout(timeouts.attempt())
                        .addExecutionInterceptor(S3Body.PACER)
                        .addExecutionInterceptor(shortcut)
                        .defaultProfileName(location.profile())
                        .retryStrategy(retries -> retries.maxAttempts(attempts)
                                .throttlingBackoffStrategy(
                                        BackoffStrategy.exponentialDelayHalfJitter(longestPause, longestPause))))
                // Many stores know only Content-MD5, not the SDK's newer trailing checksums.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .addPlugin(LegacyMd5Plugin.create())
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false));
        Optional<URI> endpoint = Optional.ofNullable(location.endpoint())
                .or(() -> found.endpoint().map(S3Clients::configuredEndpoint));
        endpoint.ifPresent(builder::endpointOverride);
        builder.forcePathStyle(found.usesPathStyle(endpoint.isPresent()));
        builder.region(Optional.ofNullable(location.region())
                .or(found::region)
                .or(() -> endpoint.map(_ -> "us-east-1"))
                .map(Region::of)
                .orElseGet(this::regionOfMachine));
        return builder.build();
    }

    private Region regionOfMachine() {
        try {
            return DefaultAwsRegionProviderChain.builder().build().getRegion();
        } catch (SdkException e) {
            throw new ArchiveException(
                    "found no AWS region for " + location + ". Add ?region=NAME, or set AWS_REGION for this process",
                    true,
                    null);
        }
    }

    private static URI configuredEndpoint(String text) {
        URI endpoint = S3Location.endpointIn(text);
        if (endpoint == null) {
            throw new SetupException(
                    "AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL and a profile's endpoint_url must be like https://HOST:PORT",
                    null);
        }
        return endpoint;
    }
}
