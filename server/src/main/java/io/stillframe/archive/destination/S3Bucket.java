package io.stillframe.archive.destination;

import io.stillframe.archive.destination.S3Errors.Action;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Makes the calls on one collection's objects, and turns their failures into {@link ArchiveException}s. */
final class S3Bucket implements AutoCloseable {
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final S3Location location;
    private final S3Clients clients;
    private final S3Shortcut shortcut;
    private @Nullable S3Client client;
    private @Nullable S3Client singleTries;
    private @Nullable S3Uploader uploader;
    private volatile boolean versioned;
    private volatile boolean expiring;

    S3Bucket(S3Location location, S3Clients clients) {
        this.location = location;
        this.clients = clients;
        this.shortcut = clients.newShortcut();
    }

    S3Location location() {
        return location;
    }

    String name() {
        return location.bucket();
    }

    String keyOf(String name) {
        return location.prefix() + name;
    }

    /** Whether a file that was read has shown that the bucket keeps old versions. That takes no further right. */
    boolean seemsVersioned() {
        return versioned;
    }

    /** The same for a lifecycle rule that deletes files. */
    boolean seemsToExpireFiles() {
        return expiring;
    }

    /** As {@link Destination#read}, of one version or the current one. */
    byte @Nullable [] read(String name, @Nullable String version, long offset, int length) {
        Fetched read = read(name, version, offset, length, Fetched::exactly);
        return read == null ? null : read.array();
    }

    @Nullable
    Fetched read(String name, @Nullable String version, long offset, int length, IntFunction<Fetched> room) {
        // Other files are often absent, which would take a second request.
        if (version == null && name.startsWith(Layout.DATA + "/")) {
            Fetched bytes = shortcut.tryRead(keyOf(name), offset, length, room, this::noteRules);
            if (bytes != null) {
                return bytes;
            }
        }
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        return this.<@Nullable Fetched>call(version == null ? Action.READ : Action.READ_VERSION, name, s3 -> {
            try {
                return s3.getObject(
                        get -> get.bucket(name())
                                .key(keyOf(name))
                                .versionId(version)
                                .range(range),
                        (answer, body) -> receive(answer, body, offset, length, room));
            } catch (NoSuchKeyException e) {
                return null;
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return Fetched.NOTHING;
                }
                throw e;
            }
        });
    }

    <T extends @Nullable Object> T call(Action action, String name, Function<S3Client, T> request) {
        return call(this::client, action, name, request);
    }

    /** A delete that is sent once. */
    <T> T deleteWithoutRetry(String name, Function<S3Client, T> request) {
        return call(this::singleTries, Action.DELETE, name, s3 -> {
            try {
                return request.apply(s3);
            } catch (SdkClientException | UncheckedIOException e) {
                throw new UnansweredDelete(S3Errors.noAnswer(Action.DELETE, addressOf(name), e));
            }
        });
    }

    private synchronized S3Client singleTries() {
        if (singleTries == null) {
            singleTries = clients.forSingleTries();
        }
        return singleTries;
    }

    private <T extends @Nullable Object> T call(
            Supplier<S3Client> sender, Action action, String name, Function<S3Client, T> request) {
        try {
            return request.apply(sender.get());
        } catch (S3Exception e) {
            if (S3Errors.mayBlameCredentials(action, e)) {
                clients.doubtCredentials();
            }
            throw S3Errors.refusal(action, addressOf(name), e);
        } catch (RejectedExecutionException e) {
            throw new ArchiveException("the connection for " + addressOf(name) + " has been closed", true, e);
        } catch (SdkException | UncheckedIOException | IllegalStateException e) {
            // The last is how the SDK reports a credential process that failed, or a closed connection pool.
            throw S3Errors.noAnswer(action, addressOf(name), e);
        }
    }

    String addressOf(String name) {
        return "s3://" + name() + "/" + keyOf(name);
    }

    synchronized S3Uploader uploader() {
        if (uploader == null) {
            uploader = new S3Uploader(clients.forUploads());
        }
        return uploader;
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
        if (singleTries != null) {
            singleTries.close();
        }
        if (uploader != null) {
            uploader.close();
        }
    }

    private void noteRules(SdkHttpResponse answer) {
        if (!answer.firstMatchingHeader("x-amz-version-id").orElse("null").equals("null")) {
            versioned = true;
        }
        if (answer.firstMatchingHeader("x-amz-expiration").orElse("").contains("expiry-date")) {
            expiring = true;
        }
    }

    /** Reads straight into an array of the right size, where the SDK would copy the bytes three times. */
    private @Nullable Fetched receive(
            GetObjectResponse answer, InputStream body, long offset, int lengthMax, IntFunction<Fetched> room) {
        noteRules(answer.sdkHttpResponse());
        // HTTP lets a store, or a proxy before it, ignore the range and send the whole file.
        boolean whole = answer.sdkHttpResponse().statusCode() == HttpStatusCode.OK && answer.contentRange() == null;
        long skipped = whole ? offset : 0;
        try {
            if (answer.contentLength() == null) {
                body.skipNBytes(skipped);
                return Fetched.of(body.readNBytes(lengthMax));
            }
            body.skipNBytes(Math.min(skipped, answer.contentLength()));
            Fetched bytes = room.apply(Math.clamp(answer.contentLength() - skipped, 0, lengthMax));
            new DataInputStream(body).readFully(bytes.array(), 0, bytes.length());
            return bytes;
        } catch (IOException e) {
            throw RetryableException.create("the answer broke off", e);
        }
    }

    /** Made on first use, since finding credentials or a region may block. */
    private synchronized S3Client client() {
        if (client == null) {
            client = clients.forCalls(shortcut);
        }
        return client;
    }
}
