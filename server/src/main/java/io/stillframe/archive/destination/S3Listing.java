package io.stillframe.archive.destination;

import io.stillframe.archive.destination.S3Errors.Action;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Lists a folder of a bucket, with the first version of that call where the store lacks the second. */
final class S3Listing {
    /** The name is without the folder's. */
    record Entry(String name, boolean isFolder, long bytes) {}

    private final S3Bucket bucket;
    private final String prefix;
    private final Predicate<Entry> goOn;
    private final String after;
    private final int namesPerPage;
    private String lastKey;

    private S3Listing(S3Bucket bucket, String folder, String after, int namesPerPage, Predicate<Entry> goOn) {
        this.bucket = bucket;
        this.prefix = bucket.keyOf(folder) + "/";
        this.after = after;
        this.lastKey = after.isEmpty() ? "" : prefix + after;
        this.namesPerPage = namesPerPage;
        this.goOn = goOn;
    }

    /** Offers each entry that sorts after the name until one is declined, and says whether none was. */
    static boolean offer(S3Bucket bucket, String folder, String after, int namesPerPage, Predicate<Entry> goOn) {
        return bucket.call(Action.LIST, folder, new S3Listing(bucket, folder, after, namesPerPage, goOn)::offerAll);
    }

    private boolean offerAll(S3Client s3) {
        boolean truncated = false;
        try {
            for (ListObjectsV2Response page : s3.listObjectsV2Paginator(list -> list.bucket(bucket.name())
                    .prefix(prefix)
                    .delimiter("/")
                    .maxKeys(namesPerPage)
                    .startAfter(after.isEmpty() ? null : prefix + after))) {
                if (!offerPage(page.contents(), page.commonPrefixes())) {
                    return false;
                }
                truncated = Boolean.TRUE.equals(page.isTruncated());
            }
        } catch (S3Exception e) {
            if (e.statusCode() != S3Errors.NOT_IMPLEMENTED) {
                throw e;
            }
            truncated = true;
        }
        // A store that knows only the first version answers with that, and so without a token for the next page.
        return !truncated || offerRestByMarkers(s3);
    }

    private boolean offerRestByMarkers(S3Client s3) {
        String marker = lastKey;
        while (true) {
            String from = marker;
            ListObjectsResponse page = s3.listObjects(list -> list.bucket(bucket.name())
                    .prefix(prefix)
                    .delimiter("/")
                    .maxKeys(namesPerPage)
                    .marker(from));
            if (!offerPage(page.contents(), page.commonPrefixes())) {
                return false;
            }
            if (!Boolean.TRUE.equals(page.isTruncated())) {
                return true;
            }
            marker = Objects.requireNonNullElse(page.nextMarker(), lastKey);
            if (marker.equals(from)) {
                throw new SetupException("the store lists only a part of s3://" + bucket.name() + "/" + prefix, null);
            }
        }
    }

    private boolean offerPage(List<S3Object> files, List<CommonPrefix> folders) {
        lastKey = Stream.concat(
                        files.stream().map(S3Object::key), folders.stream().map(CommonPrefix::prefix))
                .max(String::compareTo)
                .orElse(lastKey);
        return Stream.concat(
                        files.stream().map(file -> entry(file.key(), Objects.requireNonNullElse(file.size(), 0L))),
                        folders.stream().map(folder -> entry(folder.prefix(), 0)))
                .filter(entry -> entry.name().compareTo(after) > 0)
                .allMatch(goOn);
    }

    private Entry entry(String key, long bytes) {
        return new Entry(key.substring(prefix.length()).replace("/", ""), key.endsWith("/"), bytes);
    }
}
