package io.stillframe.archive.destination;

import io.stillframe.environment.Courtesy;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * The parts of a file, as the body of one request. Every pass over them gives way to the node's requests. The pass that
 * sends them is paced too, or the links to the node's peers would wait behind megabytes at a time. Without TLS the SDK
 * makes an earlier pass, to sign them, which must not be. See {@code journal/backup-speed.md}.
 */
final class S3Body {
    private static final ExecutionAttribute<S3Body> PACED = new ExecutionAttribute<>("StillframePacedBody");

    /** Tells a body that was {@linkplain #paceIn paced} that its request has been signed. */
    static final ExecutionInterceptor PACER = new ExecutionInterceptor() {
        @Override
        public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
            attributes.getOptionalAttribute(PACED).ifPresent(body -> body.pace = new UploadPace(body.bytesPerSecond));
        }
    };

    private final List<ByteBuffer> parts;
    private final long bytesPerSecond;
    private UploadPace pace = new UploadPace(Long.MAX_VALUE);

    S3Body(List<ByteBuffer> parts) {
        this(parts, Long.MAX_VALUE);
    }

    S3Body(List<ByteBuffer> parts, long bytesPerSecond) {
        this.parts = parts;
        this.bytesPerSecond = bytesPerSecond;
    }

    long bytes() {
        return parts.stream().mapToLong(ByteBuffer::remaining).sum();
    }

    void paceIn(AwsRequestOverrideConfiguration.Builder request) {
        request.putExecutionAttribute(PACED, this);
    }

    RequestBody content() {
        return RequestBody.fromContentProvider(Pass::new, bytes(), "application/octet-stream");
    }

    /** In base64. */
    String md5() {
        try {
            MessageDigest md5 = MessageDigest.getInstance("MD5");
            for (ByteBuffer part : parts) {
                Courtesy.giveWay();
                md5.update(part.duplicate());
            }
            return Base64.getEncoder().encodeToString(md5.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has MD5", e);
        }
    }

    /** In base64. */
    String crc32c() {
        CRC32C checksum = new CRC32C();
        parts.forEach(part -> checksum.update(part.duplicate()));
        ByteBuffer bigEndian = ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue());
        return Base64.getEncoder().encodeToString(bigEndian.array());
    }

    private final class Pass extends InputStream {
        private final Iterator<ByteBuffer> unread = parts.iterator();
        private ByteBuffer part = ByteBuffer.allocate(0);
        private long readBytes;

        @Override
        public int read() {
            return hasMore() ? Byte.toUnsignedInt(part.get()) : -1;
        }

        @Override
        public int read(byte[] into, int at, int lengthMax) {
            if (lengthMax > 0 && !hasMore()) {
                return -1;
            }
            int length = Math.min(lengthMax, part.remaining());
            part.get(into, at, length);
            return length;
        }

        private boolean hasMore() {
            while (!part.hasRemaining() && unread.hasNext()) {
                Courtesy.giveWay();
                if (pace.endsSlice(readBytes)) {
                    pace.awaitNextSlice(readBytes);
                }
                part = unread.next().duplicate();
                readBytes += part.remaining();
            }
            return part.hasRemaining();
        }
    }
}
