package io.stillframe.archive.destination;

import io.stillframe.protocol.Typed;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code s3://BUCKET/PREFIX?OPTION=VALUE&...}. The URI is stored and shown, so one with room for a secret is
 * refused, and no refusal repeats it. The prefix is empty or ends with a slash.
 */
record S3Location(
        String bucket,
        String prefix,
        @Nullable URI endpoint,
        @Nullable String region,
        @Nullable String profile,
        @Nullable String encryption,
        @Nullable String kmsKey,
        @Nullable Instant versionsAt,
        String uri) {
    private static final String SCHEME = "s3://";
    private static final List<String> OPTIONS =
            List.of("endpoint", "region", "profile", "sse", "sse-kms-key-id", "versions-at");
    private static final List<String> ENCRYPTIONS = List.of("AES256", "aws:kms", "aws:kms:dsse");

    static boolean isS3(String uri) {
        return uri.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    }

    /** Also refuses a prefix that S3 would take, but that nobody meant. */
    static S3Location parseTyped(String uri) {
        S3Location location = parse(SCHEME + uri.substring(SCHEME.length()));
        String mistake = Typed.mistakeInPath("/" + location.prefix());
        if (mistake != null) {
            throw invalid(mistake);
        }
        if (location.prefix().matches("(?s).*[&;](" + String.join("|", OPTIONS) + ")=.*")) {
            throw invalid("its options must start with a question mark");
        }
        return location;
    }

    static S3Location parse(String uri) {
        String[] pathAndQuery = uri.substring(SCHEME.length()).split("\\?", 2);
        String[] bucketAndPrefix = pathAndQuery[0].split("/", 2);
        String bucket = bucketAndPrefix[0];
        if (!bucket.matches("[A-Za-z0-9._-]{3,255}")) {
            throw invalid("it needs a bucket name, with no user or password");
        }
        String prefix = bucketAndPrefix.length == 1 ? "" : bucketAndPrefix[1].replaceAll("^/+|/+$", "");
        Map<String, String> options = pathAndQuery.length == 1 ? Map.of() : options(pathAndQuery[1]);
        String endpoint = options.get("endpoint");
        String region = options.get("region");
        String time = options.get("versions-at");
        if (region != null && !region.matches("[A-Za-z0-9_-]+")) {
            throw invalid("its region is not a name such as eu-west-1");
        }
        return new S3Location(
                bucket,
                prefix.isEmpty() ? "" : prefix + "/",
                endpoint == null ? null : endpoint(endpoint),
                region,
                options.get("profile"),
                encryption(options),
                options.get("sse-kms-key-id"),
                time == null ? null : time(time),
                uri);
    }

    /** Null unless the text is a URL with no room for a secret. */
    static @Nullable URI endpointIn(String text) {
        try {
            URI endpoint = new URI(text);
            return text.matches("https?://[^@?#]+") && endpoint.getHost() != null ? endpoint : null;
        } catch (URISyntaxException e) {
            return null;
        }
    }

    private static @Nullable String encryption(Map<String, String> options) {
        boolean hasKey = options.containsKey("sse-kms-key-id");
        String given = options.get("sse");
        if (given == null) {
            return hasKey ? "aws:kms" : null;
        }
        String kind = ENCRYPTIONS.stream()
                .filter(given::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> invalid("its sse must be one of " + String.join(", ", ENCRYPTIONS)));
        if (hasKey && kind.equals("AES256")) {
            throw invalid("sse-kms-key-id goes with sse=aws:kms");
        }
        return kind;
    }

    private static Instant time(String text) {
        try {
            // Decoding has turned the plus of an offset into a space.
            return OffsetDateTime.parse(
                            text.replaceFirst(" (?=\\d\\d:\\d\\d$)", "+").replace(' ', 'T'))
                    .toInstant();
        } catch (DateTimeParseException e) {
            throw invalid("its versions-at must be a time with a zone, such as 2030-01-05T09:14:00Z");
        }
    }

    private static Map<String, String> options(String query) {
        Map<String, String> options = new HashMap<>();
        for (String option : query.split("&", -1)) {
            String[] nameAndValue = option.split("=", 2);
            if (nameAndValue.length != 2 || !OPTIONS.contains(nameAndValue[0])) {
                throw invalid("its only options are " + String.join(", ", OPTIONS));
            }
            if (nameAndValue[1].isEmpty()) {
                throw invalid("its " + nameAndValue[0] + " is empty");
            }
            if (options.put(nameAndValue[0], decode(nameAndValue[1])) != null) {
                throw invalid("it gives " + nameAndValue[0] + " twice");
            }
        }
        return options;
    }

    private static String decode(String text) {
        try {
            return URLDecoder.decode(text, StandardCharsets.UTF_8);
        } catch (IllegalArgumentException e) {
            throw invalid("it has a stray % sign");
        }
    }

    private static URI endpoint(String text) {
        URI endpoint = endpointIn(text);
        if (endpoint == null) {
            throw invalid("its endpoint must be like https://HOST:PORT, with no user or password");
        }
        return endpoint;
    }

    private static ArchiveException invalid(String why) {
        return ArchiveException.refused("the S3 URI is not valid: " + why
                + ". Write s3://BUCKET/PREFIX?endpoint=URL&region=NAME, and give credentials as for any AWS tool,"
                + " such as in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    }

    @Override
    public String toString() {
        return uri;
    }
}
