package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

/** Mangles each layer of the format and then repairs the checksums above it, so that the parsers see the mess. */
class ParserFuzzTest {
    private static final String FILE = "data/full-9/fuzzed.data";
    private static final Key FIRST = Key.of("a");

    private final MemoryDestination destination = new MemoryDestination();

    @Property(tries = 20_000)
    void aMangledSectionIsReadInOrderOrRefusedByName(@ForAll long seed, @ForAll boolean encrypted) {
        EncryptionKey key = encrypted ? History.KEY : null;
        ByteWriter block = new ByteWriter(64)
                .writeVersion(new Version(FIRST, 1, new byte[9]))
                .writeVersion(new Version(FIRST, 2, null))
                .writeVersion(new Version(Key.of("b"), 1, new byte[0]));
        Section section = mangledSection(block.toBytes(), key, new Random(seed));

        try {
            List<Version> versions = History.drain(new DataFiles(destination, key).read(section, Span.ALL, 0));
            assertThat(versions.stream().map(Positions::justAfter).toList()).isSortedAccordingTo(Positions::compare);
        } catch (ArchiveException e) {
            assertThat(e).hasMessageContaining(FILE);
        }
    }

    @Property(tries = 5_000)
    void aMangledCatalogOrManifestIsReportedOrChangesNoData(@ForAll long seed, @ForAll boolean inCatalog) {
        Random random = new Random(seed);
        destination.files().clear();
        Archive archive = new Archive(destination, null);
        List<Version> versions = List.of(new Version(FIRST, 1, new byte[9]));
        Manifest backup = History.backUpExactly(archive, History.full(9), versions);
        String name = Layout.manifestOf(backup.id());
        String json = new String(destination.files().get(name), UTF_8)
                .lines()
                .findFirst()
                .orElseThrow();
        if (inCatalog) {
            json = json.replaceFirst("\"catalog\":.*", "\"catalog\":" + mangledCatalog(archive, backup, random) + "}");
        } else {
            json = new String(mangle(json.getBytes(UTF_8), random), UTF_8);
        }
        destination.files().put(name, (json + "\n" + Digests.sha256Hex(json.getBytes(UTF_8)) + "\n").getBytes(UTF_8));

        if (archive.verify(null, Runnable::run).problems().isEmpty()) {
            assertThat(History.drain(archive.dump(backup.id()))).isEqualTo(versions);
        }
    }

    private String mangledCatalog(Archive archive, Manifest backup, Random random) {
        Version entry = new DataFiles(destination, null)
                .read(backup.catalog(), Span.ALL, 0)
                .next();
        DataFileWriter catalog = archive.newFile(backup.id(), random);
        catalog.add(new Version(entry.key(), entry.timestamp(), mangle(entry.value(), random)));
        catalog.endPiece(Positions.EDGE, Positions.EDGE);
        return new String(Json.toBytes(catalog.upload().getFirst().section()), UTF_8);
    }

    private Section mangledSection(byte[] block, @Nullable EncryptionKey key, Random random) {
        int layer = random.nextInt(4);
        byte[] salt = new byte[Footer.SALT_BYTES];
        BlockCodec codec = new BlockCodec(FILE, key, salt);
        byte[] raw = layer == 0 ? mangle(block, random) : block;
        byte[] packed = layer == 1 ? mangle(codec.pack(raw, 0), random) : codec.pack(raw, 0);
        ByteWriter entries = new ByteWriter(64);
        new Block(0, packed.length, raw.length, Digests.crc32c(packed), FIRST).writeTo(entries);
        byte[] index = layer == 2 ? mangle(entries.toBytes(), random) : entries.toBytes();
        byte[] whole = new Footer(salt, index.length, key != null).appendTo(codec.pack(index, packed.length));
        byte[] tail = layer == 3 ? mangle(whole, random) : whole;
        destination.put(FILE, List.of(packed, tail));
        int bytes = packed.length + tail.length;
        return new Section(FILE, bytes, 0, bytes, tail.length, Digests.sha256Hex(tail), 3, 12);
    }

    private static byte[] mangle(byte[] original, Random random) {
        int length = random.nextInt(4) == 0 ? random.nextInt(1, original.length + 9) : original.length;
        byte[] bytes = Arrays.copyOf(original, length);
        for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
            int at = random.nextInt(length);
            switch (random.nextInt(3)) {
                case 0 -> bytes[at] = (byte) random.nextInt();
                case 1 -> bytes[at] = original[random.nextInt(original.length)];
                default -> Arrays.fill(bytes, at, Math.min(length, at + random.nextInt(10)), (byte) 0xff);
            }
        }
        return bytes;
    }
}
