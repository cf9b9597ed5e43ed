package io.stillframe.archive.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.archive.destination.Parts;
import io.stillframe.archive.destination.UploadLimits;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilePartsTest {
    @Test
    void anAbandonedFileIsNeverStoredInPart(@TempDir Path folder) {
        FileParts parts = new FileParts();
        parts.append(new byte[4 << 20], 4 << 20);
        Iterator<ByteBuffer> hung = parts.iterator();
        assertThat(hung.next().remaining()).isEqualTo(FileParts.PART_BYTES_MAX);

        parts.abandon();

        assertThat(hung.hasNext()).isTrue();
        assertThatThrownBy(hung::next).isInstanceOf(ArchiveException.class);
        assertThatThrownBy(() ->
                        new DirectoryDestination(folder).putInExistingFolder("file", parts, UploadLimits.patient(0)))
                .isInstanceOf(ArchiveException.class);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void filesThatShareRecycledPartsKeepTheirOwnBytes() {
        Random random = new Random(1);
        List<FileParts> open = new ArrayList<>();
        List<byte[]> contents = new ArrayList<>();
        for (int file = 0; file < 50; file++) {
            FileParts parts = new FileParts();
            ByteArrayOutputStream expected = new ByteArrayOutputStream();
            for (int block = random.nextInt(6); block >= 0; block--) {
                byte[] bytes = new byte[2 * FileParts.PART_BYTES_MAX];
                random.nextBytes(bytes);
                int length = random.nextBoolean() ? FileParts.PART_BYTES_MAX : random.nextInt(bytes.length);
                parts.append(bytes, length);
                expected.write(bytes, 0, length);
            }
            open.add(parts);
            contents.add(expected.toByteArray());
            if (open.size() == 3) {
                FileParts oldest = open.removeFirst();
                ByteArrayOutputStream stored = new ByteArrayOutputStream();
                Parts.asArrays(oldest).forEach(stored::writeBytes);
                assertThat(stored.toByteArray()).isEqualTo(contents.removeFirst());
                oldest.recycle();
            }
        }
    }
}
