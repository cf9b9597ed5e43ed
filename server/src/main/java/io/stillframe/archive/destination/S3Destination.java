package io.stillframe.archive.destination;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A prefix in a bucket. Each file is one request, so an upload that is cut off leaves nothing behind. */
final class S3Destination implements Destination {
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final int DELETES_PER_REQUEST_MAX = 1_000;

    private final S3Location location;
    private final S3Clients clients;
    private @Nullable S3Client client;
    private @Nullable S3Uploader uploader;
    private volatile boolean versioned;

    S3Destination(S3Location location, AwsCredentialsProvider credentials, S3Clients.Timeouts timeouts) {
        this(location, new S3Clients(location, credentials, timeouts, S3Clients.Transport.HTTP));
    }

    S3Destination(S3Location location, S3Clients clients) {
        this.location = location;
        this.clients = clients;
    }

    /** Returns the interface, so that code which never uses S3 loads none of the SDK. */
    static Destination open(S3Location location) {
        return new S3Destination(location, DefaultCredentialsProvider.builder().build(), S3Clients.Timeouts.DEFAULT);
    }

    @Override
    public void put(String name, List<byte[]> parts) {
        S3Body body = new S3Body(parts);
        call("write", name, s3 -> s3.putObject(putRequest(name, body).build(), body.content()));
    }

    @Override
    public void putInExistingFolder(String name, List<byte[]> parts, UploadLimits limits) {
        call("write", name, _ -> {
            uploader().put(location.bucket(), keyOf(name), parts, limits);
            return true;
        });
    }

    @Override
    public void requireConditionalWrites(String name, byte[] content) {
        if (putIfAbsent(name, content)) {
            throw ArchiveException.refused(
                    location + " replaced a file that it was asked to keep. " + S3Errors.NEEDS_CONDITIONAL_WRITES);
        }
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content) {
        S3Body body = new S3Body(List.of(content));
        return call("write", name, s3 -> {
            try {
                s3.putObject(putRequest(name, body).ifNoneMatch("*").build(), body.content());
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() == PRECONDITION_FAILED) {
                    return false;
                }
                throw e;
            }
        });
    }

    @Override
    public byte @Nullable [] read(String name, long offset, int length) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        return this.<byte @Nullable []>call("read", name, s3 -> {
            try {
                return s3.getObject(
                        get -> get.bucket(location.bucket()).key(keyOf(name)).range(range),
                        (answer, body) -> receive(answer, body, length));
            } catch (NoSuchKeyException e) {
                return null;
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return new byte[0];
                }
                throw e;
            }
        });
    }

    @Override
    public List<String> list(String folder) {
        String prefix = keyOf(folder) + "/";
        return call("list", folder, s3 -> {
            List<String> keys = new ArrayList<>();
            for (ListObjectsV2Response page : pages(s3, prefix)) {
                page.contents().forEach(object -> keys.add(object.key()));
                page.commonPrefixes().forEach(child -> keys.add(child.prefix()));
            }
            return keys.stream()
                    .map(key -> key.substring(prefix.length()).replace("/", ""))
                    .filter(name -> !name.isEmpty())
                    .sorted()
                    .toList();
        });
    }

    @Override
    public void listSizes(String folder, ObjLongConsumer<String> action) {
        String prefix = keyOf(folder) + "/";
        call("list", folder, s3 -> {
            for (ListObjectsV2Response page : pages(s3, prefix)) {
                page.contents().stream()
                        .filter(object -> !object.key().equals(prefix))
                        .forEach(object -> action.accept(object.key().substring(prefix.length()), object.size()));
            }
            return true;
        });
    }

    @Override
    public Executor concurrentReads() {
        return Thread::startVirtualThread;
    }

    @Override
    public void delete(List<String> names) {
        names.stream().gather(Gatherers.windowFixed(DELETES_PER_REQUEST_MAX)).forEach(this::deleteBatch);
    }

    /** Old versions are left alone: keeping them from whoever holds these credentials is what versioning is for. */
    @Override
    public @Nullable String whyDeletesFreeNothing() {
        if (!versioned
                || call("read the lifecycle rules for", "", s3 -> S3Lifecycle.expiresOldVersions(s3, location))) {
            return null;
        }
        return "the bucket keeps every version, so deleted backups still take space. Give it a lifecycle rule with"
                + " NoncurrentVersionExpiration, and let these credentials read it (s3:GetLifecycleConfiguration)";
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
        if (uploader != null) {
            uploader.close();
        }
    }

    /** Reads straight into an array of the right size, where the SDK would copy the bytes three times. */
    private byte[] receive(GetObjectResponse answer, InputStream body, int lengthMax) {
        if (answer.versionId() != null && !answer.versionId().equals("null")) {
            versioned = true;
        }
        try {
            if (answer.contentLength() == null || answer.contentLength() > lengthMax) {
                return body.readAllBytes();
            }
            byte[] bytes = new byte[answer.contentLength().intValue()];
            new DataInputStream(body).readFully(bytes);
            return bytes;
        } catch (IOException e) {
            throw RetryableException.create("the answer broke off", e);
        }
    }

    private Iterable<ListObjectsV2Response> pages(S3Client s3, String prefix) {
        return s3.listObjectsV2Paginator(
                list -> list.bucket(location.bucket()).prefix(prefix).delimiter("/"));
    }

    private void deleteBatch(List<String> names) {
        List<ObjectIdentifier> objects = names.stream()
                .map(name -> ObjectIdentifier.builder().key(keyOf(name)).build())
                .toList();
        DeleteObjectsResponse response = call(
                "delete",
                names.getFirst(),
                s3 -> s3.deleteObjects(request -> request.bucket(location.bucket())
                        .delete(delete -> delete.objects(objects).quiet(true))));
        // The request as a whole succeeds even when some of its deletes fail.
        if (!response.errors().isEmpty()) {
            S3Error error = response.errors().getFirst();
            throw S3Errors.refusedDelete(
                    "cannot delete s3://" + location.bucket() + "/" + error.key() + ": ", error.code());
        }
    }

    private PutObjectRequest.Builder putRequest(String name, S3Body body) {
        return PutObjectRequest.builder()
                .bucket(location.bucket())
                .key(keyOf(name))
                .contentMD5(body.md5());
    }

    private String keyOf(String name) {
        return location.prefix() + name;
    }

    private <T extends @Nullable Object> T call(String verb, String name, Function<S3Client, T> request) {
        String what = "cannot " + verb + " s3://" + location.bucket() + "/" + keyOf(name) + ": ";
        try {
            return request.apply(client());
        } catch (S3Exception e) {
            throw S3Errors.refusal(what, e);
        } catch (SdkException | UncheckedIOException | IllegalStateException e) {
            // The last is how the SDK reports a credential process that failed, or a closed connection pool.
            throw new ArchiveException(what + e.getMessage(), true, e);
        }
    }

    /** Made on first use, since finding credentials or a region may block. */
    private synchronized S3Client client() {
        if (client == null) {
            try {
                client = clients.forCalls();
            } catch (SdkException e) {
                // A role's credentials come over the network, so their absence may pass.
                throw new ArchiveException(
                        "found no AWS credentials or no region for " + location
                                + ". Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a profile or role, for this"
                                + " process, and AWS_REGION or ?region=NAME",
                        true,
                        null);
            }
        }
        return client;
    }

    private synchronized S3Uploader uploader() {
        if (uploader == null) {
            uploader = new S3Uploader(clients.forUploads());
        }
        return uploader;
    }
}
