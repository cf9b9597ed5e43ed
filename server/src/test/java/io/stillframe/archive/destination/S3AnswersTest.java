package io.stillframe.archive.destination;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.stillframe.archive.Archive;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/** Answers that a real store on loopback cannot be made to give. */
class S3AnswersTest {
    private static final List<ByteBuffer> FILE = Parts.of(new byte[10]);
    private static final List<ByteBuffer> ZEROS = Collections.nCopies(16, ByteBuffer.allocateDirect(64 << 10));
    private static final String ZEROS_CRC32C = "FCmMEg==";
    private static final String ZEROS_MD5 = "ttgbNgpWctgMJ0MPORU+LA==";

    private final AtomicInteger requests = new AtomicInteger();
    private volatile HttpHandler handler;
    private HttpServer store;
    private Destination destination;

    @BeforeEach
    void start() throws IOException {
        store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        store.setExecutor(Thread::startVirtualThread);
        store.createContext("/", exchange -> {
            requests.incrementAndGet();
            exchange.getRequestBody().readAllBytes();
            handler.handle(exchange);
        });
        store.start();
        destination = open(SeaweedFs.credentials("secret"), MockS3.BRIEF_PAUSES);
    }

    @AfterEach
    void stop() {
        destination.close();
        store.stop(0);
    }

    @ParameterizedTest
    @CsvSource({
        "307, TemporaryRedirect, passes",
        "400, ThrottlingException, passes",
        "400, TokenRefreshRequired, passes",
        "409, ConditionalRequestConflict, passes",
        "429, TooManyRequests, passes",
        "507, XMinioStorageFull, passes",
        "301, PermanentRedirect, needs mending",
        "400, InvalidToken, needs mending",
        "403, AccessDenied, needs mending",
        "403, InvalidAccessKeyId, needs mending",
        "404, NoSuchBucket, needs mending",
        "501, NotImplemented, is final"
    })
    void aRefusalMeansTheSameForEveryKindOfCall(int status, String code, String meaning) {
        handler = exchange -> answer(exchange, status, "<Error><Code>" + code + "</Code></Error>");

        for (Runnable call : List.<Runnable>of(
                () -> destination.putInExistingFolder("data/a/file", FILE, UploadLimits.patient(0)),
                () -> destination.putIfAbsent("manifests/a", new byte[1]),
                () -> destination.read("data/a/file", 0, 1),
                () -> destination.list("data"),
                () -> destination.delete(List.of("data/a/file")))) {
            ArchiveException failure = catchThrowableOfType(ArchiveException.class, call::run);
            assertThat(failure).hasMessageContaining(code);
            assertThat(meaningOf(failure)).isEqualTo(meaning);
        }
    }

    @ParameterizedTest
    @CsvSource({"InternalError, passes", "AccessDenied, needs mending"})
    void oneFailedDeleteFailsItsBatch(String code, String meaning) {
        handler = exchange -> answer(
                exchange, 200, "<DeleteResult><Error><Key>k</Key><Code>" + code + "</Code></Error></DeleteResult>");

        assertThat(meaningOf(catchThrowableOfType(ArchiveException.class, () -> destination.delete(List.of("k")))))
                .isEqualTo(meaning);
    }

    @ParameterizedTest
    @CsvSource({
        "206, bytes 2-4/9, cde, 1",
        "206, bytes 0-2/9, abc, 2",
        "206, bytes 2-3/9, cd, 2",
        "200, '', abcdefghi, 2",
        "403, '', '', 2",
        "404, '', '', 2",
        "503, '', '', 2"
    })
    void aReadThatPassesTheSdkByTakesOnlyTheBytesThatItAskedFor(int status, String range, String body, int tries) {
        List<Boolean> bySdk = new CopyOnWriteArrayList<>();
        handler = exchange -> {
            bySdk.add(exchange.getRequestHeaders().containsKey("amz-sdk-invocation-id"));
            exchange.getResponseHeaders().add("Content-Range", bySdk.getLast() ? "bytes 2-4/9" : range);
            answer(exchange, bySdk.getLast() ? 206 : status, bySdk.getLast() ? "cde" : body);
        };

        for (int read = 0; read < 2; read++) {
            assertThat(destination.read("data/a/file", 2, 3)).asString(UTF_8).isEqualTo("cde");
        }
        assertThat(bySdk).isEqualTo(List.of(true, false, true).subList(0, 1 + tries));
    }

