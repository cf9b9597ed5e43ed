package io.stillframe.archive.destination;

import java.security.cert.CertificateException;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sorts and explains a store's refusals, in words that hold no part of the request's credentials. Only one is final:
 * that the store lacks a feature. The rest pass by themselves or need somebody to mend the setup. See {@code
 * journal/destinations.md}.
 */
final class S3Errors {
    static final int NOT_IMPLEMENTED = 501;

    /** A kind of call, and the right that it takes. */
    enum Action {
        READ("read", "s3:GetObject and s3:ListBucket"),
        READ_VERSION("read an old version of", "s3:GetObjectVersion"),
        LIST("list", "s3:ListBucket"),
        LIST_VERSIONS("list the versions of", "s3:ListBucketVersions"),
        WRITE("write", "s3:PutObject"),
        DELETE("delete", "s3:DeleteObject"),
        READ_RETENTION(
                "tell whether Object Lock keeps",
                "s3:GetObjectRetention and s3:GetObjectLegalHold or, if the bucket has no Object Lock, s3:GetBucketObjectLockConfiguration"),
        READ_LEGAL_HOLD("tell whether a legal hold keeps", "s3:GetObjectLegalHold"),
        READ_RULES("read the lifecycle rules for", "s3:GetLifecycleConfiguration");

        private final String verb;
        private final String right;

        Action(String verb, String right) {
            this.verb = verb;
            this.right = right;
        }

        private String failedOn(String address) {
            return "cannot " + verb + " " + address + ": ";
        }
    }

    /** Redirects while a new bucket's name spreads, a timeout, a conflicting operation, and throttling. */
    private static final Set<Integer> PASSING_STATUSES = Set.of(302, 307, 408, 409, 429);

    private static final Set<String> PASSING_CODES = Set.of(
            "BadDigest",
            "ExpiredToken",
            "IncompleteBody",
            "InternalError",
            "KMS.ThrottlingException",
            "OperationAborted",
            "PriorRequestNotComplete",
            "RequestTimeout",
            "RequestTimeTooSkewed",
            "ServiceUnavailable",
            "SlowDown",
            "TokenRefreshRequired");

    private static final Set<String> CREDENTIAL_CODES = Set.of("ExpiredToken", "InvalidToken", "TokenRefreshRequired");

    private static final Pattern KMS_RIGHT = Pattern.compile("\\bkms:[A-Z][A-Za-z]+");
    private static final Pattern EXPECTED_REGION = Pattern.compile("expecting '([\\w-]+)'");
    private static final int CAUSES_MAX = 16;

    /** The status is 0 for one key of a batch of deletes. The store's message is searched, and never repeated. */
    private record Answer(int status, String code, String message, Optional<String> region) {
        static Answer of(S3Exception error) {
            Optional<AwsErrorDetails> details = Optional.ofNullable(error.awsErrorDetails());
            String message = details.map(AwsErrorDetails::errorMessage).orElse("");
            return new Answer(
                    error.statusCode(),
                    details.map(AwsErrorDetails::errorCode).orElse(""),
                    message,
                    details.map(AwsErrorDetails::sdkHttpResponse)
                            .flatMap(http -> http.firstMatchingHeader("x-amz-bucket-region"))
                            .or(() -> EXPECTED_REGION
                                    .matcher(message)
                                    .results()
                                    .map(match -> match.group(1))
                                    .findFirst()));
        }

        boolean mentions(String... words) {
            return Stream.of(words).anyMatch((code + " " + message).toLowerCase(Locale.ROOT)::contains);
        }
    }

    private S3Errors() {}

    /** The exception is left out, since some stores repeat the access key. */
    static ArchiveException refusal(Action action, String address, S3Exception error) {
        return refusal(action, address, Answer.of(error), mayPass(error));
    }

    static ArchiveException refusedDelete(String address, S3Error error) {
        String code = Objects.requireNonNullElse(error.code(), "an error");
        Answer answer = new Answer(0, code, Objects.requireNonNullElse(error.message(), ""), Optional.empty());
        return refusal(Action.DELETE, address, answer, PASSING_CODES.contains(code));
    }

    static ArchiveException noAnswer(Action action, String address, RuntimeException failure) {
        Optional<Throwable> distrust = Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(CAUSES_MAX)
                .filter(cause -> cause instanceof CertificateException || cause instanceof SSLPeerUnverifiedException)
                .findFirst();
        if (distrust.isEmpty()) {
            return new ArchiveException(action.failedOn(address) + failure.getMessage(), true, failure);
        }
        return new SetupException(
                action.failedOn(address) + "the store's TLS certificate is not trusted. It must be valid now, and for"
                        + " the endpoint's name. If a private authority issued it, name that one's PEM file in"
                        + " AWS_CA_BUNDLE (" + distrust.get().getMessage() + ")",
                failure);
    }

