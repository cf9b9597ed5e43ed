package io.stillframe.backup.jobs.save;

import io.stillframe.archive.Archive;
import io.stillframe.backup.jobs.state.Term;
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
        return archive.ownership().claim(clusterId, takeOver, random);
    }
}
