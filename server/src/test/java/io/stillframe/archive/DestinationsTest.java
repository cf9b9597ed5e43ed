package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DestinationsTest {
    @Test
    void aDirectoryMeansTheSameFromAnywhere() {
        assertThat(Destinations.normalize("backups/../b"))
                .isEqualTo(Path.of("b").toAbsolutePath().toString());
        assertThat(Destinations.normalize("file:///mnt/my backups/")).isEqualTo("/mnt/my backups");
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
                "s3://",
                "s3:/bucket",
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
