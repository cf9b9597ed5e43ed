package io.stillframe.archive.destination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.RestoreProcess;
import io.stillframe.archive.destination.FaultyProxy.Fault;
import io.stillframe.archive.format.BackupSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** Against a real SeaweedFS, behind a faulty proxy. */
class S3DestinationTest extends DestinationContract {
    private static final AtomicInteger COLLECTIONS = new AtomicInteger();
    private static final byte[] CONTENT = new byte[10 * FaultyProxy.BYTES_BEFORE_CUT];
    private static SeaweedFs server;

    private FaultyProxy proxy;
    private String uri;
    private Destination destination;

    @BeforeAll
    static void startServer(@TempDir Path folder) throws Exception {
        new Random(1).nextBytes(CONTENT);
        server = new SeaweedFs(folder);
    }

    @AfterAll
    static void stopServer() throws IOException {
        if (server != null) {
            server.close();
        }
    }

    @BeforeEach
    void connect() throws IOException {
        proxy = new FaultyProxy(server.port());
        uri = SeaweedFs.uri("my collections/" + COLLECTIONS.incrementAndGet(), proxy.port());
        destination = open(uri, SeaweedFs.SECRET_KEY, MockS3.BRIEF_PAUSES);
    }

    @AfterEach
    void disconnect() throws IOException {
        destination.close();
        proxy.close();
    }

