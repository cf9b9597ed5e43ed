package io.stillframe.archive.destination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gaps, limits and policies of stores that speak S3. */
class S3StoresTest {
    private static final List<byte[]> FILE = List.of(new byte[] {1, 2, 3, 4});
    private static final String SSE = "x-amz-server-side-encryption";

    private MockS3 store;
    private Destination destination;

    @BeforeEach
    void start() throws IOException {
        store = new MockS3();
        destination = store.open();
    }

    @AfterEach
    void stop() {
        destination.close();
        store.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            403 | InvalidObjectState           | mock                                 | archive storage class
            403 | RequestTimeTooSkewed         | mock                                 | clock
            403 | AllAccessDisabled            | mock                                 | disabled
            403 | QuotaExceeded                | mock                                 | quota
            403 | AccessDenied                 | Access Denied                        | s3:GetObject
            403 | AccessDenied                 | AKIAKEY may not perform: kms:Decrypt | Allow kms:Decrypt
            400 | KMS.DisabledException        | mock                                 | KMS key is enabled
            404 | kms:KeyNotFound              | mock                                 | sse-kms-key-id
            400 | AuthorizationHeaderMalformed | AKIAKEY: expecting 'eu-west-2'       | region=eu-west-2
            400 | SomethingNew                 | AKIAKEY                              | 400 SomethingNew
            501 | NotImplemented               | mock                                 | lacks this call
            """)
    void anErrorIsNamedAndNotBlamedOnCredentialsOrConditions(int status, String code, String message, String named) {
        store.rule = request -> request.refuse(status, code, message);

        assertThatThrownBy(() -> destination.read("data/a/file", 0, 1))
                .hasMessageContaining(named)
                .hasMessageNotContainingAny("credentials", "conditional", "AKIAKEY");
    }

    @Test
    void aRedirectNamesTheBucketsRegion() {
        store.rule =
                request -> request.with("x-amz-bucket-region", "ap-south-1").refuse(301, "PermanentRedirect");

        assertThatThrownBy(() -> destination.list("data")).hasMessageContaining("region=ap-south-1");
    }

    @Test
    void anAnswerThatIsNotFromAStorePointsToTheEndpointAndTheProxy() {
        store.rule = request -> request.answer(403, "<html><body>Blocked</body></html>");

        assertThatThrownBy(() -> destination.list("data")).hasMessageContainingAll("endpoint", "proxy");
    }

    @ParameterizedTest
    @CsvSource({
        "sse=AES256, AES256,",
        "sse=aes256, AES256,",
        "sse=aws:kms, aws:kms,",
        "sse-kms-key-id=alias/backups, aws:kms, alias/backups",
        "sse=aws%3Akms%3Adsse&sse-kms-key-id=arn:aws:kms:r:1:key/k, aws:kms:dsse, arn:aws:kms:r:1:key/k"
    })
    void everyWriteAsksForTheEncryptionThatABucketDemands(String options, String kind, @Nullable String key) {
        store.rule = request ->
                request.is("PUT") && !kind.equals(request.header(SSE)) && request.refuse(403, "AccessDenied");
        assertThatThrownBy(() -> new Archive(destination, null).marks().mark("full-9"))
                .hasMessageContaining("sse=AES256");
        store.requests.clear();

        try (Archive archive = new Archive(store.open("&" + options), null)) {
            History history = History.random(1, 9, 10);
            archive.marks().mark("full-9");
            history.backUp(archive, History.full(9));
            assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(9));
        }
        assertThat(store.requests)
                .filteredOn(request -> request.is("PUT"))
                .extracting(request -> request.header(SSE + "-aws-kms-key-id"))
                .containsOnly(key);
    }

    @Test
    void aStoreWithoutKmsIsNotSaidToLackConditionalWrites() {
        store.rule = request -> request.header(SSE) != null
                && request.refuse(501, "NotImplemented", "Server side encryption specified but KMS is not configured");

        try (Destination encrypting = store.open("&sse=AES256")) {
            assertThatThrownBy(encrypting::requireConditionalWrites)
                    .hasMessageContaining("server-side encryption")
                    .hasMessageNotContaining("conditional writes");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 400, 501})
    void aStoreThatIgnoresOrRefusesConditionsIsRefusedBeforeItReplacesARecord(int status) {
        destination.put("manifests/a", FILE);
        store.rule = request -> {
            if (request.header("If-None-Match") == null) {
                return false;
            }
            store.objects.put(request.key(), request.body());
            return request.refuse(status, status == 400 ? "InvalidArgument" : "NotImplemented");
        };

        assertThatThrownBy(() -> destination.putIfAbsent("manifests/a", new byte[1]))
                .hasMessageContaining("must support conditional writes")
                .isNotInstanceOf(SetupException.class);
        assertThat(destination.read("manifests/a", 0, 9)).isEqualTo(FILE.getFirst());
    }

    @Test
    void oneWriteASecondToANameStopsNothingAndOnlyTheFirstBackupWaits() {
        Map<String, Long> writtenAt = new ConcurrentHashMap<>();
        store.rule = request -> {
            Long last = request.is("PUT") ? writtenAt.put(request.key(), System.nanoTime()) : null;
            return last != null && System.nanoTime() - last < 1e9 && request.refuse(429, "TooManyRequests");
        };
        try (Archive archive = new Archive(store.open("", S3Clients.Timeouts.DEFAULT), null)) {
            archive.marks().mark("first");
            store.requests.clear();
            List.of("second", "third").forEach(archive.marks()::mark);
        }

        assertThat(store.requests)
                .extracting(MockS3.Request::key)
                .doesNotHaveDuplicates()
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"501, NotImplemented", "405, MethodNotAllowed", "400, MalformedXML"})
    void aStoreWithoutBatchDeletesIsAskedFileByFile(int status, String code) {
        List.of("a", "b", "c", "d").forEach(name -> destination.put("data/a/" + name, FILE));
        store.rule = request -> request.is("POST")
                ? request.refuse(status, code)
                : request.key().endsWith("absent") && request.refuse(404, "NoSuchKey");

        destination.delete(List.of("data/a/a", "data/a/absent", "data/a/b"));
        destination.delete(List.of("data/a/c"));

        assertThat(destination.list("data/a")).containsExactly("d");
        assertThat(store.requests).filteredOn(request -> request.is("POST")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreWithOnlyTheFirstKindOfListingIsListedWhole(boolean refusesTheSecond) {
        List.of("a/x", "b", "c/x", "d", "e/x").forEach(name -> destination.put("data/" + name, FILE));
        store.namesPerPage = 2;
        store.rule = request -> request.query().remove("list-type") != null
                && refusesTheSecond
                && request.refuse(501, "NotImplemented");

        assertThat(destination.list("data")).containsExactly("a", "b", "c", "d", "e");
        assertThat(destination.listAfter("data", "d")).containsExactly("e");
    }

    @Test
    void aStoreThatIgnoresRangesGivesTheRightBytes() {
        store.rule = request -> request.answer(200, FILE.getFirst());

        assertThat(destination.read("data/a/file", 1, 2)).containsExactly(2, 3);
        assertThat(destination.read("data/a/file", 3, 9)).containsExactly(4);
        assertThat(destination.read("data/a/file", 9, 1)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16, 1000})
    void theFirstNameIsFoundInAStoreThatListsInNoOrder(int namesPerPage) {
        for (int i = 1000; i < 1030 + namesPerPage; i++) {
            store.objects.put("prod/records/" + i, new byte[0]);
        }
        store.namesPerPage = namesPerPage;
        store.order = Comparator.reverseOrder();

        assertThat(destination.firstName("records", _ -> true)).contains("1000");
        assertThat(destination.listFirst("records")).startsWith("1000");
    }

    @Test
    void backupsGoOnInAStoreWhoseListingOnlyBeginsInOrder() {
        History history = History.random(1, 50, 30);
        Archive archive = new Archive(destination, null);
        history.backUp(archive, History.full(1));
        for (int from = 1; from < 10; from++) {
            history.backUp(archive, History.incremental(from, from + 1));
        }
        Set<String> copied = Set.copyOf(store.objects.keySet());
        store.order =
                Comparator.comparing((String name) -> !copied.contains(name)).thenComparing(name -> name);

        history.backUp(archive, History.incremental(10, 20), History.incremental(20, 30));

        assertThat(new Archive(destination, null).list()).hasSize(12);
    }

    @Test
    void theFirstNamesTakeOneRequest() {
        for (int i = 1000; i < 3500; i++) {
            store.objects.put("prod/records/" + i, new byte[0]);
        }

        assertThat(destination.listFirst("records")).hasSize(1000).startsWith("1000");
        assertThat(destination.listAfter("records", "3497")).containsExactly("3498", "3499");
        assertThat(store.requests).hasSize(2);
    }

    @Test
    void aFolderWithoutFilesIsLeftOutAndLookedIntoOnce() {
        destination.put("data/real/file", FILE);
        store.objects.put("prod/data/ghost/", new byte[0]);

        assertThat(destination.foldersWithFiles("data", _ -> true)).containsExactly("real");
        assertThat(destination.foldersWithFiles("data", _ -> true)).containsExactly("real");
        assertThat(store.requests)
                .filteredOn(request -> "prod/data/ghost/".equals(request.query().get("prefix")))
                .hasSize(1);
    }

    @Test
    void aCollectionThatIsStartedInsideAnotherPlantsNoRecordThere() {
        destination.put("manifests/a.manifest", FILE);
        destination.put("manifests/a.erased/identity/0000000001", FILE);

        assertThat(destination.list("manifests")).containsExactly("a.manifest");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''         | <Expiration><Days>365</Days></Expiration>                                         | deletes
            prod/data/ | <Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>                        | deletes
            prod2/     | <Expiration><Days>1</Days></Expiration>                                           |
            prod/      | <Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration> |
            prod/      | <Transition><Days>30</Days><StorageClass>GLACIER</StorageClass></Transition>      | GLACIER after 30
            prod/      | <Transition><Days>0</Days><StorageClass>DEEP_ARCHIVE</StorageClass></Transition>  | DEEP_ARCHIVE
            prod/      | <Transition><Days>31</Days><StorageClass>GLACIER</StorageClass></Transition>      |
            prod/      | <Transition><Days>1</Days><StorageClass>GLACIER_IR</StorageClass></Transition>    |
            """)
    void aLifecycleRuleIsNamedIfItTakesFilesThatAreNeeded(String prefix, String action, @Nullable String harm) {
        store.rule = request -> request.answer(
                200,
                "<LifecycleConfiguration><Rule><ID>thrift</ID><Status>Enabled</Status><Filter><Prefix>" + prefix
                        + "</Prefix></Filter>" + action + "</Rule></LifecycleConfiguration>");

        String warning = destination.whyFilesMayBeLost(Duration.ofDays(30));

        if (harm == null) {
            assertThat(warning).isNull();
        } else {
            assertThat(warning).contains("'thrift'", harm);
        }
    }

