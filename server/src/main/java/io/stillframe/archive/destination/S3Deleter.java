package io.stillframe.archive.destination;

import io.stillframe.archive.destination.S3Errors.Action;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Deletes files in batches or, where the store lacks that call, one by one. */
record S3Deleter(S3Bucket bucket, S3Findings findings, boolean retries) {
    private static final int DELETES_PER_REQUEST_MAX = 1_000;

    void delete(List<String> names) {
        names.stream().gather(Gatherers.windowFixed(DELETES_PER_REQUEST_MAX)).forEach(this::deleteSome);
    }

    private void deleteSome(List<String> names) {
        if (findings.lacksBatchDeletes || !send(names.getFirst(), s3 -> tryBatch(s3, names))) {
            names.stream()
                    .gather(Gatherers.mapConcurrent(S3Clients.CALLS_AT_ONCE, this::deleteOne))
                    .forEach(_ -> {});
            findings.lacksBatchDeletes = true;
        }
    }

    /** Stores refuse an unknown call with all kinds of errors. If this one had another cause, a single delete shows it. */
    private boolean tryBatch(S3Client s3, List<String> names) {
        List<ObjectIdentifier> objects = names.stream()
                .map(name -> ObjectIdentifier.builder().key(bucket.keyOf(name)).build())
                .toList();
        List<S3Error> errors;
        try {
            errors = s3.deleteObjects(request -> request.bucket(bucket.name())
                            .delete(delete -> delete.objects(objects).quiet(true)))
                    .errors();
        } catch (S3Exception e) {
            if (S3Errors.mayPass(e)) {
                throw e;
            }
            return false;
        }
        // The request as a whole succeeds even when some of its deletes fail.
        for (S3Error error : errors) {
            if (!"NoSuchKey".equals(error.code())) {
                throw S3Errors.refusedDelete("s3://" + bucket.name() + "/" + error.key(), error);
            }
        }
        return true;
    }

    private boolean deleteOne(String name) {
        return send(name, s3 -> {
            try {
                s3.deleteObject(request -> request.bucket(bucket.name()).key(bucket.keyOf(name)));
                return true;
            } catch (NoSuchKeyException absent) {
                return false;
            }
        });
    }

    private boolean send(String name, Function<S3Client, Boolean> request) {
        return retries ? bucket.call(Action.DELETE, name, request) : bucket.deleteWithoutRetry(name, request);
    }
}
