package io.stillframe.archive.destination;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.utils.IoUtils;

/**
 * One profile's credentials, for all of a process's openings of collections. The SDK's providers keep theirs until they
 * near their end, so a provider stays until the AWS files change or its credentials fail. Any thread may call.
 *
 * <p>It is not closeable, since every client that is closed would close it.
 */
final class SharedCredentials implements AwsCredentialsProvider {
    /** A store that refuses every request must not cause as many to the token service. */
    private static final long RENEWAL_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final Cache<Optional<String>, SharedCredentials> BY_PROFILE =
            Caffeine.newBuilder().maximumSize(64).executor(Runnable::run).build();

    private record Source(ProfileFile files, AwsCredentialsProvider provider) {}

    private final Supplier<ProfileFile> files;
    private final Function<ProfileFile, AwsCredentialsProvider> providers;
    private final LongSupplier nanoTime;
    private @Nullable Source source;
    private boolean doubted;
    private long renewAtNanos;

    SharedCredentials(
            Supplier<ProfileFile> files,
            Function<ProfileFile, AwsCredentialsProvider> providers,
            LongSupplier nanoTime) {
        this.files = files;
        this.providers = providers;
        this.nanoTime = nanoTime;
        renewAtNanos = nanoTime.getAsLong();
    }

    /** Null is the process's profile, or whatever else the SDK finds. */
    static SharedCredentials of(@Nullable String profile) {
        return BY_PROFILE.get(
                Optional.ofNullable(profile),
                _ -> new SharedCredentials(
                        () -> AwsSettings.ofProcess(profile).profiles(),
                        found -> profile == null
                                ? DefaultCredentialsProvider.builder()
                                        .profileFile(found)
                                        .build()
                                : ProfileCredentialsProvider.builder()
                                        .profileFile(found)
                                        .profileName(profile)
                                        .build(),
                        System::nanoTime));
    }

    /** Starts afresh if these are not the files that the credentials came from. */
    synchronized void follow(ProfileFile found) {
        if (source == null || !source.files().equals(found)) {
            use(new Source(found, providers.apply(found)));
        }
    }

    /** They were refused. They may have been revoked or replaced, or be those of a fallback, such as the machine's role. */
    synchronized void doubt() {
        doubted = true;
    }

    @Override
    public AwsCredentials resolveCredentials() {
        if (takeDoubt()) {
            renew();
        }
        try {
            return provider().resolveCredentials();
        } catch (RuntimeException failure) {
            doubt();
            throw failure;
        }
    }

    private synchronized AwsCredentialsProvider provider() {
        if (source == null) {
            source = newSource();
        }
        return source.provider();
    }

    private synchronized boolean takeDoubt() {
        boolean due = doubted && nanoTime.getAsLong() - renewAtNanos >= 0;
        if (due) {
            doubted = false;
            renewAtNanos = nanoTime.getAsLong() + RENEWAL_PAUSE_NANOS;
        }
        return due;
    }

    /** Keeps what it has unless it gets others, since a refusal need not be the fault of the credentials. */
    private void renew() {
        Source fresh = newSource();
        try {
            fresh.provider().resolveCredentials();
            use(fresh);
        } catch (RuntimeException unavailable) {
            IoUtils.closeIfCloseable(fresh.provider(), null);
        }
    }

    private Source newSource() {
        ProfileFile found = files.get();
        return new Source(found, providers.apply(found));
    }

    private synchronized void use(Source next) {
        if (source != null) {
            IoUtils.closeIfCloseable(source.provider(), null);
        }
        source = next;
    }
}
