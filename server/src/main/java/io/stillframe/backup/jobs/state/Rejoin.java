package io.stillframe.backup.jobs.state;

import io.stillframe.backup.api.RejoinCalls;
import org.jspecify.annotations.Nullable;

/**
 * How a former source gets to its successor's state, in its job's plan.
 *
 * @param wholeFrom from when this cluster still has every version.
 * @param unsaved null once the writes since the fork may be dropped
 */
public record Rejoin(Fork fork, long wholeFrom, @Nullable Unsaved unsaved) {

    /**
     * Writes that the operator's command has yet to save.
     *
     * @param closedAt a time after the last of them; 0 until the cluster is closed
     * @param reference if they go back further than the history, and the collection has one
     */
    public record Unsaved(long closedAt, RejoinCalls.@Nullable Reference reference) {}

    public boolean reachesFork() {
        return wholeFrom == fork.forkedAt();
    }

    /** The oldest time that the job or its command reads. */
    public long oldestRead() {
        return unsaved != null
                        && unsaved.reference() != null
                        && unsaved.reference().inOwnHistory()
                ? fork.forkedAt()
                : wholeFrom;
    }

    public Rejoin with(@Nullable Unsaved next) {
        return new Rejoin(fork, wholeFrom, next);
    }
}
