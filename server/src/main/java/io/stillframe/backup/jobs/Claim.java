package io.stillframe.backup.jobs;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.RoundId;
import java.util.SplittableRandom;

/** This cluster's claim to a collection. It is prepared on the loop, and made on a worker. */
public final class Claim {
    private final String clusterId;
    private final boolean takeOver;
    private final SplittableRandom random;

    public Claim(Term term, boolean takeOver) {
        this.clusterId = term.cluster().clusterId();
        this.takeOver = takeOver;
        this.random = new SplittableRandom(term.random().nextLong());
    }

    /** Returns the collection's id. It may be repeated. */
    public String makeOn(Archive archive) {
        archive.requireFitStore();
        String collectionId = archive.ownership().claim(clusterId, takeOver, random);
        if (takeOver) {
            // Only now, so that every backup that still found the former owner in the identity has its folder.
            archive.unfinished().stream().filter(id -> !isOwn(id)).forEach(archive::shutOut);
        }
        return collectionId;
    }

    private boolean isOwn(String backupId) {
        RoundId round = RoundId.parse(backupId);
        return round == null
                ? backupId.contains(JobStore.tagOf(clusterId))
                : round.clusterId().equals(clusterId);
    }
}
