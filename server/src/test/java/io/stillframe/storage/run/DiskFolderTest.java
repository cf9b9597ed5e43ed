package io.stillframe.storage.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.environment.CargoBuffers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFolderTest {
    private static final int MIB = 1 << 20;

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {0, Long.MAX_VALUE})
    void anyPartOfAFileComesBackWholeWhetherOrNotItIsReadDirectly(long pageCacheBytes) {
        byte[] content = new byte[3 * MIB + 17];
        random.nextBytes(content);
        try (DiskFolder folder = new DiskFolder(directory, pageCacheBytes)) {
            folder.write(1, 0, ByteBuffer.wrap(content), true);

            for (int i = 0; i < 100; i++) {
                int length = 1 + random.nextInt(1 << random.nextInt(22));
                int offset = i % 10 == 0 ? content.length - length : random.nextInt(content.length - length);
                byte[] read = new byte[length];
                folder.read(1, offset, read, length, random.nextBoolean());
                assertThat(Arrays.equals(read, 0, length, content, offset, offset + length))
                        .isTrue();
            }
            assertThatThrownBy(() -> folder.read(1, content.length - 1, new byte[2], 2, true))
                    .isInstanceOf(DamagedStoreException.class)
                    .hasMessageContaining("cut short");
            assertThatThrownBy(() -> folder.read(2, 0, new byte[1], 1, false))
                    .isInstanceOf(DamagedStoreException.class)
                    .hasMessageContaining("missing");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, Long.MAX_VALUE})
    void filesThatArriveInPartsOfAnySizeAreStoredExactly(long pageCacheBytes) throws IOException {
        try (DiskFolder folder = new DiskFolder(directory, pageCacheBytes)) {
            int id = 0;
            for (int bytes : new int[] {1, 100, 4095, 4096, 4097, MIB / 2, MIB, 3 * MIB + 17}) {
                byte[] content = new byte[bytes];
                random.nextBytes(content);
                id++;
                for (int offset = 0; offset < bytes; ) {
                    int length = Math.min(bytes - offset, 1 + random.nextInt(1 << random.nextInt(22)));
                    ByteBuffer part = ByteBuffer.wrap(content, offset, length);
                    folder.writeUncached(id, offset, part, offset + length == bytes);
                    assertThat(part.remaining())
                            .as("other replicas get the same buffer")
                            .isEqualTo(length);
                    offset += length;
                }

                assertThat(Files.readAllBytes(directory.resolve("%012d.seg".formatted(id))))
                        .isEqualTo(content);
            }

            folder.writeUncached(99, 0, ByteBuffer.allocate(5000), false);
            folder.delete(99);
            assertThat(folder.list()).hasSize(id);
            assertThatThrownBy(() -> folder.writeUncached(99, 5000, ByteBuffer.allocate(1), true))
                    .isInstanceOf(DiskFailureException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4096, 5000, 2 * MIB})
    void partsInAlignedMemoryAreStoredExactly(int partBytes) throws IOException {
        byte[] content = new byte[2 * partBytes + partBytes / 3];
        random.nextBytes(content);
        try (DiskFolder folder = new DiskFolder(directory, -1)) {
            for (int offset = 0; offset < content.length; offset += partBytes) {
                int length = Math.min(partBytes, content.length - offset);
                ByteBuffer part = new CargoBuffers().take(length).put(content, offset, length);
                folder.writeUncached(1, offset, part.flip(), length < partBytes);
            }
        }

        assertThat(Files.readAllBytes(directory.resolve("000000000001.seg"))).isEqualTo(content);
    }

    @Test
    void filesThatFitInThePageCacheAreAlwaysReadThroughIt() {
        PageCachePolicy policy = new PageCachePolicy(100 * MIB, 99 * MIB);

        assertThat(policy.readsDirectly(1, 0, true)).isFalse();
        assertThat(policy.readsDirectly(1, 0, false)).isFalse();
    }

    @Test
    void onceTheyOutgrowItOnlyBlocksThatRequestsComeBackForGetIn() {
        PageCachePolicy policy = new PageCachePolicy(100 * MIB, 1000 * MIB);

        assertThat(policy.readsDirectly(1, 0, true)).isTrue();
        assertThat(policy.readsDirectly(1, 0, false)).isTrue();
        assertThat(policy.readsDirectly(1, 0, false)).isFalse();
        assertThat(policy.readsDirectly(1, 0, true)).isTrue();
    }

    @Test
    void theNewestFilesAreReadFromTheCacheUntilTheyAreHalfOfIt() {
        PageCachePolicy policy = new PageCachePolicy(100 * MIB, 1000 * MIB);

        assertThat(policy.onWritten(1, 30 * MIB)).isEmpty();
        assertThat(policy.readsDirectly(1, 0, true)).isFalse();
        assertThat(policy.onWritten(2, 30 * MIB)).containsExactly(1L);
        assertThat(policy.readsDirectly(1, 0, true)).isTrue();
    }
}