    @Test
    void aReadThatPassesTheSdkByIsGivenUpInTheTimeOfAnAttempt() {
        int length = 100;
        handler = exchange -> {
            exchange.getResponseHeaders().add("Content-Range", "bytes 0-" + (length - 1) + "/" + length);
            if (exchange.getRequestHeaders().containsKey("amz-sdk-invocation-id")) {
                answer(exchange, 206, "x".repeat(length));
                return;
            }
            try (exchange) {
                exchange.sendResponseHeaders(206, length);
                for (int sent = 0; sent < length; sent++) {
                    exchange.getResponseBody().write('y');
                    exchange.getResponseBody().flush();
                    LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
                }
            }
        };
        S3Clients.Timeouts brief =
                new S3Clients.Timeouts(Duration.ofMinutes(1), Duration.ofSeconds(2), Duration.ofMillis(10));

        try (Destination impatient = open(SeaweedFs.credentials("secret"), brief)) {
            for (int read = 0; read < 2; read++) {
                assertThat(impatient.read("data/a/file", 0, length))
                        .asString(UTF_8)
                        .isEqualTo("x".repeat(length));
            }
        }
    }

    @Test
    void aStoreThatAcceptsOnlyTheSdksReadsSoonGetsNoOthers() {
        handler = exchange -> {
            boolean bySdk = exchange.getRequestHeaders().containsKey("amz-sdk-invocation-id");
            answer(exchange, bySdk ? 206 : 403, "x");
        };

        for (int read = 0; read < 20; read++) {
            assertThat(destination.read("data/a/file", 0, 1)).hasSize(1);
        }
        assertThat(requests).hasValue(23);
    }

    @Test
    void credentialsThatCannotBeFetchedMayComeBack() {
        AwsCredentialsProvider unreachable = () -> {
            throw SdkClientException.create("timed out");
        };
        try (Destination without = open(unreachable, S3Clients.Timeouts.DEFAULT)) {
            assertThat(meaningOf(catchThrowableOfType(ArchiveException.class, () -> without.list("data"))))
                    .isEqualTo("passes");
        }
    }

    @Test
    void theRehearsalGetsThroughEveryCallWithoutAStore() {
        assertThatCode(S3Rehearsal::run).doesNotThrowAnyException();
    }

