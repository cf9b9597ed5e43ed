package io.stillframe.archive.chain;

import org.jspecify.annotations.Nullable;

/**
 * Where a collection stands for the schedule that writes to it.
 *
 * @param unsavedAfter the start of the first retained history that its next backups must save; 0 if all that can be
 *     restored is older than that history
 * @param followable whether an incremental can start there. If not, a full must
 * @param newest the newest moment that can be restored, or 0
 * @param restsOnDoubtfulFull whether that moment needs a full from before version 0.5.0, which casts doubt on every incremental after it
 * @param lastGap the newest period between backups that can no longer be saved, without its ends
 */
public record Cover(
        long unsavedAfter,
        boolean followable,
        long newest,
        boolean restsOnDoubtfulFull,
        @Nullable Period lastGap) {}
