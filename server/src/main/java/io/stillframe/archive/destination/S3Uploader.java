package io.stillframe.archive.destination;

import java.nio.ByteBuffer;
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
 * refuse it, and others take it without looking. One that has checked it repeats it in its answer. So large files go
 * with both until an answer has shown which kind this store is. See {@code journal/backup-speed.md}.
 */
final class S3Uploader implements AutoCloseable {
    /** For a smaller file, MD5 costs less than the request, and is not worth the risk of a refusal. */
    private static final int LARGE_FILE_BYTES = 512 << 10;

    /** Bad Request, and Not Implemented. */
    private static final Set<Integer> STATUSES_FOR_UNKNOWN_HEADERS = Set.of(400, 501);

    private enum Checksums {
        BOTH,
        CRC32C,
        MD5
    }

    private final S3Client client;
    private volatile Checksums forLargeFiles = Checksums.BOTH;

    S3Uploader(S3Client client) {
        this.client = client;
    }

    void put(PutObjectRequest file, List<ByteBuffer> parts, UploadLimits limits) {
        S3Body body = new S3Body(parts, limits.bytesPerSecond());
        Checksums checksums = body.bytes() < LARGE_FILE_BYTES ? Checksums.MD5 : forLargeFiles;
        if (checksums != Checksums.MD5 && tryWithCrc32c(file, body, limits, checksums == Checksums.BOTH)) {
            return;
        }
        send(file.toBuilder().contentMD5(body.md5()), body, limits);
        // Only now is the checksum known to be what the store objected to.
        if (checksums != Checksums.MD5) {
            forLargeFiles = Checksums.MD5;
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** Whether the file was checked and stored. */
    private boolean tryWithCrc32c(PutObjectRequest file, S3Body body, UploadLimits limits, boolean alsoMd5) {
        String checksum = body.crc32c();
        // A bucket with Object Lock wants the algorithm named.
        PutObjectRequest.Builder request = file.toBuilder()
                .checksumAlgorithm(ChecksumAlgorithm.CRC32_C)
                .checksumCRC32C(checksum)
                .contentMD5(alsoMd5 ? body.md5() : null);
        try {
            boolean confirmed = checksum.equals(send(request, body, limits).checksumCRC32C());
            forLargeFiles = confirmed ? Checksums.CRC32C : Checksums.MD5;
            return confirmed || alsoMd5;
        } catch (S3Exception e) {
            if (!STATUSES_FOR_UNKNOWN_HEADERS.contains(e.statusCode()) || S3Errors.mayPass(e)) {
                throw e;
            }
            return false;
        }
    }

    private PutObjectResponse send(PutObjectRequest.Builder request, S3Body body, UploadLimits limits) {
        request.overrideConfiguration(override -> body.paceIn(override.apiCallAttemptTimeout(limits.timeout())));
        return client.putObject(request.build(), body.content());
    }
}
