package io.stillframe.archive.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.FileBytes;
import io.stillframe.archive.format.Section;
import org.jspecify.annotations.Nullable;

/**
 * Lets the readers of many spans of some incrementals share their requests. Each range of a standby would otherwise
 * fetch each backup's catalog, and then a few rows, and those requests were most of what following cost. See
 * journal/standby.md.
 */
public final class SharedReads {
    /** It fits in what the lanes reserve for reading ahead, which sections as small as a round's do not use. */
    private static final int BYTES_MAX = 16 << 20;

    private static final int INDEX_BYTES_MAX = 4 << 20;

    /** A read locks its slot of the table, so with few slots it would hold up others. */
    private static final int SLOTS = 4096;

    private record Part(String file, long offset, int length) {}

    private final Cache<Part, byte @Nullable []> parts = newCache(BYTES_MAX);
    private final Cache<Part, byte @Nullable []> indexes = newCache(INDEX_BYTES_MAX);

    /** Every node would fetch every file, so whole files pay only while the chain is small. */
    public static boolean holdsAll(Chain chain) {
        return chain.storedBytes() <= BYTES_MAX;
    }

    public FileBytes open(Chain chain, Section section, FileBytes stored) {
        FileBytes shared = through(parts, section, stored);
        if (holdsAll(chain) && section.fileBytes() <= BYTES_MAX) {
            return (offset, length) ->
                    shared.holding(0, (int) section.fileBytes() + 1).read(offset, length);
        }
        return isCatalog(chain, section) ? shared : stored;
    }

    /** Shares only catalogs and indexes, which a restore's neighbouring lanes all want at the same moment. */
    public FileBytes openForIndexes(Chain chain, Section section, FileBytes stored) {
        FileBytes shared = through(indexes, section, stored);
        long sharedFrom =
                isCatalog(chain, section) ? 0 : section.offset() + section.storedBytes() - section.tailBytes();
        return stored.until(sharedFrom, shared);
    }

    private static boolean isCatalog(Chain chain, Section section) {
        return chain.withLent().stream().anyMatch(backup -> backup.catalog().equals(section));
    }

    private static FileBytes through(Cache<Part, byte @Nullable []> cache, Section section, FileBytes stored) {
        return (offset, length) ->
                cache.get(new Part(section.file(), offset, length), _ -> stored.read(offset, length));
    }

    private static Cache<Part, byte @Nullable []> newCache(int bytesMax) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .initialCapacity(SLOTS)
                .maximumWeight(bytesMax)
                .weigher((Part _, byte[] bytes) -> bytes.length)
                .build();
    }
}