    @Test
    void aRuleThatCannotBeReadShowsInTheFilesThatItWillDelete() {
        store.rule = request -> request.query().containsKey("lifecycle")
                ? request.refuse(403, "AccessDenied")
                : request.with("x-amz-expiration", "expiry-date=\"Fri, 21 Dec 2035 00:00:00 GMT\", rule-id=\"r\"")
                        .answer(206, "x");
        assertThat(destination.whyFilesMayBeLost(Duration.ZERO)).isNull();

        destination.read("manifests/a", 0, 1);

        assertThat(destination.whyFilesMayBeLost(Duration.ZERO)).contains("deletes the collection's files");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            200 | <Retention><RetainUntilDate>2099-01-01T00:00:00Z</RetainUntilDate></Retention> | OFF | until 2099
            200 | <Retention><RetainUntilDate>2001-01-01T00:00:00Z</RetainUntilDate></Retention> | OFF |
            404 | <Error><Code>NoSuchObjectLockConfiguration</Code></Error>                       | ON  | legal hold
            400 | <Error><Code>InvalidRequest</Code><Message>Bucket is missing Object Lock Configuration</Message></Error> | OFF |
            501 | <Error><Code>NotImplemented</Code></Error>                                      | OFF |
            """)
    void aLockIsReadFromTheStore(int status, String retention, String hold, @Nullable String reason) {
        store.rule = request -> request.is("HEAD")
                ? request.with("x-amz-version-id", "v1").answer(200, "")
                : request.query().containsKey("retention")
                        ? request.answer(status, retention)
                        : request.answer(200, "<LegalHold><Status>" + hold + "</Status></LegalHold>");

        if (reason == null) {
            assertThat(destination.whyLocked("manifests/a")).isNull();
        } else {
            assertThat(destination.whyLocked("manifests/a")).contains(reason);
        }
    }

    @Test
    void aLockThatMayNotBeReadIsNotTakenForNone() {
        store.rule = request -> request.is("HEAD")
                ? request.with("x-amz-version-id", "v1").answer(200, "")
                : request.refuse(403, "AccessDenied");

        assertThatThrownBy(() -> destination.whyLocked("manifests/a"))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("s3:GetObjectRetention");
    }

    @Test
    void aVersionedBucketThatSaysItHasNoObjectLockNeedsNoRightToReadLocks() {
        denyLocksOfFilesAndAnswerForBucket(404, "<Error><Code>ObjectLockConfigurationNotFoundError</Code></Error>");

        assertThat(destination.whyLocked("manifests/a")).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            200 | <ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>
            200 | <ListBucketResult/>
            404 | <html>Not found</html>
            501 | <Error><Code>NotImplemented</Code></Error>
            """)
    void noOtherAnswerAboutTheBucketStandsInForALock(int status, String answer) {
        denyLocksOfFilesAndAnswerForBucket(status, answer);

        assertThatThrownBy(() -> destination.whyLocked("manifests/a"))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("s3:GetObjectRetention");
    }

    private void denyLocksOfFilesAndAnswerForBucket(int status, String answer) {
        store.rule = request -> request.is("HEAD")
                ? request.with("x-amz-version-id", "v1").answer(200, "")
                : request.query().containsKey("object-lock")
                        ? request.answer(status, answer)
                        : request.refuse(403, "AccessDenied");
    }
}
