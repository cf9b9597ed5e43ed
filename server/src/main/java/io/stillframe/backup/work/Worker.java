package io.stillframe.backup.work;

import org.jspecify.annotations.Nullable;

/** Works through one {@link Assignment} on a node. */
public interface Worker {
    /** Starts whatever can be started and ends whatever is due. Called when extents arrive, and several times a second. */
    void advance();

    /** Extents that have been taken and are not yet finished. */
    int active();

    /** What holds the work up, in words for an operator. */
    @Nullable
    String waitingFor();

    /** Lets go of everything. Results that arrive later are ignored. */
    void stop();

    /** Makes the worker for a kind of work. */
    interface Factory {
        Worker create(Work work, Assignment assignment);
    }
}
