package io.stillframe.archive;

import java.util.Set;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Says whether a store's refusal may pass, in words that hold no part of the request's credentials. */
final class S3Errors {
    private static final Set<Integer> PASSING_STATUSES = Set.of(408, 409, 429);
    private static final Set<String> PASSING_CODES =
            Set.of("RequestTimeout", "IncompleteBody", "BadDigest", "ExpiredToken", "RequestTimeTooSkewed");
    private static final int NOT_IMPLEMENTED = 501;

    private S3Errors() {}

    /** The store's own message is left out, and the exception too, since some repeat the access key. */
    static ArchiveException refusal(String what, S3Exception error) {
        int status = error.statusCode();
        String code =
                error.awsErrorDetails() == null ? null : error.awsErrorDetails().errorCode();
        boolean retryable = (status >= 500 && status != NOT_IMPLEMENTED)
                || PASSING_STATUSES.contains(status)
                || (code != null && PASSING_CODES.contains(code));
        String answer = "the store answered " + status + (code == null ? "" : " " + code);
        return new ArchiveException(what + answer + (retryable ? "" : remedy(status)), retryable, null);
    }

    private static String remedy(int status) {
        return switch (status) {
            case 401, 403 -> ". Check the credentials, and that they may list, read, write and delete in the bucket";
            case 404 -> ". Check the bucket's name, or create it";
            case NOT_IMPLEMENTED -> ". The store must support conditional writes (If-None-Match)";
            default -> ". Check the URI's endpoint and region";
        };
    }
}
