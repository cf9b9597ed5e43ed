package io.stillframe.archive.destination;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.utils.AttributeMap;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Reads a range of a file with only the SDK's signer and its HTTP client. A whole call of the SDK takes twice the CPU,
 * which in a restore from a long chain is nearly as much as packing the rows. See {@code journal/bucket-restores.md}.
 *
 * <p>It decides nothing itself. It copies the address and the region from a read that the SDK has made, and accepts only
 * the very bytes that it asked for. After any other outcome it is off until the SDK has read again, so retries and the
 * meaning of errors stay the SDK's. Any thread may call.
 */
final class S3Shortcut implements ExecutionInterceptor {
    /** Other kinds of bucket are signed for in other ways. */
    private static final Pattern SCOPE =
            Pattern.compile("^AWS4-HMAC-SHA256 Credential=[^,]*/([^/,]+)/s3/aws4_request,");

    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-(\\d{1,18})/(\\d{1,18})");

    private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();
    private static final int PARTIAL_CONTENT = 206;

    /** A store that refuses it, as when only the SDK allows for a wrong clock, must not get every request twice. */
    private static final int REFUSALS_MAX = 3;

    /** A read of the bucket, whose path lacks only the key. */
    private record Model(SdkHttpRequest request, String region) {}

    private final AwsCredentialsProvider credentials;
    private final Duration timeout;
    private volatile @Nullable SdkHttpClient http;
    private volatile @Nullable Model model;
    private final AtomicInteger refusalsInARow = new AtomicInteger();

    S3Shortcut(AwsCredentialsProvider credentials, Duration timeout) {
        this.credentials = credentials;
        this.timeout = timeout;
    }

    /** The same builder, whose client this shares with the SDK. */
    SdkHttpClient.Builder<?> sharing(SdkHttpClient.Builder<?> builder) {
        final class Sharing implements SdkHttpClient.Builder<Sharing> {
            @Override
            public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
                SdkHttpClient built = builder.buildWithDefaults(defaults);
                http = built;
                return built;
            }
        }
        return new Sharing();
    }

    @Override
    public void afterExecution(Context.AfterExecution call, ExecutionAttributes attributes) {
        if (model != null
                || refusalsInARow.get() >= REFUSALS_MAX
                || !(call.request() instanceof GetObjectRequest get)
                || call.httpResponse().statusCode() != PARTIAL_CONTENT) {
            return;
        }
        SdkHttpRequest sent = call.httpRequest();
        String path = sent.encodedPath();
        String key = SdkHttpUtils.urlEncodeIgnoreSlashes(get.key());
        Matcher scope = SCOPE.matcher(sent.firstMatchingHeader("Authorization").orElse(""));
        if (scope.find() && path.endsWith("/" + key) && sent.numRawQueryParameters() == 0) {
            SdkHttpRequest.Builder bare = sent.toBuilder()
                    .encodedPath(path.substring(0, path.length() - key.length()))
                    .headers(Map.<String, List<String>>of());
            sent.firstMatchingHeader("User-Agent").ifPresent(agent -> bare.putHeader("User-Agent", agent));
            model = new Model(bare.build(), scope.group(1));
        }
    }

    /** As {@link Destination#read}, but null means that the SDK has to be asked. The listener gets the headers of a success. */
    @Nullable
    Fetched tryRead(
            String key, long offset, int length, IntFunction<Fetched> room, Consumer<SdkHttpResponse> onAnswer) {
        Model known = model;
        SdkHttpClient client = http;
        if (known == null || client == null) {
            return null;
        }
        Fetched bytes = null;
        try {
            SdkHttpRequest signed = sign(known, key, offset, length);
            bytes = exchange(
                    client.prepareRequest(
                            HttpExecuteRequest.builder().request(signed).build()),
                    offset,
                    length,
                    room,
                    onAnswer);
        } catch (IOException | SdkException | IllegalStateException failure) {
            // The SDK will meet the same, and say what it means.
        }
        if (bytes == null) {
            model = null;
        }
        return bytes;
    }

    private SdkHttpRequest sign(Model known, String key, long offset, int length) {
        SdkHttpRequest unsigned = known.request().toBuilder()
                .encodedPath(known.request().encodedPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(key))
                .putHeader("Range", "bytes=" + offset + "-" + (offset + length - 1))
                .build();
        return SIGNER.sign(signing -> signing.identity(credentials.resolveCredentials())
                        .request(unsigned)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, known.region())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request();
    }

    private @Nullable Fetched exchange(
            ExecutableHttpRequest request,
            long offset,
            int lengthMax,
            IntFunction<Fetched> room,
            Consumer<SdkHttpResponse> onAnswer)
            throws IOException {
        // The socket's own limit never ends an answer that trickles.
        CompletableFuture<Boolean> inTime = new CompletableFuture<>();
        inTime.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionallyAsync(
                        _ -> {
                            request.abort();
                            return false;
                        },
                        ReadThreads.POOL);
        boolean whole = false;
        try {
            HttpExecuteResponse answer = request.call();
            int length = lengthOf(answer.httpResponse(), offset, lengthMax);
            InputStream body = answer.responseBody().orElse(null);
            if (length < 0 || body == null) {
                int status = answer.httpResponse().statusCode();
                boolean isOwnFault =
                        status < HttpStatusCode.INTERNAL_SERVER_ERROR && status != HttpStatusCode.NOT_FOUND;
                refusalsInARow.addAndGet(isOwnFault ? 1 : 0);
                return null;
            }
            Fetched bytes = room.apply(length);
            new DataInputStream(body).readFully(bytes.array(), 0, length);
            body.close();
            whole = true;
            refusalsInARow.set(0);
            onAnswer.accept(answer.httpResponse());
            return bytes;
        } finally {
            inTime.complete(true);
            if (!whole) {
                request.abort();
            }
        }
    }

    /** Negative unless the answer has the bytes that were asked for, or all of them that the file has. */
    private static int lengthOf(SdkHttpResponse answer, long offset, int lengthMax) {
        Matcher range = CONTENT_RANGE.matcher(
                answer.firstMatchingHeader("Content-Range").orElse(""));
        if (answer.statusCode() != PARTIAL_CONTENT || !range.matches()) {
            return -1;
        }
        long length = Math.min(lengthMax, Long.parseLong(range.group(3)) - offset);
        boolean asAsked = Long.parseLong(range.group(1)) == offset
                && Long.parseLong(range.group(2)) == offset + length - 1
                && answer.firstMatchingHeader("Content-Length").orElse("").equals(Long.toString(length));
        return asAsked ? (int) length : -1;
    }
}
