package io.stillframe.archive.destination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DestinationsTest {
    @Test
    void aDirectoryMeansTheSameFromAnywhere() {
        assertThat(Destinations.normalize("backups/../b"))
                .isEqualTo(Path.of("b").toAbsolutePath().toString());
        assertThat(Destinations.normalize("file:///mnt/my backups/")).isEqualTo("/mnt/my backups");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " /mnt/my a+b",
                "/mnt/my a+b\r",
                "\uFEFF/mnt/my a+b/\u00A0\n",
                "file:///mnt/my%20a+b",
                "FILE:/mnt/my%20a%2Bb",
                "file://localhost/mnt/my a+b"
            })
    void aDirectoryTypedLooselyIsTheOneThatWasMeant(String uri) {
        assertThat(Destinations.normalize(uri)).isEqualTo("/mnt/my a+b");
    }

    @Test
    void aBucketTypedLooselyIsTheOneThatWasMeant() {
        assertThat(Destinations.normalize(" S3://bucket/a?region=r\r\n")).isEqualTo("s3://bucket/a?region=r");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/mnt/2027-01-05T12:00", "/mnt/100%", "/mnt/c$/a~b", "/mnt/sauvegardes d'hier"})
    void anUnusualPathIsKept(String path) {
        assertThat(Destinations.normalize(path)).isEqualTo(path);
    }

    @Test
    void aNameStoredByAnEarlierReleaseStillOpensItsFolder(@TempDir Path folder) {
        Destinations.open(folder + "/prod\r").put("file", List.of(new byte[1]));

        assertThat(folder.resolve("prod\r/file")).exists();
    }

    @Test
    void anS3UriGivesItsBucketPrefixAndOptions() {
        S3Location location = S3Location.parse("s3://bucket/a/b/?endpoint=http%3A%2F%2F127.0.0.1%3A1&region=eu-west-1");

        assertThat(List.of(
                        location.bucket(),
                        location.prefix(),
                        location.endpoint().toString(),
                        location.region()))
                .containsExactly("bucket", "a/b/", "http://127.0.0.1:1", "eu-west-1");
        assertThat(S3Location.parse("s3://bucket").prefix()).isEmpty();
        assertThat(S3Location.parse("s3://bucket?versions-at=2030-01-05 10:00:00+01:00")
                        .versionsAt())
                .isEqualTo("2030-01-05T09:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://user:hunter2@bucket/a",
                "s3://user:hunter2/x@bucket/a",
                "s3://bucket/a?secret_key=hunter2",
                "s3://bucket/a?hunter2",
                "s3://bucket/a?endpoint=http://user:hunter2@127.0.0.1",
                "s3://bucket/a?endpoint=http://127.0.0.1/?token=hunter2",
                "s3://bucket/a?endpoint=hunter2 %",
                "s3://bucket/a?region=a&region=b",
                "s3://bucket/a?sse=hunter2",
                "s3://bucket/a?sse=AES256&sse-kms-key-id=k",
                "s3://bucket/a?profile=",
                "s3://bucket/a?versions-at=2030-01-05T09:00:00",
                "s3://bucket/a&sse=AES256",
                "s3://",
                "s3:/bucket",
                "s3:bucket/a",
                "s3//bucket/a",
                "s3://bucket/a /b",
                "s3://bucket/a\r?region=r",
                "s3://bucket/a&region=r",
                "s3://bucket/${ENV}",
                "bucket/a?region=r",
                "\"s3://bucket/a\"",
                "'/mnt/a'",
                "~/x",
                "$HOME/x",
                "host:/export",
                "10.0.0.1:export",
                "user:hunter2@nfs1:/export",
                "//server/share",
                "\\\\server\\share",
                "C:\\backups",
                "/mnt\r/prod",
                "/mnt /prod",
                "file://host/export",
                "file://relative",
                "file:///mnt/100%",
                "file:///mnt/a%0D",
                " ",
                "gs://user:hunter2@bucket",
                ""
            })
    void aBadUriIsRefusedWithoutBeingRepeated(String uri) {
        assertThatThrownBy(() -> Destinations.normalize(uri))
                .isInstanceOf(ArchiveException.class)
                .hasMessageContaining("s3://BUCKET/PREFIX")
                .hasMessageNotContaining("hunter2")
                .hasNoCause();
    }
}
