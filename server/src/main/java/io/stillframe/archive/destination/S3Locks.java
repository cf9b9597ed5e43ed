package io.stillframe.archive.destination;

import io.stillframe.archive.destination.S3Errors.Action;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectLockLegalHoldStatus;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Reads a file's Object Lock. S3 itself does not refuse to delete a locked file: it hides it behind a delete marker. See
 * {@code journal/real-buckets.md}.
 */
record S3Locks(S3Bucket bucket) {
    @Nullable
    String whyLocked(String name) {
        String key = bucket.keyOf(name);
        HeadObjectResponse file =
                bucket.call(Action.READ, name, s3 -> head(s3, key)).orElse(null);
        // Only a bucket with versions can have locks.
        if (file == null || file.versionId() == null) {
            return null;
        }
        // The head has these too, but leaves them out without a word if the right to read them is missing.
        Instant until = ask(
                        Action.READ_RETENTION,
                        name,
                        s3 -> s3.getObjectRetention(
                                get -> get.bucket(bucket.name()).key(key)))
                .map(answer -> answer.retention())
                .map(retention -> retention.retainUntilDate())
                .orElse(Instant.MIN);
        if (until.isAfter(timeOfStore(file))) {
            return "Object Lock keeps it until " + until;
        }
        return ask(
                        Action.READ_LEGAL_HOLD,
                        name,
                        s3 -> s3.getObjectLegalHold(
                                get -> get.bucket(bucket.name()).key(key)))
                .map(answer -> answer.legalHold())
                .filter(hold -> hold.status() == ObjectLockLegalHoldStatus.ON)
                .map(_ -> "it is under a legal hold")
                .orElse(null);
    }

    private Optional<HeadObjectResponse> head(S3Client s3, String key) {
        try {
            return Optional.of(s3.headObject(head -> head.bucket(bucket.name()).key(key)));
        } catch (S3Exception e) {
            if (e.statusCode() == HttpStatusCode.NOT_FOUND) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Empty if the file has no lock, the bucket allows none, or the store does not know the call. */
    private <T> Optional<T> ask(Action action, String name, Function<S3Client, T> request) {
        return bucket.call(action, name, s3 -> {
            try {
                return Optional.of(request.apply(s3));
            } catch (S3Exception e) {
                if (S3Errors.saysThereIsNone(e)
                        || (e.statusCode() == HttpStatusCode.FORBIDDEN && bucketHasNoObjectLock(s3))) {
                    return Optional.empty();
                }
                throw e;
            }
        });
    }

    /** Object Lock cannot be turned off, so such a bucket has no locks. It can be turned on, so this is not remembered. */
    private boolean bucketHasNoObjectLock(S3Client s3) {
        try {
            s3.getObjectLockConfiguration(get -> get.bucket(bucket.name()));
            return false;
        } catch (S3Exception e) {
            if (S3Errors.mayPass(e)) {
                throw e;
            }
            return S3Errors.saysBucketHasNoObjectLock(e);
        }
    }

    /** The lock ends by the store's clock. */
    private static Instant timeOfStore(HeadObjectResponse answer) {
        try {
            return answer.sdkHttpResponse()
                    .firstMatchingHeader("Date")
                    .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
                    .orElseGet(Instant::now);
        } catch (DateTimeParseException e) {
            return Instant.now();
        }
    }
}
