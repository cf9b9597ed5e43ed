package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.RocksEngine;
import io.stillframe.storage.base.Table;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB's list of tables. */
class ManifestTest {
    private static final int HEADER_BYTES = 7;

    @TempDir
    Path directory;

    private Path manifest;
    private byte[] content;

    @BeforeEach
    void flushTwice() throws IOException {
        try (RocksEngine engine = open()) {
            for (byte key = 1; key <= 2; key++) {
                Engine.Writes writes = engine.writes();
                writes.put(Table.SYSTEM, new byte[] {key}, new byte[] {key});
                writes.commit();
                engine.flush();
            }
        }
        manifest =
                directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
        content = Files.readAllBytes(manifest);
    }

    @Test
    void everyFlippedBitInARecordsLengthOrTypeIsDamageAndDeletesNoTable() throws IOException {
        ByteBuffer records = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
        int lastFlush = 0;
        for (int at = 0; at < content.length; at += HEADER_BYTES + records.getShort(at + 4)) {
            lastFlush = records.getShort(at + 4) > 50 ? at : lastFlush;
        }
        for (int bit = 8 * 4; bit < 8 * HEADER_BYTES; bit++) {
            byte[] flipped = content.clone();
            flipped[lastFlush + bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(manifest, flipped);

            assertThatThrownBy(this::open).as("bit %d", bit).isInstanceOf(DamagedStoreException.class);
            assertThat(directory.toFile().listFiles())
                    .extracting(File::getName)
                    .filteredOn(name -> name.endsWith(".sst"))
                    .hasSize(2);
        }
    }

    @Test
    void aTornEndIsNoDamage() throws IOException {
        Files.write(manifest, Arrays.copyOf(content, content.length - 1));

        try (RocksEngine engine = open()) {
            assertThat(engine.live().get(Table.SYSTEM, new byte[] {1})).containsExactly(1);
        }
    }

    /** A power cut may keep a file's new length without its new blocks. */
    @Test
    void norIsALastWriteWhoseNewBlocksReadAsZeros() throws IOException {
        try (RocksEngine engine = open()) {
            manifest = directory.resolve(
                    Files.readString(directory.resolve("CURRENT")).strip());
            long synced = Files.size(manifest);
            Engine.Writes writes = engine.writes();
            byte[] longKey = new byte[3000];
            Arrays.fill(longKey, (byte) 7);
            writes.put(Table.SYSTEM, longKey, new byte[] {3});
            writes.commit();
            engine.flush();
            content = Files.readAllBytes(manifest);
            assertThat(4096L).isStrictlyBetween(synced, (long) content.length);
        }
        Arrays.fill(content, 4096, content.length, (byte) 0);
        Files.write(manifest, content);

        try (RocksEngine engine = open()) {
            assertThat(engine.live().get(Table.SYSTEM, new byte[] {2})).containsExactly(2);
        }
    }

    @Test
    void norIsAListedTableThatCannotBeLookedAt() throws IOException {
        Path table = directory
                .toFile()
                .listFiles((_, name) -> name.endsWith(".sst"))[0]
                .toPath();
        // Permissions do not stop root, but a loop of links stops anyone.
        Files.delete(table);
        Files.createSymbolicLink(table, table);

        assertThatThrownBy(this::open).isInstanceOf(DiskFailureException.class);
    }

    private RocksEngine open() {
        return RocksEngine.open(directory, 8 << 20);
    }
}
