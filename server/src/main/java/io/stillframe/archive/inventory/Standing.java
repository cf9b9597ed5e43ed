package io.stillframe.archive.inventory;

import com.fasterxml.jackson.annotation.JsonValue;
import io.stillframe.archive.chain.IncompleteBackups;
import java.util.Locale;

/** What may be known against a backup, gravest first. Several may hold at once. A {@link Purpose} says which ones matter. */
public enum Standing {
    /** Its manifest is missing, fails its checks, or disagrees with the log. */
    DAMAGED_MANIFEST,

    /** The store fails to read its manifest, which may be sound. */
    UNREADABLE,

    /** A file of its data is noted, or has just been found, as damaged or missing. Its other keys may still be read. */
    DAMAGED_DATA,

    /** It is a borrowed full, and its lender's backups of that moment are gone or unfit. */
    LENDER_LOST,

    /** It is a full that was merged for a state which builds on lost writes, and which its cluster never had. */
    BUILT_ON_LOST_WRITES,

    /** The given key does not open it, or it is plain although a key is given, or encrypted although none is. */
    OTHER_KEY,

    /** See {@link IncompleteBackups}. */
    MAY_LACK_KEYS,

    /** Its own moments are right, but its cluster has since lost writes that it may hold. No later state builds on it. */
    HOLDS_LOST_WRITES,

    /** An earlier release had begun to delete it. */
    LEAVING,

    /** It is complete, but {@linkplain BeyondTheLog the log lacks it}. */
    UNLISTED,

    /** It is borrowed, or it was merged and has not been {@linkplain MergeProofs compared with its cluster}. */
    UNPROVED,

    /** None of the others. */
    SOUND;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