    static boolean mayPass(S3Exception error) {
        Answer answer = Answer.of(error);
        return (answer.status() >= 500 && answer.status() != NOT_IMPLEMENTED)
                || PASSING_STATUSES.contains(answer.status())
                || error.isThrottlingException()
                || PASSING_CODES.contains(answer.code());
    }

    /** Keys often lack the other rights on purpose. */
    static boolean mayBlameCredentials(Action action, S3Exception error) {
        Answer answer = Answer.of(error);
        return CREDENTIAL_CODES.contains(answer.code())
                || (answer.status() == 403
                        && Set.of(Action.READ, Action.LIST, Action.WRITE).contains(action));
    }

    /** Whether a request for a lock was answered with the news that there is none, or can be none. */
    static boolean saysThereIsNone(S3Exception error) {
        Answer answer = Answer.of(error);
        return Set.of(404, 405, NOT_IMPLEMENTED).contains(answer.status())
                || (answer.status() == 400 && answer.mentions("object lock", "objectlock"));
    }

    static boolean saysBucketHasNoObjectLock(S3Exception error) {
        return Answer.of(error).code().equals("ObjectLockConfigurationNotFoundError");
    }

    private static ArchiveException refusal(Action action, String address, Answer answer, boolean mayPass) {
        String said = ((answer.status() == 0 ? "" : answer.status() + " ") + answer.code()).strip();
        String meaning = meaningOf(action, answer, mayPass);
        String text = action.failedOn(address) + "the store answered " + said + (meaning == null ? "" : ". " + meaning);
        return mayPass || answer.status() == NOT_IMPLEMENTED
                ? new ArchiveException(text, mayPass, null)
                : new SetupException(text, null);
    }

    private static @Nullable String meaningOf(Action action, Answer answer, boolean mayPass) {
        return switch (answer.code()) {
            case "InvalidObjectState" ->
                "The file is in an archive storage class, such as Glacier. Have the store restore it, and let lifecycle"
                        + " rules archive only backups that are no longer needed";
            case "InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken", "InvalidSecurity" ->
                "Check the credentials";
            case "ExpiredToken", "TokenRefreshRequired" -> "The credentials have expired";
            case "RequestTimeTooSkewed" -> "This machine's clock differs too much from the store's";
            case "NoSuchBucket" -> "Check the bucket's name, or create it";
            case "AllAccessDisabled", "AccountProblem", "NotSignedUp", "UserSuspended" ->
                "The provider has disabled the bucket or its account";
            case "EntityTooLarge" -> "The store does not take a file of this size";
            case "PermanentRedirect", "AuthorizationHeaderMalformed", "IllegalLocationConstraintException" ->
                wrongRegion(answer);
            default -> {
                if (answer.status() == 507 || answer.mentions("quota", "storagefull")) {
                    yield "The store is full, or the bucket has reached its quota";
                }
                yield mayPass ? null : guess(action, answer);
            }
        };
    }

    /** For the codes that have many causes. */
    private static @Nullable String guess(Action action, Answer answer) {
        Optional<String> kmsRight = KMS_RIGHT
                .matcher(answer.message())
                .results()
                .map(MatchResult::group)
                .findFirst();
        if (kmsRight.isPresent()) {
            return "Allow " + kmsRight.get() + " on the KMS key that encrypts the files";
        }
        if (answer.mentions("encryption", "kms.", "kms:", " kms")) {
            return "Check the server-side encryption: the URI's sse and sse-kms-key-id, and that the KMS key is enabled";
        }
        if (answer.mentions("object lock", "objectlock", "worm")) {
            return "The bucket's Object Lock forbids it";
        }
        if (answer.status() == NOT_IMPLEMENTED) {
            return "The store lacks this call, or an option of it";
        }
        if (answer.status() == 407) {
            return "The proxy wants a user and password, as in HTTPS_PROXY=http://USER:PASSWORD@HOST:PORT";
        }
        if (answer.status() == 301) {
            return wrongRegion(answer);
        }
        if (answer.code().isEmpty()) {
            return "That is no error of S3. Check the endpoint, and any proxy on the way (HTTPS_PROXY, NO_PROXY)";
        }
        if (answer.status() == 401 || answer.status() == 403 || answer.code().equals("AccessDenied")) {
            return "A policy denies it. Allow " + action.right
                    + (action == Action.WRITE
                            ? " or, if the bucket demands server-side encryption, add sse=AES256 or sse=aws:kms to the URI"
                            : "");
        }
        return null;
    }

    private static String wrongRegion(Answer answer) {
        return answer.region()
                .map(region -> "The bucket is in another region. Add region=" + region + " to the URI")
                .orElse("Check the URI's endpoint and region");
    }
}
