package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stillframe.archive.destination.Layout;
import io.stillframe.protocol.Key;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which collection this is, whatever path leads to it; the one cluster that may write to it; and its key.
 *
 * @param keyId the key of new backups, or null if they are not encrypted
 * @param keyFile where the owner's nodes found that key when it was changed, for those who follow them; else null
 * @param earlierKeys the keys of older backups, each encrypted with the present one
 */
public record Identity(
        int format,
        String id,
        String owner,
        @Nullable String keyId,
        @Nullable String keyFile,
        List<EarlierKey> earlierKeys) {
    public static final int FORMAT_FIRST = 1;

    /** The collection has a log, or is about to get one. An earlier release would write past it, and so must refuse. */
    static final int FORMAT_WITH_LOG = 2;

    private static final String COPY_OF = "copy-of-";

    record EarlierKey(String keyId, Key sealed) {}

    public Identity withLog() {
        return new Identity(FORMAT_WITH_LOG, id, owner, keyId, keyFile, earlierKeys);
    }

    /** What a copy of the collection has. Its owner is no cluster, so any that is to write there must take it over. */
    public Identity asCopy() {
        return withLog().withOwner(COPY_OF + cluster());
    }

    @JsonIgnore
    public boolean isCopy() {
        return owner.startsWith(COPY_OF);
    }

    /** The cluster whose new backups arrive here, be it through a copier. */
    public String cluster() {
        return isCopy() ? owner.substring(COPY_OF.length()) : owner;
    }

    public Identity withOwner(String clusterId) {
        return new Identity(format, id, clusterId, keyId, keyFile, earlierKeys);
    }

    public Identity withKeys(EncryptionKey present, @Nullable String presentFile, Collection<EncryptionKey> earlier) {
        List<EarlierKey> sealed = earlier.stream()
                .map(key -> new EarlierKey(key.id(), key.sealedWith(present, Layout.IDENTITY)))
                .toList();
        return new Identity(format, id, owner, present.id(), presentFile, sealed);
    }

    /** The key must be this identity's. */
    public List<EncryptionKey> openEarlierKeys(EncryptionKey key) {
        return earlierKeys.stream()
                .map(earlier -> EncryptionKey.unseal(earlier.sealed(), key, Layout.IDENTITY))
                .toList();
    }

    public boolean hadKey(@Nullable String other) {
        return earlierKeys.stream().anyMatch(earlier -> earlier.keyId().equals(other));
    }
}
