package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.Block;
import io.stillframe.archive.format.BlockCodec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Digests;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Footer;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.Section;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Mangles each layer of the format and then repairs the checksums above it, so that the parsers see the mess. */
public final class BackupFuzzTarget {
    static final int SECTION_LAYERS = 4;

    private static final String FILE = "data/full-9/fuzzed.data";
    private static final Key FIRST = Key.of("a");

    private final MemoryDestination destination = new MemoryDestination();
    private final Random random = new Random(1);
    private final UnaryOperator<byte[]> mangle;

    BackupFuzzTarget(UnaryOperator<byte[]> mangle) {
        this.mangle = mangle;
    }

    /** The first byte chooses the layer, the second changes its length, and the rest flip its bits. */
    public static void fuzzerTestOneInput(byte[] input) {
        if (input.length < 2) {
            return;
        }
        BackupFuzzTarget target = new BackupFuzzTarget(original -> {
            byte[] bytes = Arrays.copyOf(original, Math.max(1, original.length + input[1]));
            for (int at = 0; at < Math.min(bytes.length, input.length - 2); at++) {
                bytes[at] ^= input[at + 2];
            }
            return bytes;
        });
        int choice = Math.floorMod(input[0], 2 * SECTION_LAYERS + 2);
        if (choice < 2 * SECTION_LAYERS) {
            target.checkSection(choice / 2, choice % 2 == 1);
        } else {
            target.checkCatalogOrManifest(choice % 2 == 1);
        }
    }

    /** A mangled section is read in order, or refused by name. */
    void checkSection(int layer, boolean encrypted) {
        EncryptionKey key = encrypted ? History.KEY : null;
        ByteWriter block = new ByteWriter(64)
                .writeVersion(new Version(FIRST, 1, new byte[9]))
                .writeVersion(new Version(FIRST, 2, null))
                .writeVersion(new Version(Key.of("b"), 1, new byte[0]));
        Section section = mangledSection(block.toBytes(), key, layer);

        try {
            List<Version> versions =
                    History.drain(new DataFiles(destination, new Keyring(key, new Identities(destination)))
                            .read(section, Span.ALL, 0));
            assertThat(versions.stream().map(Positions::justAfter).toList()).isSortedAccordingTo(Positions::compare);
        } catch (ArchiveException e) {
            assertThat(e).hasMessageContaining(FILE);
        }
    }

    /** A mangled catalog or manifest is reported, or changes no data. */
    void checkCatalogOrManifest(boolean inCatalog) {
        Archive archive = new Archive(destination, null);
        List<Version> versions = List.of(new Version(FIRST, 1, new byte[9]));
        Manifest backup = History.backUpExactly(archive, History.full(9), versions);
        String name = Layout.manifestOf(backup.id());
        String json = new String(destination.files().get(name), UTF_8)
                .lines()
                .findFirst()
                .orElseThrow();
        if (inCatalog) {
            json = json.replaceFirst("\"catalog\":.*", "\"catalog\":" + mangledCatalog(archive, backup) + "}");
        } else {
            json = new String(mangle.apply(json.getBytes(UTF_8)), UTF_8);
        }
        destination.files().put(name, (json + "\n" + Digests.sha256Hex(json.getBytes(UTF_8)) + "\n").getBytes(UTF_8));

        if (archive.verify(null, Runnable::run).problems().isEmpty()) {
            assertThat(History.drain(archive.dump(backup.id()))).isEqualTo(versions);
        }
    }

    private String mangledCatalog(Archive archive, Manifest backup) {
        Version entry = new DataFiles(destination, new Keyring(null, new Identities(destination)))
                .read(backup.catalog(), Span.ALL, 0)
                .next();
        DataFileWriter catalog = archive.newFile(backup.id(), random);
        catalog.add(new Version(entry.key(), entry.timestamp(), mangle.apply(entry.value())));
        catalog.endPiece(Positions.EDGE, Positions.EDGE);
        return new String(Json.toBytes(catalog.upload().getFirst().section()), UTF_8);
    }

    private Section mangledSection(byte[] block, @Nullable EncryptionKey key, int layer) {
        byte[] salt = new byte[Footer.SALT_BYTES];
        BlockCodec codec = new BlockCodec(FILE, key, salt);
        byte[] raw = layer == 0 ? mangle.apply(block) : block;
        byte[] packed = layer == 1 ? mangle.apply(codec.pack(raw, 0)) : codec.pack(raw, 0);
        ByteWriter entries = new ByteWriter(64);
        new Block(0, packed.length, raw.length, Digests.crc32c(packed), FIRST).writeTo(entries);
        byte[] index = layer == 2 ? mangle.apply(entries.toBytes()) : entries.toBytes();
        byte[] whole = new Footer(salt, index.length, key != null, false).appendTo(codec.pack(index, packed.length));
        byte[] tail = layer == 3 ? mangle.apply(whole) : whole;
        destination.put(FILE, List.of(packed, tail));
        int bytes = packed.length + tail.length;
        return new Section(FILE, bytes, 0, bytes, tail.length, Digests.sha256Hex(tail), 3, 12);
    }
}
