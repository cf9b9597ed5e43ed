package io.stillframe.storage.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A power cut may keep the new length of RocksDB's list of tables, and any of the last append's sectors. */
class TornManifestTest {
    private static final int SECTOR = 512;
    private static final int HEADER = 7;

    @TempDir
    Path directory;

    @Test
    void whateverSectorsAreLostOnlyWholeRecordsAreLeft() throws IOException {
        Path manifest = directory.resolve("MANIFEST-000005");
        int[] syncedSizes = IntStream.concat(IntStream.of(100, 300), IntStream.rangeClosed(SECTOR - 9, SECTOR + 1))
                .toArray();
        for (int synced : syncedSizes) {
            int second = synced + 700;
            ByteBuffer whole = ByteBuffer.allocate(second + 500).order(ByteOrder.LITTLE_ENDIAN);
            IntStream.of(synced, second, whole.capacity()).forEach(end -> addRecord(whole, end));
            int first = synced / SECTOR;
            int sectors = Math.ceilDiv(whole.capacity(), SECTOR) - first;
            for (int lost = 1; lost < 1 << sectors; lost++) {
                byte[] torn = whole.array().clone();
                for (int at = synced; at < torn.length; at++) {
                    torn[at] = (lost >> (at / SECTOR - first) & 1) == 1 ? 0 : torn[at];
                }
                Files.write(manifest, torn);

                ManifestCheck.run(directory);

                int sound = Arrays.mismatch(torn, whole.array()) < second ? synced : second;
                assertThat(manifest)
                        .as("after %d synced bytes, without the sectors %s", synced, Integer.toBinaryString(lost))
                        .hasBinaryContent(Arrays.copyOf(torn, sound));
            }
        }
    }

    @Test
    void aFlippedBitIsNoTear() throws IOException {
        ByteBuffer file = ByteBuffer.allocate(2000).order(ByteOrder.LITTLE_ENDIAN);
        IntStream.of(300, 1200, 2000).forEach(end -> addRecord(file, end));
        file.array()[700] ^= 1;
        Path manifest = Files.write(directory.resolve("MANIFEST-000005"), file.array());

        ManifestCheck.run(directory);

        assertThat(manifest).hasBinaryContent(file.array());
    }

    private static void addRecord(ByteBuffer file, int end) {
        byte[] typeAndContent = new byte[end - file.position() - HEADER + 1];
        Arrays.fill(typeAndContent, (byte) 1);
        CRC32C checksum = new CRC32C();
        checksum.update(typeAndContent);
        file.putInt(Integer.rotateRight((int) checksum.getValue(), 15) + 0xa282ead8)
                .putShort((short) (typeAndContent.length - 1))
                .put(typeAndContent);
    }
}
