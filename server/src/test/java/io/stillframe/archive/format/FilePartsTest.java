package io.stillframe.archive.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.DirectoryDestination;
import java.nio.file.Path;
import java.util.Iterator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilePartsTest {
    @Test
    void anAbandonedFileIsNeverStoredInPart(@TempDir Path folder) {
        FileParts parts = new FileParts();
        parts.append(new byte[4 << 20]);
        Iterator<byte[]> hung = parts.iterator();
        assertThat(hung.next()).hasSize(FileParts.PART_BYTES_MAX);

        parts.abandon();

        assertThat(hung.hasNext()).isTrue();
        assertThatThrownBy(hung::next).isInstanceOf(ArchiveException.class);
        assertThatThrownBy(() -> new DirectoryDestination(folder).put("file", parts))
                .isInstanceOf(ArchiveException.class);
        assertThat(folder).isEmptyDirectory();
    }
}
