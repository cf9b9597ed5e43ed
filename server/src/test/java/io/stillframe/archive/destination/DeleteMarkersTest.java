package io.stillframe.archive.destination;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.log.CollectionLog;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** In a versioned bucket each trimmed entry of the log leaves a delete marker, behind the live ones. They grow to millions. */
class DeleteMarkersTest {
    private static final String OLD = "2030-01-01T00:00:00Z";
    private static final String NEW = "2030-01-03T00:00:00Z";

    @Test
    void findingTheNewestEntryAsksForFewerNamesThanAreLive() throws IOException {
        try (MockS3 store = new MockS3();
                Destination destination = store.open()) {
            store.objects.put("prod/log/.DS_Store", new byte[1]);
            for (long number = 100; number <= 131; number++) {
                store.objects.put(keyOf(number), new byte[1]);
            }
            store.namesPerPage = 1;
            // The first look finds out that the store sorts its listings.
            assertThat(new CollectionLog(destination).newestNumber()).isEqualTo(131);
            assertThat(store.requests).hasSizeLessThan(32);
            store.requests.clear();

            assertThat(new CollectionLog(destination).newestNumber()).isEqualTo(131);

            // The third request is a read of the next entry.
            assertThat(store.requests)
                    .hasSize(3)
                    .filteredOn(request -> request.query().containsKey("prefix"))
                    .allSatisfy(request -> assertThat(
                                    Integer.parseInt(request.query().getOrDefault("max-keys", "1000")))
                            .isLessThan(32))
                    .hasSize(2);
        }
    }

    @Test
    void inThePastItReadsTheVersionsOfThatEntryAndNoOlderPage() throws IOException {
        // Entry 9 came later. Entry 8 was gone by then, which shows only on the next page. Entry 7 was hidden later.
        Map<String, String> pages = Map.of(
                "",
                page(item("Version", 9, NEW) + item("Version", 8, OLD), "second"),
                "second",
                page(item("DeleteMarker", 8, "2030-01-01T01:00:00Z") + item("DeleteMarker", 7, NEW), "third"),
                "third",
                page(item("Version", 7, OLD) + item("Version", 6, OLD), "fourth"));
        try (MockS3 store = new MockS3()) {
            store.rule = request -> request.answer(
                    200, pages.getOrDefault(request.query().getOrDefault("key-marker", ""), "<ListVersionsResult/>"));
            S3Location location = S3Location.parse("s3://backups/prod?endpoint=" + store.endpoint());
            S3Clients clients = new S3Clients(
                    location, SeaweedFs.credentials("secret"), MockS3.BRIEF_PAUSES, S3Clients.Transport.HTTP);
            try (Destination past =
                    new S3Past(new S3Bucket(location, clients), Instant.parse("2030-01-02T00:00:00Z"))) {
                assertThat(new CollectionLog(past).newestNumber()).isEqualTo(7);
            }

            assertThat(store.requests).hasSize(3);
        }
    }

    /** A store reads on, through the delete markers, until it has as many names as were asked for. */
    @Test
    void verifyingTheLogAsksForNoMoreNamesThanAreLive() throws IOException {
        try (MockS3 store = new MockS3();
                Destination destination = store.open()) {
            LongStream.range(100, 132).forEach(number -> store.objects.put(keyOf(number), new byte[0]));

            new CollectionLog(destination).faults();

            List<Integer> asked = store.requests.stream()
                    .filter(request -> request.query().containsKey("prefix"))
                    .map(request -> Integer.parseInt(request.query().getOrDefault("max-keys", "1000")))
                    .toList();
            assertThat(asked).isNotEmpty().allMatch(names -> names <= 32);
        }
    }

    private static String keyOf(long number) {
        return "prod/log/" + (9_999_999_999L - number) + "." + number;
    }

    private static String item(String kind, long number, String time) {
        return "<" + kind + "><Key>" + keyOf(number) + "</Key><VersionId>v</VersionId><IsLatest>false</IsLatest>"
                + "<LastModified>" + time + "</LastModified><Size>1</Size></" + kind + ">";
    }

    private static String page(String items, String next) {
        return "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>" + next + "</NextKeyMarker>" + items
                + "</ListVersionsResult>";
    }
}