    @Override
    Destination destination() {
        return destination;
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVER_ERROR", "THROTTLE", "CUT_UPLOAD"})
    void oneSpoiledUploadIsRetriedAndAnOutageStoresNothing(Fault fault) throws IOException {
        proxy.spoil(fault, 1);
        destination.put("data/a/retried", List.of(CONTENT));

        proxy.spoil(fault, Integer.MAX_VALUE);
        assertOutage(() -> destination.put("data/a/lost", List.of(CONTENT)));

        proxy.heal();
        assertThat(destination.list("data/a")).containsExactly("retried");
        assertThat(destination.read("data/a/retried", 0, CONTENT.length + 1)).isEqualTo(CONTENT);
    }

    @Test
    void theStoreAcceptsTheSignatureOfAReadThatPassesTheSdkBy() {
        destination.put("data/a/file", List.of(CONTENT));
        S3Location location = S3Location.parse(uri);
        S3Clients clients = clients(location);
        S3Shortcut shortcut = clients.newShortcut();
        String key = location.prefix() + "data/a/file";
        try (S3Client s3 = clients.forCalls(shortcut)) {
            s3.getObjectAsBytes(get -> get.bucket(location.bucket()).key(key).range("bytes=0-0"));

            Fetched read = shortcut.tryRead(key, 0, CONTENT.length + 1, Fetched::exactly, _ -> {});
            assertThat(Objects.requireNonNull(read).array()).isEqualTo(CONTENT);
        }
    }

    @Test
    void aCutDownloadIsAnOutageAndNeverAShortFile() throws IOException {
        destination.put("data/a/file", List.of(CONTENT));

        proxy.spoil(Fault.CUT_DOWNLOAD, Integer.MAX_VALUE);
        assertOutage(() -> destination.read("data/a/file", 0, CONTENT.length));

        proxy.spoil(Fault.CUT_DOWNLOAD, 1);
        assertThat(destination.read("data/a/file", 0, CONTENT.length)).isEqualTo(CONTENT);
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVER_ERROR", "HANG"})
    void everyCallEndsAsAnOutage(Fault fault) throws IOException {
        proxy.spoil(fault, Integer.MAX_VALUE);
        S3Clients.Timeouts brief =
                new S3Clients.Timeouts(Duration.ofMillis(100), Duration.ofMillis(500), Duration.ofMillis(10));
        try (Destination impatient = open(uri, SeaweedFs.SECRET_KEY, brief)) {
            assertOutage(() -> impatient.put("data/a/file", List.of(CONTENT)));
            assertOutage(() -> impatient.putIfAbsent("data/a/file", CONTENT));
            assertOutage(() -> impatient.read("data/a/file", 0, 1));
            assertOutage(() -> impatient.list("data/a"));
            assertOutage(() -> impatient.delete(List.of("data/a/file")));
        }
    }

    @Test
    void wrongCredentialsAreRefusedForGoodAndNotShown() {
        try (Destination refused = open(uri, "wrong-secret", S3Clients.Timeouts.DEFAULT)) {
            assertThat(catchThrowableOfType(
                            ArchiveException.class, () -> refused.put("data/a/file", List.of(new byte[1]))))
                    .matches(error -> !error.isRetryable())
                    .hasMessageContaining("Check the credentials")
                    .hasMessageNotContainingAny("wrong-secret", SeaweedFs.ACCESS_KEY)
                    .hasNoCause();
        }
    }

    @Test
    void credentialsComeFromTheEnvironmentAndTheirAbsenceIsExplained() throws IOException {
        History.backUpExactly(new Archive(destination, null), History.full(1), List.of());
        Map<String, String> credentials =
                Map.of("AWS_ACCESS_KEY_ID", SeaweedFs.ACCESS_KEY, "AWS_SECRET_ACCESS_KEY", SeaweedFs.SECRET_KEY);

        assertThat(RestoreProcess.run(uri, credentials)).contains("keys: 0");
        assertThat(RestoreProcess.run(uri, Map.of())).contains("found no AWS credentials");
    }

    @Test
    void aMissingBucketIsNotMistakenForAnEmptyCollection() {
        try (Destination absent =
                open(uri.replace(SeaweedFs.BUCKET, "absent"), SeaweedFs.SECRET_KEY, S3Clients.Timeouts.DEFAULT)) {
            assertThatThrownBy(() -> absent.list("manifests")).hasMessageContaining("bucket's name");
        }
    }

    @Test
    void aLockedBackupIsNeitherDeletedNorPrunedAndCanBeRestoredEvenIfItsFilesAreHidden() throws InterruptedException {
        String locked = uri.replace(SeaweedFs.BUCKET, "locked");
        S3Location location = S3Location.parse(locked);
        History history = History.random(5, 300, 100);
        try (S3Client s3 = clients(location).forCalls();
                Archive archive = new Archive(new S3Destination(location, clients(location)), null)) {
            s3.createBucket(create -> create.bucket("locked").objectLockEnabledForBucket(true));
            history.backUp(archive, History.full(50), History.full(100));
            s3.putObjectLockConfiguration(put -> put.bucket("locked")
                    .objectLockConfiguration(lock -> lock.objectLockEnabled("Enabled")
                            .rule(rule -> rule.defaultRetention(
                                    keep -> keep.mode("COMPLIANCE").days(1)))));
            history.backUp(archive, History.incremental(100, 150), History.full(200));

            assertThatThrownBy(() -> archive.deletions().delete(Set.of("inc-100-150"), 0, Runnable::run))
                    .hasMessageContaining("Object Lock keeps it until");
            assertThat(History.prune(archive, History.CLUSTER, 300)).containsExactly("full-50");
            assertThat(History.restore(archive, 120L)).isEqualTo(history.stateAt(120));

            Instant before = Instant.now();
            // Versions are dated in whole seconds.
            Thread.sleep(1_100);
            s3.listObjectsV2(list -> list.bucket("locked")).contents().forEach(file -> {
                s3.putObject(put -> put.bucket("locked").key(file.key()), RequestBody.fromString("ransom"));
                s3.deleteObject(delete -> delete.bucket("locked").key(file.key()));
            });
            assertThat(archive.list()).isEmpty();
            try (Archive past = new Archive(new S3Past(new S3Bucket(location, clients(location)), before), null)) {
                assertThat(past.list())
                        .extracting(BackupSummary::id)
                        .containsExactly("full-100", "inc-100-150", "full-200");
                assertThat(past.verify(null, Runnable::run).problems()).isEmpty();
                assertThat(past.deletions().unfinished()).isEmpty();
                assertThat(History.restore(past, 120L)).isEqualTo(history.stateAt(120));
                assertThatThrownBy(() -> past.marks().mark("new")).hasMessageContaining("cannot be changed");
            }
        }
    }

    private static S3Clients clients(S3Location location) {
        return new S3Clients(
                location,
                SeaweedFs.credentials(SeaweedFs.SECRET_KEY),
                S3Clients.Timeouts.DEFAULT,
                S3Clients.Transport.HTTP);
    }

    private static void assertOutage(Runnable call) {
        assertThat(catchThrowableOfType(ArchiveException.class, call::run))
                .hasMessageContaining("s3://backups/my collections/")
                .matches(ArchiveException::isRetryable);
    }

    private static Destination open(String uri, String secretKey, S3Clients.Timeouts timeouts) {
        return new S3Destination(S3Location.parse(uri), SeaweedFs.credentials(secretKey), timeouts);
    }
}
