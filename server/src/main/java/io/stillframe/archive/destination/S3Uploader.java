package io.stillframe.archive.destination;

import java.util.List;
import java.util.Set;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sends data files, each with a checksum that the store checks before it accepts the file.
 *
 * <p>Every store knows MD5, but that costs as much as compressing the file did. CRC-32C is nearly free, but some stores
 * refuse it, and others take it without looking. One that has checked it repeats it in its answer. So a large file goes
 * with CRC-32C, and unless the store confirms that, it goes again with MD5, as do all later ones. See {@code
 * journal/backup-speed.md}.
 */
final class S3Uploader implements AutoCloseable {
    /** For a smaller file, MD5 costs less than the request, and is not worth the risk of a second one. */
    static final int LARGE_FILE_BYTES = 512 << 10;

    /** Bad Request, and Not Implemented. */
    private static final Set<Integer> STATUSES_FOR_UNKNOWN_HEADERS = Set.of(400, 501);

    private final S3Client client;
    private volatile boolean needsMd5;

    S3Uploader(S3Client client) {
        this.client = client;
    }

    void put(String bucket, String key, List<byte[]> parts, UploadLimits limits) {
        PutObjectRequest file =
                PutObjectRequest.builder().bucket(bucket).key(key).build();
        S3Body body = new S3Body(parts, limits.bytesPerSecond());
        if (!needsMd5 && body.bytes() >= LARGE_FILE_BYTES) {
            if (tryWithCrc32c(file, body, limits)) {
                return;
            }
            needsMd5 = true;
        }
        send(file.toBuilder().contentMD5(body.md5()), body, limits);
    }

    @Override
    public void close() {
        client.close();
    }

    private boolean tryWithCrc32c(PutObjectRequest file, S3Body body, UploadLimits limits) {
        String checksum = body.crc32c();
        // A bucket with Object Lock wants the algorithm named.
        PutObjectRequest.Builder request =
                file.toBuilder().checksumAlgorithm(ChecksumAlgorithm.CRC32_C).checksumCRC32C(checksum);
        try {
            return checksum.equals(send(request, body, limits).checksumCRC32C());
        } catch (S3Exception e) {
            if (STATUSES_FOR_UNKNOWN_HEADERS.contains(e.statusCode())) {
                return false;
            }
            throw e;
        }
    }

    private PutObjectResponse send(PutObjectRequest.Builder request, S3Body body, UploadLimits limits) {
        request.overrideConfiguration(override -> body.paceIn(override.apiCallAttemptTimeout(limits.timeout())));
        return client.putObject(request.build(), body.content());
    }
}
