package io.stillframe.archive;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Feeds {@link BackupFuzzTarget} with damage at random. */
class ParserFuzzTest {
    @Property(tries = 20_000)
    void aMangledSectionIsReadInOrderOrRefusedByName(@ForAll long seed, @ForAll boolean encrypted) {
        Random random = new Random(seed);
        new BackupFuzzTarget(bytes -> mangle(bytes, random))
                .checkSection(random.nextInt(BackupFuzzTarget.SECTION_LAYERS), encrypted);
    }

    @Property(tries = 5_000)
    void aMangledCatalogOrManifestIsReportedOrChangesNoData(@ForAll long seed, @ForAll boolean inCatalog) {
        Random random = new Random(seed);
        new BackupFuzzTarget(bytes -> mangle(bytes, random)).checkCatalogOrManifest(inCatalog);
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