    @Test
    void aFileIsSentOnceForEachCall() {
        handler = exchange -> answer(exchange, 500, "<Error><Code>InternalError</Code></Error>");

        assertThatThrownBy(() -> destination.putInExistingFolder("data/a/file", FILE, UploadLimits.patient(0)))
                .hasMessageContaining("500");
        assertThat(requests).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({
        "confirms, crcmd5 crc",
        "confirms once, crcmd5 crc md5",
        "ignores, crcmd5 md5",
        "400, crcmd5 md5 md5",
        "501, crcmd5 md5 md5"
    })
    void largeFilesGoWithMd5UnlessTheStoreConfirmsTheQuickerChecksum(String reaction, String expected) {
        List<String> sent = new CopyOnWriteArrayList<>();
        handler = exchange -> {
            String crc = exchange.getRequestHeaders().getFirst("x-amz-checksum-crc32c");
            String md5 = exchange.getRequestHeaders().getFirst("Content-MD5");
            sent.add((ZEROS_CRC32C.equals(crc) ? "crc" : "") + (ZEROS_MD5.equals(md5) ? "md5" : ""));
            if (crc != null
                    && (reaction.equals("confirms") || (reaction.equals("confirms once") && sent.size() == 1))) {
                exchange.getResponseHeaders().add("x-amz-checksum-crc32c", crc);
            }
            answer(exchange, crc != null && reaction.matches("\\d+") ? Integer.parseInt(reaction) : 200, "");
        };

        destination.putInExistingFolder("data/a/first", ZEROS, UploadLimits.patient(0));
        destination.putInExistingFolder("data/a/second", ZEROS, UploadLimits.patient(0));

        assertThat(String.join(" ", sent)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"ExpiredToken", "InvalidToken"})
    void aRefusalForAnotherCauseDoesNotEndTheQuickerChecksum(String code) {
        handler = exchange -> answer(exchange, 400, "<Error><Code>" + code + "</Code></Error>");
        assertThatThrownBy(() -> destination.putInExistingFolder("data/a/first", ZEROS, UploadLimits.patient(0)))
                .hasMessageContaining(code);
        List<String> sent = new CopyOnWriteArrayList<>();
        handler = exchange -> {
            sent.add(exchange.getRequestHeaders().getFirst("x-amz-checksum-crc32c"));
            answer(exchange, 200, "");
        };

        destination.putInExistingFolder("data/a/first", ZEROS, UploadLimits.patient(0));

        assertThat(sent).containsExactly(ZEROS_CRC32C);
    }

    @Test
    void aCallThatOutlivesItsCollectionFailsInPlainWords() {
        handler = exchange -> answer(exchange, 200, "");
        destination.put("file", Parts.asArrays(FILE));
        destination.close();

        assertThatThrownBy(() -> destination.put("file", Parts.asArrays(FILE)))
                .isInstanceOf(ArchiveException.class)
                .hasMessageEndingWith("has been closed");
    }

    @Test
    void anUploadKeepsToItsRate() {
        handler = exchange -> answer(exchange, 200, "");
        UploadLimits tooSlowForItsTime = new UploadLimits(1 << 10, Duration.ofSeconds(2));

        assertThatThrownBy(() -> destination.putInExistingFolder("data/a/file", ZEROS, tooSlowForItsTime))
                .hasMessageContaining("2000 millis");
    }

    @Test
    void anUploadHasOnlyItsOwnTimeLimit() {
        handler = exchange -> {
            LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
            answer(exchange, 200, "");
        };
        S3Clients.Timeouts brief =
                new S3Clients.Timeouts(Duration.ofSeconds(1), Duration.ofSeconds(1), Duration.ofMillis(10));
        try (Destination impatient = open(SeaweedFs.credentials("secret"), brief)) {
            impatient.putInExistingFolder("data/a/file", FILE, UploadLimits.patient(0));

            handler = _ -> {};
            assertThatThrownBy(() -> impatient.putInExistingFolder(
                            "data/a/file", FILE, new UploadLimits(Long.MAX_VALUE, Duration.ofMillis(50))))
                    .hasMessageContaining("50 millis");
        }
    }

    @Test
    void aStoreThatIgnoresConditionsIsRefusedAsABackupStarts() {
        handler = exchange -> answer(exchange, 200, "");

        assertThatThrownBy(() -> new Archive(destination, null).marks().mark("job"))
                .hasMessageContaining("must support conditional writes");
    }

    @ParameterizedTest
    @CsvSource({
        "null, 404, '', true",
        "v1, 404, '', false",
        "v1, 403, '', false",
        "v1, 200, <Status>Enabled</Status><Filter/>, true",
        "v1, 200, <Status>Enabled</Status><Filter><Prefix>prod/</Prefix></Filter>, true",
        "v1, 200, <Status>Enabled</Status><Prefix>logs/</Prefix>, false",
        "v1, 200, <Status>Enabled</Status><Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>, false",
        "v1, 200, <Status>Disabled</Status><Filter/>, false"
    })
    void deletesFreeSpaceInAVersionedBucketOnlyByARule(String version, int status, String rule, boolean frees) {
        handler = exchange -> {
            exchange.getResponseHeaders().add("x-amz-version-id", version);
            answer(exchange, 206, "x");
        };
        destination.read("manifests/a", 0, 1);
        handler = exchange -> answer(
                exchange,
                status,
                "<LifecycleConfiguration><Rule>" + rule + "<NoncurrentVersionExpiration><NoncurrentDays>7"
                        + "</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>");

        assertThat(destination.whyDeletesFreeNothing() == null).isEqualTo(frees);
    }

    @ParameterizedTest
    @CsvSource({
        "'', <NewerNoncurrentVersions>3</NewerNoncurrentVersions>, true",
        "<ObjectSizeLessThan>1000</ObjectSizeLessThan>, '', true",
        "'', '', false"
    })
    void aRuleThatSparesSomeOldVersionsLeavesTheWarning(String filter, String kept, boolean warns) {
        handler = exchange -> {
            exchange.getResponseHeaders().add("x-amz-version-id", "v1");
            answer(exchange, 206, "x");
        };
        destination.read("manifests/a", 0, 1);
        handler = exchange -> answer(exchange, 200, """
                <LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>%s</Filter><NoncurrentVersionExpiration>
                <NoncurrentDays>7</NoncurrentDays>%s
                </NoncurrentVersionExpiration></Rule></LifecycleConfiguration>""".formatted(filter, kept));

        String warning = destination.whyDeletesFreeNothing();

        assertThat(warning != null).isEqualTo(warns);
    }

    private Destination open(AwsCredentialsProvider credentials, S3Clients.Timeouts timeouts) {
        String uri = SeaweedFs.uri("prod", store.getAddress().getPort());
        return new S3Destination(S3Location.parse(uri), credentials, timeouts);
    }

    private static String meaningOf(ArchiveException failure) {
        return failure.isRetryable() ? "passes" : failure instanceof SetupException ? "needs mending" : "is final";
    }

    private static void answer(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
