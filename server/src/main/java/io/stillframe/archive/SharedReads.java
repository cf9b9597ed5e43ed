package io.stillframe.archive;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stillframe.archive.format.FileBytes;
import io.stillframe.archive.format.Section;
import org.jspecify.annotations.Nullable;

/**
 * Lets the readers of many spans of some incrementals share their requests. Each range of a standby would otherwise
 * fetch each backup's catalog, and then a few rows, and those requests were most of what following cost. See
 * journal/standby.md.
 */
final class SharedReads {
    /** It fits in what the lanes reserve for reading ahead, which sections as small as a round's do not use. */
    private static final int BYTES_MAX = 16 << 20;

    private record Part(String file, long offset, int length) {}

    private final Cache<Part, byte @Nullable []> parts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(BYTES_MAX)
            .weigher((Part _, byte[] bytes) -> bytes.length)
            .build();

    /** Every node would fetch every file, so whole files pay only while the chain is small. */
    static boolean holdsAll(Chain chain) {
        return chain.storedBytes() <= BYTES_MAX;
    }

    FileBytes open(Chain chain, Section section, FileBytes stored) {
        FileBytes shared = (offset, length) ->
                parts.get(new Part(section.file(), offset, length), _ -> stored.read(offset, length));
        if (holdsAll(chain) && section.fileBytes() <= BYTES_MAX) {
            return (offset, length) ->
                    shared.holding(0, (int) section.fileBytes() + 1).read(offset, length);
        }
        boolean isCatalog =
                chain.backups().stream().anyMatch(backup -> backup.catalog().equals(section));
        return isCatalog ? shared : stored;
    }
}
