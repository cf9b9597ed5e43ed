package io.stillframe.disk;

import static io.stillframe.disk.BlockFile.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockWriterTest {
    private final Random random = new Random(1);

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"CACHED, true", "DIRECT, false", "DIRECT, true", "DIRECT_WITH_SHARED_FLUSHES, true"})
    void twoFilesHoldWhatWasAppendedInPiecesOfAnySize(BlockFile.Access access, boolean together) throws IOException {
        int[] sizes = {1, 4067, 4096, 1, 4095, 9000, (1 << 20) + 3000, 7, 1 << 20, 2_500_000, 100};
        byte[] bytes = new byte[28 + Arrays.stream(sizes).sum()];
        random.nextBytes(bytes);
        Path first = Files.write(folder.resolve("first"), Arrays.copyOf(bytes, 28));
        Path second = Files.write(folder.resolve("second"), Arrays.copyOf(bytes, 28));

        try (FileChannel firstChannel = open(first);
                FileChannel secondChannel = open(second);
                BlockFile firstFile = new BlockFile(first, firstChannel, access);
                BlockFile secondFile = new BlockFile(second, secondChannel, access);
                BlockWriter writer = new BlockWriter(together)) {
            int end = 28;
            for (int size : sizes) {
                ByteBuffer piece = ByteBuffer.wrap(bytes, end, size);
                writer.write(firstFile, end, piece);
                writer.write(secondFile, end, piece);
                writer.sync();
                end += size;

                byte[] padded = Arrays.copyOf(Arrays.copyOf(bytes, end), Math.ceilDiv(end, BLOCK_BYTES) * BLOCK_BYTES);
                assertThat(Arrays.mismatch(Files.readAllBytes(first), padded)).isEqualTo(-1);
                assertThat(Arrays.mismatch(Files.readAllBytes(second), padded)).isEqualTo(-1);
            }
        }
    }

    @Test
    void anAppendReadsNothing() throws IOException {
        Path path = folder.resolve("file");
        try (FileChannel unreadable = FileChannel.open(path, CREATE, WRITE);
                BlockFile file = new BlockFile(path, unreadable, BlockFile.Access.of(folder));
                BlockWriter writer = new BlockWriter(true)) {
            for (int i = 0; i < 3; i++) {
                writer.write(file, i, ByteBuffer.wrap(new byte[] {(byte) (i + 1)}));
                writer.sync();
            }
        }
        assertThat(Files.readAllBytes(path)).startsWith(1, 2, 3, 0);
    }

    @Test
    void aClosedWriterWritesNothing() throws IOException {
        Path path = folder.resolve("file");
        try (FileChannel channel = open(path);
                BlockFile file = new BlockFile(path, channel, BlockFile.Access.of(folder))) {
            BlockWriter writer = new BlockWriter(true);
            writer.write(file, 0, ByteBuffer.allocate(1));
            writer.close();

            assertThatThrownBy(writer::sync).isInstanceOf(ClosedChannelException.class);
        }
        assertThat(path).isEmptyFile();
    }

    private static FileChannel open(Path path) throws IOException {
        return FileChannel.open(path, CREATE, READ, WRITE);
    }
}
