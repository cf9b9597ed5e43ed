package io.stillframe.archive.destination;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * The settings of the AWS command line that say how to reach a store. The SDK for Java reads some of them differently,
 * and others not at all. A variable overrides the process's profile, and a profile that the URI names overrides both.
 */
record AwsSettings(
        Map<String, String> environment,
        ProfileFile profiles,
        @Nullable String namedProfile) {
    static final AwsSettings NONE =
            new AwsSettings(Map.of(), ProfileFile.aggregator().build(), null);

    AwsSettings {
        if (namedProfile != null && profiles.profile(namedProfile).isEmpty()) {
            throw new SetupException(
                    "the user " + System.getProperty("user.name") + " has no AWS profile " + namedProfile
                            + ". Add it to ~/.aws/config, or to the file in AWS_CONFIG_FILE",
                    null);
        }
    }

    static AwsSettings ofProcess(@Nullable String namedProfile) {
        try {
            return new AwsSettings(System.getenv(), ProfileFile.defaultProfileFile(), namedProfile);
        } catch (IllegalArgumentException malformed) {
            // The SDK names the line, and does not repeat it.
            throw new SetupException(
                    "the AWS config or credentials file is not valid: " + malformed.getMessage(), null);
        }
    }

    String profile() {
        return namedProfile != null ? namedProfile : variable("AWS_PROFILE").orElse("default");
    }

    Optional<String> region() {
        return setting(property("region"), "AWS_REGION", "AWS_DEFAULT_REGION");
    }

    Optional<String> authorityFile() {
        return setting(property("ca_bundle"), "AWS_CA_BUNDLE");
    }

    Optional<String> endpoint() {
        if (setting(property("ignore_configured_endpoint_urls"), "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS")
                .filter(Boolean::parseBoolean)
                .isPresent()) {
            return Optional.empty();
        }
        Optional<String> ofProfile = property("services")
                .flatMap(name -> profiles.getSection("services", name))
                .flatMap(services -> services.property("s3.endpoint_url"))
                .or(() -> property("endpoint_url"));
        return setting(ofProfile, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    }

    /** Whether the bucket's name goes into the path, and not into the host's. */
    boolean usesPathStyle(boolean hasOwnEndpoint) {
        return switch (property("s3.addressing_style").orElse("auto")) {
            case "path" -> true;
            case "virtual" -> false;
            default -> hasOwnEndpoint;
        };
    }

    /** The first of the variables that is not blank. */
    Optional<String> variable(String... names) {
        return Stream.of(names)
                .map(name -> environment.getOrDefault(name, "").strip())
                .filter(value -> !value.isEmpty())
                .findFirst();
    }

    private Optional<String> setting(Optional<String> ofProfile, String... variables) {
        return namedProfile != null
                ? ofProfile.or(() -> variable(variables))
                : variable(variables).or(() -> ofProfile);
    }

    private Optional<String> property(String name) {
        return profiles.profile(profile())
                .flatMap(found -> found.property(name))
                .filter(value -> !value.isBlank());
    }
}
